package multiraft

import (
	"testing"
	"time"
)

func TestElectionTimeoutDoublesUntilALeaderIsHeard(t *testing.T) {
	timer := electionTimer{termChangeCount: 3}
	timer.deferCampaign(0, 0, 0)
	timer.skipDelay(0)
	requireEqual(t, "timeout after two failed terms", timer.nextCampaign, 4*campaignTimeout)
	timer.termChangeCount = 100
	timer.deferCampaign(0, 0, 0)
	requireEqual(t, "timeout after 99 failed terms", timer.nextCampaign, campaignTimeout<<maxCampaignDoublings)
	timer.recordLeader(true)
	requireEqual(t, "pollCampaign before the voter's turn", timer.pollCampaign(0, campaignStagger), false)
	requireEqual(t, "pollCampaign at its turn", timer.pollCampaign(campaignStagger, campaignStagger), true)
}

func TestSlowVoteWritePostponesTheCampaign(t *testing.T) {
	timer := electionTimer{pendingVoteCount: 1}
	requireEqual(t, "pollCampaign during the write", timer.pollCampaign(time.Second, 0), false)
	timer.finishVoteWrite(time.Second, 0, time.Second, func() uint64 { return 0 })
	requireEqual(t, "next campaign", timer.nextCampaign, 2*time.Second+campaignTimeout)
}
