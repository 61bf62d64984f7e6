package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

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
		m.isChallengeRequested = m.shards.Restored.IsEmpty()
	}
	return answered
}

// hasCheckedProcesses reports whether the challenge for the last started process has ended. A requested challenge begins
// in the same moment. If the processes waited for that too, their marked votes would request one challenge after another.
func (m *shardMonitor) hasCheckedProcesses() bool {
	checks := &m.shards.Histories
	hasOnlyPendingChecks := checks.LostCount == 0 && len(checks.DivergedShards) == 0 && m.shards.Restored.IsEmpty()
	return m.hasCommonHistory() || m.isChallengeRequested && hasOnlyPendingChecks
}

// hasUncheckedLivePeer reports whether a process that the control leader may not have heard can have elected one of this node's leaders.
func (n *nodeView) hasUncheckedLivePeer() bool {
	return n.detector.HasMatchingPeer(func(node kv.NodeID, last *wire.Heartbeat) bool {
		return last.GetIsProcessUnchecked() && !n.detector.IsDead(node)
	})
}
