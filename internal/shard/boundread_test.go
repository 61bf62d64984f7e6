package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// startWithRow returns a cluster in which "key" is "0", and its leader.
func startWithRow(t *testing.T) (*testCluster, *testNode) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "0"))
	c.advance(200 * time.Millisecond)
	return c, c.waitForLeader(c.primary)
}

// announceRead sends the notice of a bound read of "key", and returns that read.
func (c *testCluster) announceRead(leader *testNode) *wire.Read {
	read := c.newRead("key", c.issueTimestamp())
	read.FetchSequence = read.Timestamp
	c.send(leader, &wire.ReadNotice{Shard: read.Shard, FetchSequence: read.FetchSequence})
	return read
}

// readAndPrepare sends read, and returns a transaction that sets "key" from expected to next.
func (c *testCluster) readAndPrepare(leader *testNode, read *wire.Read, expected, next string) *wire.Prepare {
	c.t.Helper()
	c.send(leader, read)
	result := take[*wire.ReadResult](c)
	if len(result.GetValues()) != 1 || string(result.Values[0].Value) != expected {
		c.t.Fatalf("the bound read returned {%v}, expected %q", result, expected)
	}
	request := c.newPrepare(newPut("key", next))
	request.StartTimestamp, request.ReadKeys, request.LeaderToken = result.Timestamp, read.Keys, result.LeaderToken
	return request
}

func (c *testCluster) announcePendingRead(leader *testNode) *wire.Read {
	read := c.announceRead(leader)
	read.ReadPendingWrites = true
	return read
}

func (c *testCluster) dropReplication() {
	c.drops = func(_ *testNode, message wire.Message) bool { return message.Kind() == (*wire.Raft)(nil).Kind() }
}

func TestDeposedLeaderAnswersNoBoundRead(t *testing.T) {
	c, deposed := startWithRow(t)
	c.announceRead(deposed)
	c.setIsolated(deposed, true)
	c.commit(newPut("key", "1"))
	c.send(deposed, c.announceRead(deposed))
	if result := take[*wire.ReadResult](c); len(result.GetValues()) > 0 {
		t.Fatalf("a deposed leader returned {%v}", result)
	}
}

func TestOtherLeaderRefusesBoundReadPoint(t *testing.T) {
	c, deposed := startWithRow(t)
	read := c.announceRead(deposed)
	c.setIsolated(deposed, true)
	c.commit(newPut("key", "1"))
	// The notice's round suffices, although the read's epoch is above the new leader's commit.
	read.Timestamp = uint64(c.issueTimestamp())
	request := c.readAndPrepare(deposed, read, "0", "lost update")
	c.requireVote(c.requestVote(request), aborted, conflict)
	c.send(c.waitForLeader(c.primary), &wire.Read{Timestamp: read.Timestamp, Timeline: read.Timeline, LeaderToken: request.LeaderToken})
	if result := take[*wire.ReadResult](c); result.GetFailure() != conflict {
		t.Fatalf("the new leader answered the binding check with {%v}, expected %v", result, conflict)
	}
}

func TestBoundReadWaitsForPendingWrite(t *testing.T) {
	c, leader := startWithRow(t)
	read := c.announceRead(leader)
	c.dropReplication()
	c.send(leader, c.newPrepare(newPut("key", "1")))
	c.send(leader, read)
	c.requireNoResult()
	c.drops = nil
	c.advance(time.Second)
	c.requireResult("1")
}

func TestBoundReadWaitsForEarlierAddsOnly(t *testing.T) {
	c, leader := startWithRow(t)
	earlier, later := c.newCrossShardPrepare(newAdd("key", kv.UnboundedOperand(1))), c.newCrossShardPrepare(newAdd("key", kv.UnboundedOperand(10)))
	vote := c.requireVote(c.requestVote(earlier), prepared, noFailure)
	c.send(leader, c.announceRead(leader))
	c.requireVote(c.requestVote(later), prepared, noFailure)
	c.requireNoResult()
	c.decide(earlier, vote)
	c.requireResult("1")
}

func TestTransactionsFollowPendingWrites(t *testing.T) {
	c, leader := startWithRow(t)
	c.dropReplication()
	first, contender := c.readAndPrepare(leader, c.announcePendingRead(leader), "0", "1"), c.readAndPrepare(leader, c.announcePendingRead(leader), "0", "lost update")
	c.send(leader, first)
	c.send(leader, contender)
	c.send(leader, c.readAndPrepare(leader, c.announcePendingRead(leader), "1", "2"))
	c.send(leader, c.readAndPrepare(leader, c.announcePendingRead(leader), "2", "3"))
	c.drops = nil
	c.advance(time.Second)
	c.requireVote(take[*wire.Vote](c), committed, noFailure)
	c.requireVote(take[*wire.Vote](c), aborted, conflict)
	c.requireVote(take[*wire.Vote](c), committed, noFailure)
	c.requireVote(take[*wire.Vote](c), committed, noFailure)
	c.requireValue("key", "3")
}

func TestReaderOfLostPendingWriteCannotCommit(t *testing.T) {
	c, deposed := startWithRow(t)
	read := c.announcePendingRead(deposed)
	c.setIsolated(deposed, true)
	c.send(deposed, c.newPrepare(newPut("key", "lost")))
	c.requireVote(c.requestVote(c.readAndPrepare(deposed, read, "lost", "derived")), aborted, conflict)
	c.requireValue("key", "0")
}
