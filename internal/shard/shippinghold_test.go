package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A rolled-back participant may have given the transaction another outcome than its standby has (H8).
func TestUncheckedDecisionIsShippedOnlyAfterChallenge(t *testing.T) {
	c := newCluster(t, 1)
	prepare := c.newCrossShardPrepare(newPut("key", "1"))
	vote := c.requireVote(c.requestVote(prepare), wire.TxnState_TXN_STATE_PREPARED, noFailure)
	leader := c.waitForLeader(c.primary)
	c.send(leader, &wire.Decide{
		IdHigh: prepare.IdHigh, IdLow: prepare.IdLow, Fingerprint: prepare.Fingerprint, Timeline: prepare.Timeline, CommitTimestamp: uint64(vote), IsUnchecked: true,
	})
	c.advance(3 * time.Second)
	require.False(t, c.isShipped(vote))

	c.primary.progress.AnsweredRequests = []uint64{leader.report.ChallengeRequest}
	c.waitUntil("the commit is shipped", 5*time.Second, func() bool { return c.isShipped(vote) })
}

// Marks during a requested challenge would request the next one, for as long as leaderships move.
func TestNewLeaderMarksVotesOnlyDuringChallengeOfStartedProcess(t *testing.T) {
	for _, isRequested := range []bool{false, true} {
		c := newCluster(t, 1)
		c.drops = func(_ *testNode, message wire.Message) bool {
			_, isAck := message.(*wire.StreamAck)
			return isAck
		}
		c.primary.progress.HistoryChallenge, c.primary.progress.IsChallengeRequested = 7, isRequested
		c.updateSite(c.primary, func(state *wire.SiteState) { state.Shards[0].Nodes = []uint32{2, 1, 3} })
		c.waitUntil("the leader change", 10*time.Second, func() bool { return c.findLeader(c.primary) == c.getNode(2) })
		vote := c.requestVote(c.newCrossShardPrepare(newPut("key", "1")))
		c.requireVote(vote, wire.TxnState_TXN_STATE_PREPARED, noFailure)
		require.Equal(t, !isRequested, vote.IsUnchecked)
	}
}
