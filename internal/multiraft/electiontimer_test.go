package multiraft

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func TestElectionTimeoutDoublesUntilALeaderIsHeard(t *testing.T) {
	timer := electionTimer{termChangeCount: 3}
	timer.deferCampaign(0, 0, 0)
	timer.skipDelay(0)
	requireEqual(t, "timeout after two failed terms", timer.nextCampaign, 4*timing.CampaignTimeout)
	timer.termChangeCount = 100
	timer.deferCampaign(0, 0, 0)
	requireEqual(t, "timeout after 99 failed terms", timer.nextCampaign, timing.CampaignTimeout<<maxCampaignDoublings)
	timer.recordLeader(true)
	requireEqual(t, "pollCampaign before the voter's delay ends", timer.pollCampaign(0, timing.CampaignStagger), false)
	requireEqual(t, "pollCampaign after its delay", timer.pollCampaign(timing.CampaignStagger, timing.CampaignStagger), true)
}

func TestSlowVoteWritePostponesTheCampaign(t *testing.T) {
	timer := electionTimer{pendingVoteCount: 1}
	requireEqual(t, "pollCampaign during the write", timer.pollCampaign(time.Second, 0), false)
	timer.finishVoteWrite(time.Second, 0, time.Second, func() uint64 { return 0 })
	requireEqual(t, "next campaign", timer.nextCampaign, 3*time.Second+timing.CampaignTimeout)
}
