package multiraft

import (
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

func TestPreVoteThatMeetsHigherTermIsRepeatedWithoutBackoff(t *testing.T) {
	g := startGroup(t)
	g.isolate(3)
	g.propose(1, "entry that node 3 lacks")
	g.nodes[3].replica.applyEffects(recovery.Effects{Term: 1000})
	g.heal()
	g.isolate(1)
	g.nodes[2].replica.election.timer.termChangeCount = maxCampaignDoublings + 1
	g.advance(4 * timing.CampaignTimeout)
	if !g.nodes[2].replica.IsLeading() {
		t.Fatal("node 2, which has the longest log, does not lead")
	}
}

func TestCandidateThatMeetsSkippedTermCampaignsWithoutBackoff(t *testing.T) {
	g := startGroup(t)
	r, peerID := g.nodes[2].replica, g.nodes[3].replica.id
	r.TakeLeadership()
	r.election.timer.termChangeCount = maxCampaignDoublings + 1
	r.receiveRaft(&wire.Raft{Type: uint32(raftpb.MsgPreVoteResp), From: peerID, To: r.id, Term: r.Term() + 1000, Reject: true})
	if delay := r.election.timer.nextCampaign - r.env.Now(); delay > 2*timing.CampaignTimeout {
		t.Fatalf("the next campaign is in %v, expected at most %v", delay, 2*timing.CampaignTimeout)
	}
}

func TestVoterYieldsToPreferredRivalOnlyForEarlierRequests(t *testing.T) {
	const rival, other = 1, 3
	countIgnoredGrants := func(campaignCount int) (ignoredCount int) {
		var breaker tieBreaker
		for index := range campaignCount {
			breaker.recordCampaign(index > 0)
		}
		// The rival cannot win, and repeats its request before each answer.
		for breaker.yieldTo(rival); ignoredCount < 100 && !breaker.admitGrant(rival); breaker.yieldTo(rival) {
			requireEqual(t, "admitGrant of another voter", breaker.admitGrant(other), true)
			breaker.recordCampaign(true)
			ignoredCount++
		}
		return ignoredCount
	}
	requireEqual(t, "ignored grants without a campaign", countIgnoredGrants(0), 0)
	requireEqual(t, "ignored grants after 2 campaigns", countIgnoredGrants(2), 2)
	requireEqual(t, "ignored grants after 50 campaigns", countIgnoredGrants(50), maxIgnoredGrantCount)
}

func TestPreVotesDoNotWaitForPendingEntries(t *testing.T) {
	for _, slowID := range []kv.NodeID{2, 3} {
		g := startGroup(t)
		g.nodes[slowID].isLogStalled = true
		g.propose(1, "entry that is not durable on one follower")
		term := g.nodes[2].replica.Term()
		g.isolate(1)
		g.advance(timing.CampaignStagger)
		requireEqual(t, "node 2's term during the write", g.nodes[2].replica.Term(), term+1)
		// The votes do wait for the log.
		requireEqual(t, "node 2's state during the write", g.nodes[2].replica.status.RaftState, raft.StateCandidate)
		g.nodes[slowID].isLogStalled = false
		g.advance(settleTime)
		requireEqual(t, "IsLeading of node 2", g.nodes[2].replica.IsLeading(), true)
		requireEqual(t, "node 2's term", g.nodes[2].replica.Term(), term+1)
	}
}
