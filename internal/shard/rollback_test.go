package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// recoverFrom wipes the other replicas of the primary, and returns the timestamp up to which survivor then claims every commit.
func (c *testCluster) recoverFrom(survivor *testNode) kv.Timestamp {
	order := &wire.QuorumRecoveryOrder{}
	for _, n := range c.primary.nodes {
		if n != survivor {
			c.wipe(n)
			order.LostNodes = append(order.LostNodes, uint32(n.id))
		}
	}
	c.setIsolated(survivor, false)
	c.send(survivor, order)
	c.waitUntil("the recovery", 10*time.Second, func() bool { return survivor.report != nil && survivor.report.RecoveredUpTo != nil })
	return kv.Timestamp(*survivor.report.RecoveredUpTo)
}

func (c *testCluster) forkPrimary(timeline uint64, fork kv.Timestamp) {
	c.updateSite(c.primary, func(state *wire.SiteState) {
		state.Timelines = append(state.Timelines, &wire.Timeline{Id: timeline, ForkTimestamp: uint64(fork)})
		state.Mode = &wire.Mode{Version: state.Mode.Version + 1, Role: wire.Role_ROLE_PRIMARY, Timeline: timeline, ForkTimestamp: uint64(fork)}
	})
	c.advance(time.Second)
}

func TestRecoveredShardAnswersNothingUntilAForkBelowItsLoss(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	c.advance(time.Second)
	survivor := c.getNode(3)
	c.setIsolated(survivor, true)
	lost := c.newCrossShardPrepare(newPut("key", "2"))
	vote := c.requireVote(c.requestVote(lost), wire.TxnState_TXN_STATE_PREPARED, noFailure)
	recovered := c.recoverFrom(survivor)
	require.Less(t, recovered, vote)

	requireNoAnswer := func() {
		t.Helper()
		c.inbox = nil
		c.send(survivor, c.newRead("key", c.issueTimestamp()))
		require.Empty(t, take[*wire.ReadResult](c).GetValues())
		require.Zero(t, c.requestVote(c.newPrepare(newPut("other", "1"))).GetTimestamp())
	}
	require.Equal(t, wire.TxnState_TXN_STATE_LOST, c.requestVote(newQuery(lost)).GetState(), "the shard may have voted yes")
	requireNoAnswer()
	c.advance(time.Minute)
	c.crash(survivor)
	c.start(survivor)
	c.advance(5 * time.Second)
	requireNoAnswer()
	c.forkPrimary(firstTimeline+1, vote)
	requireNoAnswer()
	c.forkPrimary(firstTimeline+2, recovered)
	c.requireValue("key", "1")
}

// The leader is paused while its successor commits. It then logs a close record above that commit, and survives alone.
func TestRecoveryDistrustsUncommittedCloseOfDeposedLeader(t *testing.T) {
	c := newCluster(t, 1)
	survivor := c.waitForLeader(c.primary)
	worker := survivor.worker
	survivor.worker = nil
	c.publishLiveness()
	c.advance(3 * time.Second)
	lost := c.commit(newPut("key", "1"))
	c.advance(time.Second)
	survivor.worker = worker
	c.drops = func(_ *testNode, message wire.Message) bool {
		_, isEpochRequest := message.(*wire.FreshEpochRequest)
		return !isEpochRequest
	}
	c.advance(300 * time.Millisecond)
	c.drops = nil
	require.Less(t, c.recoverFrom(survivor), lost)
}

// A leader sends an entry before its own sync, and loses it in a crash. The only follower that has it is down while the others abort the transaction.
func TestRecoveryDistrustsUncommittedEntriesOfFollower(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	leader, survivor, third := c.waitForLeader(c.primary), c.getNode(2), c.getNode(3)
	c.commit(newPut("key", "1"))
	c.advance(time.Second)
	loseUnsyncedEntries := c.saveDisk(leader)
	c.crash(third)
	c.drops = func(from *testNode, _ wire.Message) bool { return from == survivor }
	prepare := c.newPrepare(newPut("aborted", "1"))
	require.Nil(t, c.requestVote(prepare))
	c.advance(100 * time.Millisecond)
	c.crash(survivor)
	loseUnsyncedEntries(false)
	c.drops = nil
	c.start(leader)
	c.start(third)
	c.advance(5 * time.Second)
	require.Equal(t, wire.TxnState_TXN_STATE_ABORTED, c.requestVote(newQuery(prepare)).GetState())

	c.crash(leader)
	c.crash(third)
	c.start(survivor)
	recovered := c.recoverFrom(survivor)
	require.Equal(t, wire.TxnState_TXN_STATE_LOST, c.requestVote(newQuery(prepare)).GetState())
	c.forkPrimary(firstTimeline+1, recovered)
	c.requireValue("key", "1")
	c.requireValue("aborted", "")
	c.send(survivor, &wire.FetchLost{Timeline: uint64(c.issueTimestamp())})
	lost := take[*wire.FetchLostResult](c).GetLost()
	require.Len(t, lost, 1)
	require.True(t, lost[0].Uncertain)
}
