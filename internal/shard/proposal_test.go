package shard_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestVoteWaitsForAnUnansweredEntryOnlyForOneRoundInterval(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("first", "1"))
	leader, isProposed := c.waitForLeader(c.primary), false
	c.drops = func(_ *testNode, message wire.Message) bool {
		raftMessage, isRaft := message.(*wire.Raft)
		isProposed = isProposed || isRaft && bytes.Contains(wire.Marshal(raftMessage), []byte("third"))
		return isRaft && raftpb.MessageType(raftMessage.Type) == raftpb.MsgAppResp
	}
	c.send(leader, c.newPrepare(newPut("second", "1")))
	c.send(leader, c.newPrepare(newPut("third", "1")))
	if isProposed {
		t.Fatal("two entries were proposed within one round interval")
	}
	if c.advance(timing.TickInterval); !isProposed {
		t.Fatal("the vote still waits for the unanswered entry")
	}
}

// prepareAndCommit decides a cross-shard write of key, and returns a query for its state.
func (c *testCluster) prepareAndCommit(key string, delay time.Duration) *wire.Query {
	prepare := c.newCrossShardPrepare(newPut(key, "1"))
	vote := c.requireVote(c.requestVote(prepare), prepared, noFailure)
	c.advance(delay)
	c.decide(prepare, vote)
	return newQuery(prepare)
}

func TestDecisionIsDeferredUntilSomethingNeedsIt(t *testing.T) {
	for name, trigger := range map[string]func(c *testCluster){
		"a write of its key": func(c *testCluster) { c.commit(newAdd("key", kv.Operand{Amount: 1, Maximum: 2})) },
		"a vote":             func(c *testCluster) { c.commit(newPut("other", "1")) },
		"the deadline": func(c *testCluster) {
			c.isSequencerDown = true
			c.advance(timing.IdleCloseInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			query := c.prepareAndCommit("key", 0)
			c.requireVote(c.requestVote(query), prepared, noFailure)
			trigger(c)
			c.requireVote(c.requestVote(query), committed, noFailure)
		})
	}
}

func TestDecisionThatHoldsTheCutBackIsNotDeferred(t *testing.T) {
	c := newCluster(t, 1)
	c.requireVote(c.requestVote(c.prepareAndCommit("key", timing.IdleCloseInterval)), committed, noFailure)
}

func TestWaitsForDeferredDecisionsSuspendDeferral(t *testing.T) {
	c := newCluster(t, 1)
	for range 10 {
		c.prepareAndCommit("key", 0)
		c.commit(newAdd("key", kv.Operand{Amount: 1, Maximum: 2}))
	}
	c.requireVote(c.requestVote(c.prepareAndCommit("other", 0)), committed, noFailure)
}

func newVersion6Cluster(t *testing.T) *testCluster {
	c := newCluster(t, 1)
	for _, site := range []*testSite{c.standby, c.primary} {
		c.updateSite(site, func(state *wire.SiteState) { state.DeploymentVersion = uint32(version.V6) })
	}
	return c
}

func TestOnlyEntriesThatNoRequestWaitsForAreDeferrable(t *testing.T) {
	c := newVersion6Cluster(t)
	var isDeferrable []bool
	c.drops = func(_ *testNode, message wire.Message) bool {
		if request, _ := message.(*wire.Raft); len(request.GetEntries()) > 0 {
			isDeferrable = append(isDeferrable, request.IsDeferrable)
		}
		return false
	}
	c.prepareAndCommit("key", 0)
	require.Equal(t, []bool{false, false}, isDeferrable, "the appends of a vote")
	isDeferrable = nil
	c.advance(timing.IdleCloseInterval)
	require.Contains(t, isDeferrable, true)
	require.NotContains(t, isDeferrable, false, "the appends of a decision and close records")
}

func TestVoteDoesNotWaitForDeferrableEntry(t *testing.T) {
	c := newVersion6Cluster(t)
	leader, isProposed := c.waitForLeader(c.primary), false
	c.drops = func(_ *testNode, message wire.Message) bool {
		request, isRaft := message.(*wire.Raft)
		isProposed = isProposed || isRaft && len(request.Entries) > 0
		return isRaft && raftpb.MessageType(request.Type) == raftpb.MsgAppResp
	}
	c.waitUntil("a close record", timing.IdleCloseInterval+timing.TickInterval, func() bool { return isProposed })
	isProposed = false
	c.send(leader, c.newPrepare(newPut("key", "1")))
	require.True(t, isProposed)
}
