package shard_test

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const idInUse = wire.Failure_FAILURE_ID_IN_USE

// newPreparesWithOneID returns two cross-shard requests that put the keys "first" and "second".
func (c *testCluster) newPreparesWithOneID() (first, second *wire.Prepare) {
	first, second = c.newCrossShardPrepare(newPut("first", "1")), c.newCrossShardPrepare(newPut("second", "1"))
	first.Fingerprint, second.Fingerprint = 1, 2
	second.IdHigh, second.IdLow = first.IdHigh, first.IdLow
	return first, second
}

// requireOwnerOfID requires that owner is in state, and that other gets a no vote in every form.
func (c *testCluster) requireOwnerOfID(owner *wire.Prepare, state wire.TxnState, other *wire.Prepare) {
	c.t.Helper()
	owner.Timeline, other.Timeline = c.primary.state.Mode.Timeline, c.primary.state.Mode.Timeline
	oneShard := other.CloneVT()
	oneShard.Participants = nil
	for _, request := range []wire.Message{other, oneShard, newQuery(other)} {
		vote := c.requestVote(request)
		if c.requireVote(vote, aborted, idInUse); vote.Fingerprint != other.Fingerprint {
			c.t.Fatalf("vote is {%v}, expected the fingerprint %d", vote, other.Fingerprint)
		}
	}
	c.requireVote(c.requestVote(owner), state, noFailure)
}

func TestDecisionForOtherRequestLeavesPrepareUndecided(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		c := newCluster(t, 1)
		first, second := c.newPreparesWithOneID()
		vote := c.requireVote(c.requestVote(first), prepared, noFailure)
		if changesLeader {
			c.crash(c.waitForLeader(c.primary))
		}
		otherTimeline := first.CloneVT()
		otherTimeline.Timeline++
		for _, commitTimestamp := range []kv.Timestamp{0, vote - 1, vote + 1} {
			c.decide(second, commitTimestamp)
			c.decide(otherTimeline, commitTimestamp)
			c.requireOwnerOfID(first, prepared, second)
		}
		c.advance(time.Second)
		if doubt := take[*wire.InDoubt](c); doubt.GetFingerprint() != first.Fingerprint {
			t.Fatalf("the leader reported {%v} as in doubt, expected the fingerprint %d", doubt, first.Fingerprint)
		}
		c.decide(first, vote)
		c.requireOwnerOfID(first, committed, second)
		c.requireValue("first", "1")
		c.requireValue("second", "")
	}
}

func TestCommitBelowVoteAborts(t *testing.T) {
	c := newCluster(t, 1)
	prepare := c.newCrossShardPrepare(newPut("key", "1"))
	c.decide(prepare, c.requireVote(c.requestVote(prepare), prepared, noFailure)-1)
	c.requireVote(c.requestVote(newQuery(prepare)), aborted, noFailure)
	c.requireValue("key", "")
}

func TestOtherRequestDoesNotGetVoteInProgress(t *testing.T) {
	c := newCluster(t, 1)
	first, second := c.newPreparesWithOneID()
	leader := c.waitForLeader(c.primary)
	for _, request := range []wire.Message{first, second, newQuery(second)} {
		leader.worker.Receive(gatewayNode, request)
	}
	c.settle()
	if vote := take[*wire.Vote](c); vote.GetState() != prepared || vote.Fingerprint != first.Fingerprint {
		t.Fatalf("vote is {%v}, expected a yes for the fingerprint %d", vote, first.Fingerprint)
	}
	c.requireOwnerOfID(first, prepared, second)
}

func TestAbortBindsEveryRequestWithItsID(t *testing.T) {
	c := newCluster(t, 1)
	first, second := c.newPreparesWithOneID()
	c.requireVote(c.requestVote(first), prepared, noFailure)
	c.decide(first, 0)
	c.requireVote(c.requestVote(second), aborted, noFailure)
}

func TestFingerprintOutlivesCheckpointAndPromotion(t *testing.T) {
	c := newCluster(t, 1)
	first, second := c.newPreparesWithOneID()
	first.Mutations = kv.Mutations(first.Mutations).Append(newPut("padding", string(make([]byte, 100<<10))))
	c.decide(first, c.requireVote(c.requestVote(first), prepared, noFailure))
	c.advance(20 * time.Second)
	for _, n := range c.nodes[:4] {
		if n.stats.CheckpointCount.Load() == 0 {
			t.Fatalf("node %d has not checkpointed", n.id)
		}
		c.crash(n)
		n.log.Compact()
		c.start(n)
	}
	c.requireOwnerOfID(first, committed, second)
	c.failOver()
	c.requireOwnerOfID(first, committed, second)
}
