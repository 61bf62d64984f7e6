package multiraft

// maxIgnoredGrantCount bounds the campaigns that a voter wastes on a rival that cannot win.
const maxIgnoredGrantCount = 4

// tieBreaker prevents a split vote when a round trip takes longer than timing.CampaignStagger.
//
// Two pre-candidates then grant each other's pre-votes, and both vote for themselves. So the less preferred
// one ignores its rival's answers to the requests that preceded its own grant. The rival receives
// later requests after that grant, and rejects them if it has become a candidate. See journal/bugs/slow-voters-split-votes.md.
type tieBreaker struct {
	// campaignCount counts the pre-vote requests since the replica became a pre-candidate.
	campaignCount int
	// rival is the first preferred voter whose pre-vote it has granted since, or zero.
	rival               uint64
	remainingGrantCount int
}

// recordCampaign precedes a pre-vote request. isRepeated means that the replica is a pre-candidate already.
func (t *tieBreaker) recordCampaign(isRepeated bool) {
	if !isRepeated {
		*t = tieBreaker{}
	}
	t.campaignCount++
}

// yieldTo follows a pre-vote for the preferred voter rival.
func (t *tieBreaker) yieldTo(rival uint64) {
	if t.rival == 0 {
		t.rival, t.remainingGrantCount = rival, min(t.campaignCount, maxIgnoredGrantCount)
	}
}

// admitGrant reports whether a pre-vote that voter has granted counts.
func (t *tieBreaker) admitGrant(voter uint64) bool {
	if voter != t.rival || t.remainingGrantCount == 0 {
		return true
	}
	t.remainingGrantCount--
	return false
}
