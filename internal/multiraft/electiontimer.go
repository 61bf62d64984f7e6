package multiraft

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const maxCampaignDoublings = 4

// electionTimer decides when a voter without a live leader campaigns. Each delay
// parameter is the voter's offset from the most preferred one.
type electionTimer struct {
	// termChangeCount is how often the term has risen since a leader was heard from. It may rise by more than one.
	termChangeCount int
	// nextCampaign is meaningful only if isScheduled.
	nextCampaign time.Duration
	isScheduled  bool
	// pendingVoteCount is the number of writes of a new term or vote that are not durable yet.
	pendingVoteCount int
}

// recordLeader resets the backoff. It cancels the campaign only if the leader's node isAlive.
func (t *electionTimer) recordLeader(isAlive bool) {
	t.termChangeCount, t.isScheduled = 0, t.isScheduled && !isAlive
}

// pollCampaign schedules a campaign if there is none, and reports whether it is due.
func (t *electionTimer) pollCampaign(now, delay time.Duration) bool {
	if !t.isScheduled {
		t.isScheduled, t.nextCampaign = true, now+delay
	}
	return now >= t.nextCampaign && t.pendingVoteCount == 0
}

// deferCampaign gives an election that is in progress time to finish.
func (t *electionTimer) deferCampaign(now, delay time.Duration, random uint64) {
	failedTermCount := max(t.termChangeCount, 1) - 1
	timeout := timing.CampaignTimeout << min(failedTermCount, maxCampaignDoublings)
	jitter := time.Duration(random % uint64(timeout/2))
	t.isScheduled, t.nextCampaign = true, now+timeout+jitter+delay
}

// skipDelay makes the campaign due now, unless an election is in progress.
func (t *electionTimer) skipDelay(now time.Duration) {
	if t.termChangeCount == 0 {
		t.isScheduled, t.nextCampaign = true, now
	}
}

// finishVoteWrite restarts the election's timeout once this replica's term or vote is
// durable. It adds writeDuration twice: a peer's write may have to wait for an earlier one, and
// a slow event loop delays the request and the response as much as it has delayed this write.
func (t *electionTimer) finishVoteWrite(now, delay, writeDuration time.Duration, random func() uint64) {
	t.pendingVoteCount--
	if t.isScheduled {
		t.deferCampaign(now, delay+min(2*writeDuration, timing.CampaignTimeout<<maxCampaignDoublings), random())
	}
}
