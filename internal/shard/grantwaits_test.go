package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (c *testCluster) sendCrossShardAdd(leader *testNode) *wire.Prepare {
	add := c.newCrossShardPrepare(newAdd("key", kv.UnboundedOperand(1)))
	c.send(leader, add)
	return add
}

func (c *testCluster) requireNoVote() {
	c.t.Helper()
	if vote := take[*wire.Vote](c); vote != nil {
		c.t.Fatalf("got the vote {%v}, expected none yet", vote)
	}
}

func TestCrossShardAddsShareTheTimeWithQueuedOwners(t *testing.T) {
	c, leader := startWithQueue(t, 4)
	c.sendCrossShardAdd(leader)
	c.advance(timing.TickInterval)
	c.requireGrants(leader, 1, 2)
	c.sendCrossShardAdd(leader)
	c.requireNoVote()
	c.advance(timing.TickInterval)
	c.requireNoVote()
	c.unlockKey(leader, 2)
	for range 2 {
		c.requireVote(take[*wire.Vote](c), prepared, noFailure)
	}
}

func TestAddOutwaitsAnOwnerOnlyWhileThatWaitsForEarlierAdds(t *testing.T) {
	c, leader := startWithRow(t)
	earlier := c.sendCrossShardAdd(leader)
	vote := c.requireVote(take[*wire.Vote](c), prepared, noFailure)
	c.lockKey(leader, &wire.Lock{Owner: 1, Priority: 10, Read: c.announceRead(leader)})
	c.sendCrossShardAdd(leader)
	c.advance(70 * time.Millisecond)
	c.requireNoVote()
	c.decide(earlier, vote)
	// The idle owner may be waiting for the Add on another shard.
	c.advance(2 * timing.CrossShardGrantTimeout)
	c.requireVote(take[*wire.Vote](c), aborted, conflict)
}

func TestRelayedReadIncludesTheAddThatWasLetThroughBeforeIt(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	c.lockKey(leader, &wire.Lock{Owner: 2, Priority: 20, Read: c.announceRead(leader), Relay: &plimsollv1.RelayAddress{Id: 7}})
	c.send(leader, c.newPrepare(newAdd("key", kv.UnboundedOperand(1))))
	update := c.newPrepare(newPut("key", "10"))
	update.LockOwner = 1
	c.send(leader, update)
	c.advance(timing.TickInterval)
	c.requireResult("11")
}
