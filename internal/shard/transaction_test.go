package shard_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRepeatedPrepareCommitsOnceAcrossLeaders(t *testing.T) {
	c := newCluster(t, 1)
	request := c.newPrepare(newAdd("counter", kv.UnboundedOperand(5)))
	first := c.requireVote(c.requestVote(request), committed, noFailure)
	c.crash(c.waitForLeader(c.primary))
	if second := c.requireVote(c.requestVote(request), committed, noFailure); second != first {
		t.Fatalf("the repeated request committed at %v, the first at %v", second, first)
	}
	c.requireValue("counter", "5")
}

func TestAbortRecordRejectsLatePrepare(t *testing.T) {
	c := newCluster(t, 1)
	queried, abandoned := c.newCrossShardPrepare(newPut("a", "1")), c.newCrossShardPrepare(newPut("b", "1"))
	c.requireVote(c.requestVote(newQuery(queried)), aborted, noFailure)
	c.decide(abandoned, 0)
	c.crash(c.waitForLeader(c.primary))
	c.requireVote(c.requestVote(queried), aborted, noFailure)
	c.requireVote(c.requestVote(abandoned), aborted, noFailure)
}

func TestNoVoteStaysNoAfterItsCauseIsGone(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "1"))
	request := c.newPrepare(newPut("key", "2"))
	request.Conditions = newAbsentCondition("key")
	c.requireVote(c.requestVote(request), aborted, wire.Failure_FAILURE_CONDITION)
	c.commit(newDelete("key"))
	c.requireVote(c.requestVote(request), aborted, noFailure)
	c.requireValue("key", "")
}

func TestVoteIsAboveEveryReadEvenOnNewLeader(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := newCluster(t, 1)
		request := c.newPrepare(newPut("key", "1"))
		readAt := c.issueTimestamp()
		c.send(c.waitForLeader(c.primary), c.newRead("key", readAt))
		c.requireResult("")
		if changesLeader {
			c.isSequencerDown = true
			c.crash(c.waitForLeader(c.primary))
			if vote := c.requestVote(request); vote != nil {
				t.Fatalf("a new leader voted {%v} without a fresh epoch", vote)
			}
			c.isSequencerDown = false
			c.advance(100 * time.Millisecond)
		}
		if timestamp := c.requireVote(c.requestVote(request), committed, noFailure); timestamp <= readAt {
			t.Fatalf("commit at %v is not above the read at %v", timestamp, readAt)
		}
	}
}

func TestReadWaitsForEarlierVoteOnly(t *testing.T) {
	c := newCluster(t, 1)
	before := c.issueTimestamp()
	request := c.newCrossShardPrepare(newPut("key", "new"))
	vote := c.requireVote(c.requestVote(request), prepared, noFailure)
	c.crash(c.waitForLeader(c.primary))
	leader := c.waitForLeader(c.primary)
	if doubt := take[*wire.InDoubt](c); doubt == nil || doubt.TxnID() != request.TxnID() {
		t.Fatalf("the new leader reported {%v} as in doubt", doubt)
	}
	c.send(leader, c.newRead("key", before))
	c.requireResult("")
	c.send(leader, c.newRead("key", c.issueTimestamp()))
	c.requireNoResult()
	c.decide(request, vote)
	c.requireResult("new")
}

func TestDeposedLeaderServesNoRead(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("key", "old"))
	deposed := c.waitForLeader(c.primary)
	c.setIsolated(deposed, true)
	c.commit(newPut("key", "new"))
	c.send(deposed, c.newRead("key", c.issueTimestamp()))
	c.setIsolated(deposed, false)
	c.advance(time.Second)
	c.requireNoResult()
}

func TestValidationFindsChangedKeysAndPhantoms(t *testing.T) {
	c := newCluster(t, 1)
	keyReader, rangeReader, unaffected := c.newPrepare(newPut("x", "1")), c.newPrepare(newPut("y", "1")), c.newPrepare(newPut("z", "1"))
	keyReader.ReadKeys = [][]byte{[]byte("b")}
	rangeReader.ReadRanges = []*plimsollv1.KeyRange{{Start: []byte("a"), End: []byte("c")}}
	unaffected.ReadRanges = []*plimsollv1.KeyRange{{Start: []byte("a"), End: []byte("b")}}
	c.commit(newPut("b", "1"))
	c.requireVote(c.requestVote(keyReader), aborted, conflict)
	c.requireVote(c.requestVote(rangeReader), aborted, conflict)
	c.requireVote(c.requestVote(unaffected), committed, noFailure)
}

func TestPreparedRangeLockSurvivesLeaderChange(t *testing.T) {
	c := newCluster(t, 1)
	reader := c.newCrossShardPrepare()
	reader.ReadRanges = []*plimsollv1.KeyRange{{Start: []byte("a"), End: []byte("c")}}
	c.requireVote(c.requestVote(reader), prepared, noFailure)
	c.crash(c.waitForLeader(c.primary))
	if vote := c.requestVote(c.newPrepare(newPut("b", "1"))); vote != nil {
		t.Fatalf("an insert into a locked range got the vote {%v}", vote)
	}
	readerCommit := c.issueTimestamp() + 7
	c.decide(reader, readerCommit)
	if timestamp := c.requireVote(take[*wire.Vote](c), committed, noFailure); timestamp <= readerCommit {
		t.Fatalf("the insert at %v is not above the reader at %v", timestamp, readerCommit)
	}
}

func TestYoungerDiesAndOlderWaitsForBoundedTime(t *testing.T) {
	c := newCluster(t, 1)
	older, holder, younger := c.newCrossShardPrepare(newPut("key", "1")), c.newCrossShardPrepare(newPut("key", "2")), c.newCrossShardPrepare(newPut("key", "3"))
	c.requireVote(c.requestVote(holder), prepared, noFailure)
	c.requireVote(c.requestVote(younger), aborted, conflict)
	if vote := c.requestVote(older); vote != nil {
		t.Fatalf("the older transaction got the vote {%v} instead of waiting", vote)
	}
	c.advance(time.Second)
	c.requireVote(take[*wire.Vote](c), aborted, conflict)
	c.requireVote(c.requestVote(newQuery(holder)), prepared, noFailure)
}

func TestAddsShareKeyWithinWorstCaseBounds(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("balance", "10"), newPut("text", "ten"))
	newWithdrawal := func(amount int64) *wire.Prepare {
		return c.newCrossShardPrepare(newAdd("balance", kv.Operand{Amount: -amount, Minimum: 0, Maximum: math.MaxInt64}))
	}
	first, second := newWithdrawal(6), newWithdrawal(4)
	firstVote := c.requireVote(c.requestVote(first), prepared, noFailure)
	secondVote := c.requireVote(c.requestVote(second), prepared, noFailure)
	c.requireVote(c.requestVote(newWithdrawal(1)), aborted, conflict)
	c.requireVote(c.requestVote(c.newCrossShardPrepare(newAdd("balance", kv.UnboundedOperand(-1)))), aborted, conflict)
	c.requireVote(c.requestVote(newWithdrawal(11)), aborted, wire.Failure_FAILURE_OUT_OF_BOUNDS)
	c.decide(second, secondVote)
	c.decide(first, firstVote)
	c.requireValue("balance", "0")
	c.requireVote(c.requestVote(c.newPrepare(newAdd("text", kv.UnboundedOperand(1)))), aborted, wire.Failure_FAILURE_NOT_INTEGER)
	c.commit(newAdd("balance", kv.UnboundedOperand(math.MaxInt64)))
	c.requireVote(c.requestVote(c.newPrepare(newAdd("balance", kv.UnboundedOperand(1)))), aborted, wire.Failure_FAILURE_OVERFLOW)
}

func TestFailedAddOfEarlyPrepareWaitsForFreshEpoch(t *testing.T) {
	c := newCluster(t, 1)
	c.commit(newPut("text", "ten"))
	prepare := c.newCrossShardPrepare(newAdd("text", kv.UnboundedOperand(1)))
	c.isSequencerDown = true
	if vote := c.requestVote(prepare); vote != nil {
		t.Fatalf("got the vote {%v} without a fresh epoch", vote)
	}
	c.isSequencerDown = false
	c.advance(100 * time.Millisecond)
	c.requireVote(take[*wire.Vote](c), aborted, wire.Failure_FAILURE_NOT_INTEGER)
}

func TestAdvisoryLockPassesOnAtCommitOrExpiry(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	for owner := range uint64(3) {
		c.send(leader, &wire.Lock{RequestId: owner + 1, Owner: owner + 1, Keys: [][]byte{[]byte("hot")}, TimeoutMs: lockTimeoutMs})
	}
	requireGrant := func(owner uint64) {
		t.Helper()
		if result := take[*wire.ReadResult](c); result.GetRequestId() != owner {
			t.Fatalf("the grant is {%v}, expected owner %d", result, owner)
		}
		c.requireNoResult()
	}
	requireGrant(1)
	request := c.newPrepare(newPut("hot", "1"))
	request.LockOwner = 1
	c.requireVote(c.requestVote(request), committed, noFailure)
	requireGrant(2)
	c.advance(600 * time.Millisecond)
	requireGrant(3)
}

func TestAdvisoryLockSkipsRepeatedAndCanceledRequests(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	lock := func(owner, requestID uint64) {
		c.send(leader, &wire.Lock{RequestId: requestID, Owner: owner, Keys: [][]byte{[]byte("hot")}, TimeoutMs: lockTimeoutMs})
	}
	unlock := func(owner uint64) { c.send(leader, &wire.Lock{Owner: owner, Unlock: true}) }
	lock(1, 10)
	lock(2, 20)
	lock(2, 20) // A retransmission.
	lock(3, 30)
	lock(4, 40)
	lock(2, 21) // A client's retry.
	unlock(3)
	unlock(1)
	unlock(2)

	var grants []uint64
	for result := take[*wire.ReadResult](c); result != nil; result = take[*wire.ReadResult](c) {
		if result.RequestId != 0 && result.Failure == noFailure {
			grants = append(grants, result.RequestId)
		}
	}
	if expected := []uint64{10, 21, 40}; !slices.Equal(grants, expected) {
		t.Fatalf("the granted requests are %v, expected %v", grants, expected)
	}
}

func TestOutcomesOutliveRestartUntilTheGCThreshold(t *testing.T) {
	c := newCluster(t, 1)
	request := c.newPrepare(newAdd("counter", kv.UnboundedOperand(1)), newPut("padding", string(make([]byte, 100<<10))))
	timestamp := c.requireVote(c.requestVote(request), committed, noFailure)
	c.advance(20 * time.Second)
	c.restartPrimaryFromCheckpoints()
	if repeated := c.requireVote(c.requestVote(request), committed, noFailure); repeated != timestamp {
		t.Fatalf("the outcome is %v after the restart, was %v", repeated, timestamp)
	}
	c.advance(35 * time.Second)
	c.requireVote(c.requestVote(request), forgotten, noFailure)
	c.requireValue("counter", "1")
	c.send(c.waitForLeader(c.primary), c.newRead("counter", timestamp))
	if result := take[*wire.ReadResult](c); result.GetFailure() != wire.Failure_FAILURE_EXPIRED {
		t.Fatalf("a read below the checkpoint returned {%v}", result)
	}
}

func TestUndecidedPrepareHoldsBackCutAndGCThreshold(t *testing.T) {
	c := newCluster(t, 1)
	request := c.newCrossShardPrepare(newPut("key", "1"))
	vote := c.requireVote(c.requestVote(request), prepared, noFailure)
	later := c.newPrepare(newPut("other", "1"))
	c.requireVote(c.requestVote(later), committed, noFailure)
	c.advance(70 * time.Second)
	if cut := kv.Timestamp(c.standby.progress.Cut); cut != vote-1 {
		t.Fatalf("the cut is %v with an undecided vote at %v", cut, vote)
	}
	c.requireVote(c.requestVote(newQuery(later)), committed, noFailure)
	c.decide(request, vote)
	c.requireEqualReplicas(2, 1, 2, 3, 4)
}

func TestVoteIsAboveDecisionThatIsNotYetApplied(t *testing.T) {
	c, _ := startWithRow(t)
	decided, next := c.newCrossShardPrepare(newPut("key", "1")), c.newPrepare(newPut("other", "1"))
	c.requireVote(c.requestVote(decided), prepared, noFailure)
	c.dropReplication()
	commitTimestamp := c.issueTimestamp()
	c.decide(decided, commitTimestamp)
	if vote := c.requestVote(next); vote != nil {
		t.Fatalf("got the vote {%v} without replication", vote)
	}
	c.drops = nil
	c.advance(time.Second)
	if vote := c.requireVote(c.requestVote(next), committed, noFailure); vote <= commitTimestamp {
		t.Fatalf("the vote %v is not above the decision's timestamp %v", vote, commitTimestamp)
	}
}

// The other participant may still ask for the outcome (C4).
func TestOutcomeIsKeptWhileAnotherShardHoldsBackTheWatermark(t *testing.T) {
	c := newCluster(t, 1)
	c.isWatermarkFrozen = true
	request := c.newCrossShardPrepare(newPut("key", "1"))
	c.decide(request, c.requireVote(c.requestVote(request), prepared, noFailure))
	c.commit(newPut("other", "1"))
	c.advance(70 * time.Second)
	c.requireVote(c.requestVote(newQuery(request)), committed, noFailure)
	c.isWatermarkFrozen = false
	c.advance(70 * time.Second)
	c.requireVote(c.requestVote(newQuery(request)), forgotten, noFailure)
}

// The log records of both transactions precede the checkpoint, so no replay restores them (S2).
func TestCheckpointKeepsOutcomesAndUndecidedPrepares(t *testing.T) {
	c := newCluster(t, 1)
	c.isCutFrozen = true
	finished, undecided := c.newPrepare(newPut("padding", string(make([]byte, 100<<10)))), c.newCrossShardPrepare(newPut("key", "1"))
	c.requireVote(c.requestVote(finished), committed, noFailure)
	c.requireVote(c.requestVote(undecided), prepared, noFailure)
	c.advance(2 * timing.MarkInterval)
	// Every mark after the decision is above checkpointLimit.
	checkpointLimit := c.commit(newPut("other", "1")) - 1
	c.decide(undecided, c.issueTimestamp())
	c.advance(time.Second)
	c.standby.progress.Cut = uint64(checkpointLimit)
	c.advance(20 * time.Second)
	c.restartPrimaryFromCheckpoints()
	c.requireVote(c.requestVote(newQuery(finished)), committed, noFailure)
	c.requireValue("key", "1")
}

func (c *testCluster) restartPrimaryFromCheckpoints() {
	c.t.Helper()
	for _, n := range c.primary.nodes {
		if n.stats.CheckpointCount.Load() == 0 {
			c.t.Fatalf("node %d has not checkpointed", n.id)
		}
		c.crash(n)
		n.log.Compact()
		c.start(n)
	}
}

func TestDecisionsSurviveLeaderChange(t *testing.T) {
	c := newCluster(t, 1)
	previous := c.waitForLeader(c.primary)
	var decisions []*wire.Decide
	for _, key := range []string{"unreplicated", "late"} {
		request := c.newCrossShardPrepare(newPut(key, "1"))
		vote := c.requireVote(c.requestVote(request), prepared, noFailure)
		decisions = append(decisions, &wire.Decide{IdHigh: request.IdHigh, IdLow: request.IdLow, Timeline: request.Timeline, CommitTimestamp: uint64(vote)})
	}
	c.setIsolated(previous, true)
	c.send(previous, decisions[0])
	c.waitForLeader(c.primary)
	c.setIsolated(previous, false)
	c.advance(300 * time.Millisecond)
	c.requireValue("unreplicated", "1")
	c.send(previous, decisions[1])
	c.advance(20 * time.Millisecond)
	c.requireValue("late", "1")
}
