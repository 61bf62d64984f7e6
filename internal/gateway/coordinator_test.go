package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const testLateFetch = 5

// startEarlyCommit returns a coordinator whose only transaction has prepared shard 1, and holds back shard 0.
func startEarlyCommit() (*actortest.Env, *coordinator, *transaction) {
	env := actortest.NewEnv(1)
	c := newCoordinator(env, &router{env: env, routes: []route{{leader: 2}, {leader: 2}}}, &Stats{})
	c.site = &wire.SiteState{Mode: &wire.Mode{Timeline: testTimeline}, Shards: []*wire.Placement{{Nodes: []uint32{2}}, {Nodes: []uint32{2}}}}
	started := &transaction{}
	started.setParticipants([]kv.ShardID{0, 1})
	started.participants[0].isLate = true
	c.startCommit(started, []wire.Prepare{{Shard: 0}, {Shard: 1}}, testLateFetch)
	return env, c, started
}

func TestCoordinatorPhases(t *testing.T) {
	env, c, started := startEarlyCommit()
	requireStep := func(phase transactionPhase, sentCount int) {
		t.Helper()
		requireEqual(t, "phase", started.phase, phase)
		requireEqual(t, "count of sent messages", len(actortest.Take[wire.Message](env)), sentCount)
	}
	c.sendLatePrepares(testLateFetch-1, 7)
	requireStep(phaseAwaitingEpoch, 1)
	c.sendLatePrepares(testLateFetch, 8)
	requireStep(phasePreparing, 1)
	c.receiveVote(2, newVote(started.transactionKey, 0, prepared, 12))
	env.Clock += timing.PrepareTimeout
	c.expireTransactions()
	requireStep(phaseQuerying, 1)
	c.receiveVote(2, newVote(started.transactionKey, 1, prepared, 9))
	requireStep(phaseFinished, 2)
	requireEqual(t, "outcome", c.finished.popFront().outcome, outcome{commitTimestamp: 12, isFromQuery: true})
}

func TestAbandonedTransactionSendsNothingAndLeavesWindows(t *testing.T) {
	env, c, started := startEarlyCommit()
	c.abandonTransactions("the timeline has changed")
	c.sendLatePrepares(testLateFetch, 8)
	requireEqual(t, "count of sent messages", len(env.Sent), 1)
	requireEqual(t, "error code", started.outcome.err.Code, pb.Error_OUTCOME_UNKNOWN)
	requireEqual(t, "pending prepares", c.router.routes[0].window.pendingCount+c.router.routes[1].window.pendingCount, 0)
}

// Node 3 leads a rolled-back majority that shard 0 has left, and lacks the vote that node 2 has for the same prepare.
func TestVoteOfSecondMajorityDecidesNothing(t *testing.T) {
	for _, state := range []wire.TxnState{wire.TxnState_TXN_STATE_ABORTED, wire.TxnState_TXN_STATE_COMMITTED, prepared} {
		_, c, started := startEarlyCommit()
		c.sendLatePrepares(testLateFetch, 8)
		c.receiveVote(2, newVote(started.transactionKey, 1, prepared, 9))
		c.receiveVote(3, newVote(started.transactionKey, 0, state, 20))
		requireEqual(t, "phase", started.phase, phasePreparing)
		c.receiveVote(2, newVote(started.transactionKey, 0, prepared, 12))
		requireEqual(t, "outcome", c.finished.popFront().outcome, outcome{commitTimestamp: 12})
	}
}
