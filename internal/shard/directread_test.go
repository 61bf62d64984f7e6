package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// sendDirectRead reads "key" ahead of the fetch with the given number.
func (c *testCluster) sendDirectRead(leader *testNode, fetch uint64) {
	read := c.newRead("key", 1)
	read.FetchSequence, read.PendingFetch = fetch, fetch
	c.send(leader, read)
}

func (c *testCluster) finishFetch(leader *testNode, fetch uint64) kv.Timestamp {
	timestamp := c.issueTimestamp()
	c.send(leader, &wire.FetchResult{Number: fetch, Epoch: uint64(timestamp.Epoch()), Timeline: c.primary.state.Mode.Timeline})
	return timestamp
}

func TestWriteVotesAboveEpochOfDirectReadAndIsNotStarved(t *testing.T) {
	c, leader := startWithRow(t)
	write := c.newPrepare(newPut("key", "1"))
	c.sendDirectRead(leader, 1)
	c.requireResult("0")
	if vote := c.requestVote(write); vote != nil {
		t.Fatalf("got the vote {%v} before the read's epoch", vote)
	}
	c.sendDirectRead(leader, 2)
	c.requireNoResult()
	readTimestamp := c.finishFetch(leader, 1)
	if vote := c.requireVote(take[*wire.Vote](c), committed, noFailure); vote <= readTimestamp {
		t.Fatalf("the vote %v is not above the read's timestamp %v", vote, readTimestamp)
	}
	c.finishFetch(leader, 2)
	c.requireResult("1")
}

func TestFailedConditionAfterDirectReadOfOtherShardWaitsForFreshEpoch(t *testing.T) {
	c, _ := startWithRow(t)
	prepare := c.newCrossShardPrepare(newPut("other", "1"))
	prepare.Conditions, prepare.PendingFetch = newAbsentCondition("key"), 1
	c.isSequencerDown = true
	if vote := c.requestVote(prepare); vote != nil {
		t.Fatalf("got the vote {%v} without a fresh epoch", vote)
	}
	c.isSequencerDown = false
	c.advance(100 * time.Millisecond)
	c.requireVote(take[*wire.Vote](c), aborted, wire.Failure_FAILURE_CONDITION)
}

func TestReadDoesNotWaitForReplicationOfDecision(t *testing.T) {
	c, leader := startWithRow(t)
	write := c.newCrossShardPrepare(newPut("key", "1"))
	vote := c.requireVote(c.requestVote(write), prepared, noFailure)
	c.send(leader, c.announceRead(leader))
	c.requireNoResult()
	c.dropReplication()
	c.decide(write, vote)
	if result := take[*wire.ReadResult](c); len(result.GetValues()) != 1 || string(result.Values[0].Value) != "1" || result.HasPendingWrites {
		t.Fatalf("the read returned {%v}, expected the decided value as a committed one", result)
	}
}

// sendEarlyCommit sends a commit of writtenKey that follows a direct read of "key", before that read's fetch has finished.
func (c *testCluster) sendEarlyCommit(leader *testNode, writtenKey string) {
	c.sendDirectRead(leader, 1)
	result, write := take[*wire.ReadResult](c), c.newPrepare(newPut(writtenKey, "1"))
	write.StartTimestamp, write.LeaderToken, write.PendingFetch = result.Timestamp, result.LeaderToken, 1
	write.ReadKeys = [][]byte{[]byte("key")}
	if vote := c.requestVote(write); vote != nil {
		c.t.Fatalf("got the vote {%v} before the read's epoch", vote)
	}
}

func TestCommitOfOtherKeyVotesAboveEpochOfItsDirectRead(t *testing.T) {
	// The second delay outlasts that of the message, so the transaction waits at its leader.
	for _, fetchDelay := range []time.Duration{0, timing.LockWaitTimeout / 2} {
		c, leader := startWithRow(t)
		c.sendEarlyCommit(leader, "other")
		c.advance(fetchDelay)
		if vote := take[*wire.Vote](c); vote != nil {
			t.Fatalf("got the vote {%v} before the read's epoch", vote)
		}
		readTimestamp := c.finishFetch(leader, 1)
		if vote := c.requireVote(take[*wire.Vote](c), committed, noFailure); vote <= readTimestamp {
			t.Fatalf("the vote %v is not above the read's timestamp %v", vote, readTimestamp)
		}
	}
}

func TestLaterDirectReadWaitsBehindAnEarlyCommit(t *testing.T) {
	c, leader := startWithRow(t)
	c.sendEarlyCommit(leader, "key")
	c.sendDirectRead(leader, 2)
	c.requireNoResult()
	c.finishFetch(leader, 1)
	c.requireVote(take[*wire.Vote](c), committed, noFailure)
	c.finishFetch(leader, 2)
	c.requireResult("1")
}

func TestEarlyCommitIsRefusedIfItsEpochNeverArrives(t *testing.T) {
	c, leader := startWithRow(t)
	c.sendEarlyCommit(leader, "key")
	c.advance(2 * timing.LockWaitTimeout)
	c.requireVote(take[*wire.Vote](c), aborted, wire.Failure_FAILURE_CONFLICT)
}
