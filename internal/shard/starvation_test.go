package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// lockKeys requests the advisory locks on keys, with the owner as request ID.
func (c *testCluster) lockKeys(leader *testNode, request *wire.Lock, keys ...string) {
	for _, key := range keys {
		request.Keys = append(request.Keys, []byte(key))
	}
	request.RequestId, request.TimeoutMs, request.HoldsLocks = request.Owner, lockTimeoutMs, len(keys) > 1
	c.send(leader, request)
}

func (c *testCluster) newOwnerPrepare(owner uint64, mutations ...kv.Mutation) *wire.Prepare {
	prepare := c.newPrepare(mutations...)
	prepare.LockOwner = owner
	return prepare
}

func TestOwnerOfOtherLockYieldsOnlyToOlderOwner(t *testing.T) {
	c, _ := startWithQueue(t, 1)
	add := newAdd("key", kv.UnboundedOperand(1))
	c.requireVote(c.requestVote(c.newOwnerPrepare(7, add)), aborted, conflict)
	older := c.newOwnerPrepare(7, add)
	older.Priority = 9
	c.requireVote(c.requestVote(older), committed, noFailure)
}

func TestRetriedOwnerMeetsOtherOwnersWithPriorityOfItsCommit(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	failed := c.newCrossShardPrepare(newPut("key", "1"))
	failed.LockOwner, failed.Priority = 1, 30
	c.requireVote(c.requestVote(failed), prepared, noFailure)
	c.decide(failed, 0)
	c.lockKey(leader, &wire.Lock{Owner: 2, Priority: 10})
	c.requireLockAnswer(2, noFailure)

	younger := c.newOwnerPrepare(7, newPut("key", "2"))
	younger.Priority = 31
	c.requireVote(c.requestVote(younger), aborted, conflict)
	// The commits of owner 2 yield to this transaction's locks on other shards.
	older := c.newOwnerPrepare(8, newPut("key", "3"))
	older.Priority = 29
	c.requireVote(c.requestVote(older), committed, noFailure)
}

// requestDefaultPriorityVote returns the vote on a write of "key" by owner, whose client has set no priority.
func (c *testCluster) requestDefaultPriorityVote(owner uint64) *wire.Vote {
	write := c.newOwnerPrepare(owner, newPut("key", "1"))
	write.HasDefaultPriority = true
	return c.requestVote(write)
}

func TestTokensOrderOwnersWithoutPriority(t *testing.T) {
	c, leader := startWithRow(t)
	c.lockKey(leader, &wire.Lock{Owner: 8, Priority: 10})
	c.requireLockAnswer(8, noFailure)
	c.requireVote(c.requestDefaultPriorityVote(9), aborted, conflict)
	c.requireVote(c.requestDefaultPriorityVote(7), committed, noFailure)
}

func TestOwnerWithoutPriorityYieldsToRetryWithPriority(t *testing.T) {
	for _, hasDefaultPriority := range []bool{false, true} {
		c, leader := startWithQueue(t, 1)
		failed := c.newCrossShardPrepare(newPut("key", "1"))
		failed.LockOwner, failed.Priority, failed.HasDefaultPriority = 1, 30, hasDefaultPriority
		c.requireVote(c.requestVote(failed), prepared, noFailure)
		c.decide(failed, 0)
		c.lockKey(leader, &wire.Lock{Owner: 8, Priority: 10})
		c.requireLockAnswer(8, noFailure)
		if vote := c.requestDefaultPriorityVote(7); hasDefaultPriority {
			c.requireVote(vote, committed, noFailure)
		} else {
			c.requireVote(vote, aborted, conflict)
		}
	}
}

func TestOwnerKeepsItsAgeAfterItsLockHasExpired(t *testing.T) {
	c, _ := startWithQueue(t, 2)
	c.advance(timing.AdvisoryLockTTL + timing.TickInterval)
	c.requireLockAnswer(2, noFailure)
	c.requireVote(c.requestVote(c.newOwnerPrepare(1, newPut("key", "1"))), committed, noFailure)
}

func TestRetriedCrossShardWriteGoesAheadOfYoungerOwner(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	write := c.newCrossShardPrepare(newPut("key", "1"))
	write.Priority = 9
	c.send(leader, write)
	require.Nil(t, take[*wire.Vote](c))
	c.advance(timing.CrossShardGrantTimeout + timing.TickInterval)
	c.requireVote(take[*wire.Vote](c), prepared, noFailure)
}

func TestWriteThatHasQueuedYieldsToOlderRetryOnAnotherKey(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	c.lockKeys(leader, &wire.Lock{Owner: 2, Priority: 20, HoldMs: 1000}, "other")
	c.send(leader, c.newPrepare(newPut("key", "1"), newPut("other", "1")))
	c.unlockKey(leader, 1)
	c.requireVote(take[*wire.Vote](c), aborted, conflict)
}

// startWithSuccessor returns a cluster in which owner 3 has "free", and waits for the younger owners 1 and 2 of "a" and "b".
func startWithSuccessor(t *testing.T) (*testCluster, *testNode) {
	c, leader := startWithRow(t)
	for index, key := range []string{"a", "b"} {
		c.lockKeys(leader, &wire.Lock{Owner: uint64(index + 1), Priority: 10, HoldMs: 5000}, key)
		c.requireLockAnswer(uint64(index+1), noFailure)
	}
	c.lockKeys(leader, &wire.Lock{Owner: 3, Priority: 5}, "free", "a", "b", "a")
	return c, leader
}

func TestSuccessorWaitsForAllKeysAtOnceAndKeepsItsLocks(t *testing.T) {
	c, leader := startWithSuccessor(t)
	c.lockKeys(leader, &wire.Lock{Owner: 4, Priority: 20}, "free")
	c.lockKeys(leader, &wire.Lock{Owner: 5, Priority: 20}, "b")
	c.unlockKey(leader, 2)
	c.advance(3 * timing.AdvisoryLockTTL)
	c.requireNoResult()
	c.unlockKey(leader, 1)
	c.requireLockAnswer(3, noFailure)
}

func TestSuccessorPreemptsYoungerOwnersAfterLongestWait(t *testing.T) {
	c, _ := startWithSuccessor(t)
	c.advance(lockTimeoutMs*time.Millisecond - 2*timing.TickInterval)
	c.requireNoResult()
	c.advance(4 * timing.TickInterval)
	c.requireLockAnswer(3, noFailure)
}

func TestRenewalExtendsOnlyLocksThatAreHeld(t *testing.T) {
	c, leader := startWithQueue(t, 2)
	for range 4 {
		c.advance(timing.AdvisoryLockTTL / 2)
		c.send(leader, &wire.Lock{Owner: 1, IsRenewal: true})
		c.send(leader, &wire.Lock{Owner: 2, IsRenewal: true})
	}
	c.requireNoResult()
	c.advance(timing.AdvisoryLockTTL + timing.TickInterval)
	c.requireLockAnswer(2, noFailure)
}

func TestNextOwnerOfUnwrittenKeyReadsAboveCommitOfPreviousOne(t *testing.T) {
	c, leader := startWithQueue(t, 1)
	c.lockKey(leader, &wire.Lock{Owner: 2, Read: c.announceRead(leader)})
	write := c.newCrossShardPrepare(newPut("other", "1"))
	write.LockOwner, write.ReadKeys = 1, [][]byte{[]byte("key")}
	c.requireVote(c.requestVote(write), prepared, noFailure)
	c.requireNoResult()
	commitTimestamp := c.issueTimestamp() + 7
	c.decide(write, commitTimestamp)
	require.GreaterOrEqual(t, take[*wire.ReadResult](c).GetTimestamp(), uint64(commitTimestamp))
}
