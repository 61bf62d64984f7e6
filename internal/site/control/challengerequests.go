package control

// answerChallengeRequests returns wire.SiteProgress.AnsweredRequests (H8). It starts a challenge for the newer
// requests only after the last one has ended, so that a stream of them cannot keep every challenge from ending.
func (m *shardMonitor) answerChallengeRequests() (answered []uint64) {
	if !m.hasCommonHistory() {
		return m.progress.AnsweredRequests
	}
	needsChallenge := false
	for index := range m.table {
		switch entry := &m.table[index]; entry.GetChallengeRequest() {
		case 0:
		case entry.challengedRequest:
			answered = append(answered, entry.challengedRequest)
		default:
			needsChallenge = true
		}
	}
	if needsChallenge {
		m.renewHistoryChallenge()
	}
	return answered
}
