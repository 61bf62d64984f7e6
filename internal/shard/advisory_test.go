package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// lockKey requests the advisory lock on "key", with the owner as request ID.
func (c *testCluster) lockKey(leader *testNode, request *wire.Lock) {
	request.RequestId, request.Keys = request.Owner, [][]byte{[]byte("key")}
	c.send(leader, request)
}

func (c *testCluster) requireLockAnswer(owner uint64, failure wire.Failure) {
	c.t.Helper()
	if result := take[*wire.ReadResult](c); result.GetRequestId() != owner || result.Failure != failure {
		c.t.Fatalf("the answer is {%v}, expected %v for owner %d", result, failure, owner)
	}
}

func (c *testCluster) unlockKey(leader *testNode, owner uint64) {
	c.t.Helper()
	c.send(leader, &wire.Lock{Owner: owner, Unlock: true})
	c.requireLockAnswer(0, noFailure)
}

// startWithQueue returns a cluster in which owner 1 has locked "key", and the owners up to lastOwner are queued.
func startWithQueue(t *testing.T, lastOwner uint64) (*testCluster, *testNode) {
	c, leader := startWithRow(t)
	for owner := uint64(1); owner <= lastOwner; owner++ {
		c.lockKey(leader, &wire.Lock{Owner: owner})
	}
	c.requireLockAnswer(1, noFailure)
	return c, leader
}

func TestOwnerOfOtherLocksWaitsForBoundedTimeOrHasPriority(t *testing.T) {
	c, leader := startWithRow(t)
	c.lockKey(leader, &wire.Lock{Owner: 1})
	c.requireLockAnswer(1, noFailure)
	c.lockKey(leader, &wire.Lock{Owner: 2, HoldsLocks: true})
	c.requireNoResult()
	c.advance(150 * time.Millisecond)
	c.requireLockAnswer(2, conflict)
	for owner := uint64(3); owner < 19; owner++ {
		c.lockKey(leader, &wire.Lock{Owner: owner})
	}
	c.lockKey(leader, &wire.Lock{Owner: 19, HoldsLocks: true})
	c.requireLockAnswer(19, conflict)
	c.lockKey(leader, &wire.Lock{Owner: 20, HasPriority: true})
	c.unlockKey(leader, 1)
	c.requireLockAnswer(20, noFailure)
}

func TestQueueThatTakesTooLongIsNotJoined(t *testing.T) {
	const queueFull = wire.Failure_FAILURE_LOCK_QUEUE_FULL
	c, leader := startWithQueue(t, 12)
	c.advance(200 * time.Millisecond)
	c.unlockKey(leader, 1)
	c.requireLockAnswer(2, noFailure)
	// Ten turns of 200 ms are queued.
	c.lockKey(leader, &wire.Lock{Owner: 20, MaxWaitMs: 1999})
	c.requireLockAnswer(20, queueFull)
	c.lockKey(leader, &wire.Lock{Owner: 21})
	c.lockKey(leader, &wire.Lock{Owner: 22, HasPriority: true})
	c.requireNoResult()
	c.lockKey(leader, &wire.Lock{Owner: 23, MaxWaitMs: 60_000})
	if result := take[*wire.ReadResult](c); result.GetFailure() != queueFull || string(result.FailedKey) != "key" {
		t.Fatalf(`the answer is {%v}, expected %v for "key"`, result, queueFull)
	}
}

func TestBlindAddRunsBetweenTwoOwnersAndNextOwnerReadsIt(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	c.lockKey(leader, &wire.Lock{Owner: 2, Read: c.announceRead(leader)})
	c.lockKey(leader, &wire.Lock{Owner: 3})
	c.send(leader, c.newPrepare(newAdd("key", kv.UnboundedOperand(1))))
	update := c.newPrepare(newPut("key", "10"))
	update.LockOwner = 1
	c.requireVote(c.requestVote(update), committed, noFailure)
	c.requireVote(take[*wire.Vote](c), committed, noFailure)
	c.requireResult("11")
}

func TestRetriedCrossShardWriteWaitsBrieflyForItsTurn(t *testing.T) {
	c, leader := startWithQueue(t, 3)
	first := c.newCrossShardPrepare(newPut("key", "1"))
	c.requireVote(c.requestVote(first), aborted, conflict)
	retry := func() {
		request := c.newCrossShardPrepare(newPut("key", "1"))
		request.Priority = first.Priority
		c.send(leader, request)
	}
	retry()
	c.advance(50 * time.Millisecond)
	c.requireVote(take[*wire.Vote](c), aborted, conflict)
	retry()
	c.unlockKey(leader, 1)
	c.requireVote(take[*wire.Vote](c), prepared, noFailure)
}

func TestOnlyAwaitedOwnerSkipsWaitForEntryInFlight(t *testing.T) {
	for lastOwner, expectsEntry := range map[uint64]bool{1: false, 2: true} {
		c, leader := startWithQueue(t, lastOwner)
		isEntrySent := false
		c.drops = func(_ *testNode, message wire.Message) bool {
			raft, isRaft := message.(*wire.Raft)
			isEntrySent = isEntrySent || len(raft.GetEntries()) > 0
			return isRaft
		}
		c.send(leader, c.newPrepare(newPut("other", "in flight")))
		isEntrySent = false
		update := c.newPrepare(newPut("key", "1"))
		update.LockOwner = 1
		c.send(leader, update)
		if isEntrySent != expectsEntry {
			t.Fatalf("with %d owners, a second entry was sent: %t, expected %t", lastOwner, isEntrySent, expectsEntry)
		}
	}
}
