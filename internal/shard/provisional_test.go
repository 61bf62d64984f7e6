package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// startWithRow returns a cluster whose leader serves provisional reads, with "key" set to "0".
func startWithRow(t *testing.T) (*testCluster, *testNode) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "0"))
	c.advance(200 * time.Millisecond)
	return c, c.waitForLeader(c.primary)
}

func (c *testCluster) newProvisionalRead() *wire.Read {
	read := c.newRead("key", 0)
	read.Provisional = true
	return read
}

// readAndPrepare reads "key" provisionally, and returns a transaction that sets it to next.
func (c *testCluster) readAndPrepare(leader *testNode, expected, next string) *wire.Prepare {
	c.t.Helper()
	c.send(leader, c.newProvisionalRead())
	result := take[*wire.ReadResult](c)
	if len(result.GetValues()) != 1 || string(result.Values[0].Value) != expected {
		c.t.Fatalf("the provisional read returned {%v}, expected %q", result, expected)
	}
	request := c.newPrepare(newPut("key", next))
	request.VoteFloor, request.StartTimestamp = request.StartTimestamp, result.Timestamp
	request.ReadKeys, request.LeaderToken = [][]byte{[]byte("key")}, result.LeaderToken
	return request
}

func TestStaleProvisionalReadFailsValidation(t *testing.T) {
	c, deposed := startWithRow(t)
	c.setIsolated(deposed, true)
	c.commit(newPut("key", "1"))
	c.requireVote(c.requestVote(c.readAndPrepare(deposed, "0", "2")), aborted, conflict)
	c.advance(2 * time.Second)
	c.send(deposed, c.newProvisionalRead())
	if result := take[*wire.ReadResult](c); len(result.GetValues()) > 0 {
		t.Fatalf("a leader that has been isolated for 2 s returned {%v}", result)
	}
}

func TestVoteIsAboveVoteFloor(t *testing.T) {
	c, leader := startWithRow(t)
	request := c.readAndPrepare(leader, "0", "1")
	if timestamp := c.requireVote(c.requestVote(request), committed, noFailure); timestamp <= kv.Timestamp(request.VoteFloor) {
		t.Fatalf("the commit at %v is not above the floor %v", timestamp, kv.Timestamp(request.VoteFloor))
	}
}

func TestProvisionalReadWaitsForEarlierAddsOnly(t *testing.T) {
	c, leader := startWithRow(t)
	earlier, later := c.newCrossShardPrepare(newAdd("key", kv.UnboundedOperand(1))), c.newCrossShardPrepare(newAdd("key", kv.UnboundedOperand(10)))
	vote := c.requireVote(c.requestVote(earlier), prepared, noFailure)
	c.send(leader, c.newProvisionalRead())
	c.requireVote(c.requestVote(later), prepared, noFailure)
	c.requireNoResult()
	c.decide(earlier, vote)
	c.requireResult("1")
}

func TestTransactionsFollowPendingWrites(t *testing.T) {
	c, leader := startWithRow(t)
	c.drops = func(_ *testNode, message wire.Message) bool { return message.Kind() == (*wire.Raft)(nil).Kind() }
	first, rival := c.readAndPrepare(leader, "0", "1"), c.readAndPrepare(leader, "0", "lost update")
	c.send(leader, first)
	c.send(leader, rival)
	c.send(leader, c.readAndPrepare(leader, "1", "2"))
	c.send(leader, c.readAndPrepare(leader, "2", "3"))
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
	c.setIsolated(deposed, true)
	c.send(deposed, c.newPrepare(newPut("key", "lost")))
	c.requireVote(c.requestVote(c.readAndPrepare(deposed, "lost", "derived")), aborted, conflict)
	c.requireValue("key", "0")
}

func TestOwnerOfOtherLocksWaitsForBoundedTimeOrHasPriority(t *testing.T) {
	c, leader := startWithRow(t)
	lock := func(request *wire.Lock) {
		request.RequestId, request.Keys = request.Owner, [][]byte{[]byte("key")}
		c.send(leader, request)
	}
	requireAnswer := func(owner uint64, failure wire.Failure) {
		t.Helper()
		if result := take[*wire.ReadResult](c); result.GetRequestId() != owner || result.Failure != failure {
			t.Fatalf("the answer is {%v}, expected %v for owner %d", result, failure, owner)
		}
	}
	lock(&wire.Lock{Owner: 1})
	requireAnswer(1, noFailure)
	lock(&wire.Lock{Owner: 2, HoldsLocks: true})
	c.requireNoResult()
	c.advance(150 * time.Millisecond)
	requireAnswer(2, conflict)
	for owner := uint64(3); owner < 19; owner++ {
		lock(&wire.Lock{Owner: owner})
	}
	lock(&wire.Lock{Owner: 19, HoldsLocks: true})
	requireAnswer(19, conflict)
	lock(&wire.Lock{Owner: 20, HasPriority: true})
	c.send(leader, &wire.Lock{Owner: 1, Unlock: true})
	requireAnswer(0, noFailure)
	requireAnswer(20, noFailure)
}
