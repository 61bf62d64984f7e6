package shard_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	lockTimeoutMs = 3000
	queueFull     = wire.Failure_FAILURE_LOCK_QUEUE_FULL
)

// lockKey requests the advisory lock on "key", with the owner as request ID.
func (c *testCluster) lockKey(leader *testNode, request *wire.Lock) {
	request.RequestId, request.Keys = request.Owner, [][]byte{[]byte("key")}
	request.TimeoutMs = cmp.Or(request.TimeoutMs, lockTimeoutMs)
	c.send(leader, request)
}

func (c *testCluster) requireLockAnswer(owner uint64, failure wire.Failure) {
	c.t.Helper()
	if result := take[*wire.ReadResult](c); result.GetRequestId() != owner || result.Failure != failure {
		c.t.Fatalf("the answer is {%v}, expected %v for owner %d", result, failure, owner)
	}
}

func (c *testCluster) unlockKey(leader *testNode, owner uint64) {
	c.send(leader, &wire.Lock{Owner: owner, Unlock: true})
}

// startWithQueue returns a cluster in which owner 1 has locked "key", and the owners up to lastOwner are queued.
// The priority of each is ten times its number.
func startWithQueue(t *testing.T, lastOwner uint64) (*testCluster, *testNode) {
	c, leader := startWithRow(t)
	for owner := uint64(1); owner <= lastOwner; owner++ {
		c.lockKey(leader, &wire.Lock{Owner: owner, Priority: 10 * owner})
	}
	c.requireLockAnswer(1, noFailure)
	return c, leader
}

// requireGrants releases the lock of each of owners, and requires that the next one gets it.
func (c *testCluster) requireGrants(leader *testNode, owners ...uint64) {
	c.t.Helper()
	for index, next := range owners[1:] {
		c.unlockKey(leader, owners[index])
		c.requireLockAnswer(next, noFailure)
	}
}

func TestQueueIsOrderedByAgeAndThenByArrival(t *testing.T) {
	c, leader := startWithQueue(t, 3)
	c.lockKey(leader, &wire.Lock{Owner: 5, Priority: 25})
	c.lockKey(leader, &wire.Lock{Owner: 4, Priority: 25})
	c.requireGrants(leader, 1, 2, 5, 4, 3)
}

func TestOwnerOfOtherLocksWaitsOnlyAsOldestSuccessorOfYoungerOwner(t *testing.T) {
	c, leader := startWithQueue(t, 2)
	c.lockKey(leader, &wire.Lock{Owner: 3, Priority: 11, HoldsLocks: true})
	if result := take[*wire.ReadResult](c); result.GetFailure() != conflict || string(result.FailedKey) != "key" {
		t.Fatalf(`the answer is {%v}, expected %v for "key"`, result, conflict)
	}
	c.lockKey(leader, &wire.Lock{Owner: 4, Priority: 8, HoldsLocks: true})
	c.lockKey(leader, &wire.Lock{Owner: 5, Priority: 9, HoldsLocks: true})
	c.requireLockAnswer(5, conflict)
	c.lockKey(leader, &wire.Lock{Owner: 6, Priority: 7, HoldsLocks: true, TimeoutMs: 1})
	c.requireLockAnswer(4, conflict)
	c.advance(400 * time.Millisecond)
	c.requireNoResult()
	c.requireGrants(leader, 1, 6, 2)
}

func TestOwnerWithSuccessorIsWoundedAndGetsNoFurtherLock(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	renew := func() { c.lockKey(leader, &wire.Lock{Owner: 1, Priority: 10, HoldsLocks: true}) }
	renew()
	c.requireLockAnswer(1, noFailure)
	c.lockKey(leader, &wire.Lock{Owner: 2, Priority: 9, HoldsLocks: true})
	if wound := take[*wire.Wound](c); wound.GetOwner() != 1 || string(wound.Key) != "key" {
		t.Fatalf(`the wound is {%v}, expected one for owner 1 and "key"`, wound)
	}
	renew()
	c.requireLockAnswer(1, conflict)
}

func TestQueueThatTakesTooLongIsNotJoined(t *testing.T) {
	c, leader := startWithQueue(t, 12)
	c.advance(200 * time.Millisecond)
	c.requireGrants(leader, 1, 2)
	// Ten grants of 200 ms are queued.
	c.lockKey(leader, &wire.Lock{Owner: 20, Priority: 200, TimeoutMs: lockTimeoutMs - 1})
	c.requireLockAnswer(20, queueFull)
	c.lockKey(leader, &wire.Lock{Owner: 21, Priority: 200})
	c.lockKey(leader, &wire.Lock{Owner: 22, Priority: 100})
	c.requireNoResult()
	c.lockKey(leader, &wire.Lock{Owner: 23, Priority: 200, HoldsLocks: true})
	if result := take[*wire.ReadResult](c); result.GetFailure() != queueFull || string(result.FailedKey) != "key" {
		t.Fatalf(`the answer is {%v}, expected %v for "key"`, result, queueFull)
	}
}

func TestWaiterIsRefusedAtItsTimeoutAndGetsNoGrant(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	c.lockKey(leader, &wire.Lock{Owner: 2})
	c.lockKey(leader, &wire.Lock{Owner: 3, TimeoutMs: 100})
	c.lockKey(leader, &wire.Lock{Owner: 4})
	c.advance(100 * time.Millisecond)
	c.requireLockAnswer(3, queueFull)
	c.requireGrants(leader, 1, 2, 4)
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

func TestRetriedCrossShardWriteWaitsBrieflyForItsGrant(t *testing.T) {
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

func TestCrossShardOwnerPassesLockOnAtItsVote(t *testing.T) {
	c, leader := startWithQueue(t, 2)
	write := c.newCrossShardPrepare(newPut("key", "1"))
	write.LockOwner = 1
	c.dropReplication()
	c.send(leader, write)
	if grant := take[*wire.ReadResult](c); grant.GetRequestId() != 2 || !grant.HasPendingWrites {
		t.Fatalf("the answer is {%v}, expected a grant with has_pending_writes for owner 2", grant)
	}
}
