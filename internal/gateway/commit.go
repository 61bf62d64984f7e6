package gateway

import (
	"cmp"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// outcomeHandler is an operation that waits for a transaction.
type outcomeHandler interface {
	handleOutcome(g *Gateway, call *Call, result outcome)
}

// deliverOutcomes resumes the calls whose transactions the coordinator has finished.
func (g *Gateway) deliverOutcomes() {
	g.coordinator.finished.drain(func(t *transaction) {
		t.waiters.drain(func(call *Call) { call.operation.(outcomeHandler).handleOutcome(g, call, t.outcome) })
	})
}

// commitOperation serves Commit.
type commitOperation struct {
	transaction transaction
	hasID       bool
	// isEarly means that Call.timestamp is not from a fresh epoch.
	isEarly bool
	// isBlind means that the commit has neither a condition nor a bound.
	isBlind bool
	// prepares is parallel to transaction.participants.
	prepares   []wire.Prepare
	voteShards []uint32
	// result.CommitTimestamp is set once the transaction has committed.
	result pb.CommitResponse
}

func (commit *commitOperation) start(g *Gateway, call *Call) {
	if commit.isEarly = commit.canPrepareEarly(g, call); !commit.isEarly {
		g.acquireTimestamp(call)
		return
	}
	call.timestamp = g.epochs.newest.Timestamp()
	commit.resume(g, call)
}

func (commit *commitOperation) resume(g *Gateway, call *Call) {
	if commit.result.CommitTimestamp != 0 {
		commit.acknowledge(g, call)
		return
	}
	t := &commit.transaction
	if !commit.hasID {
		t.id = g.newTxnID(call.timestamp.Epoch())
	}
	switch running := g.coordinator.findTransaction(t.transactionKey); {
	case t.id.Epoch() > call.timestamp.Epoch():
		g.finishCall(call, newError(pb.Error_SNAPSHOT_EXPIRED, "this timeline has not issued the epoch %d of transaction_id", t.id.Epoch()))
	case len(t.participants) == 0:
		commit.result.CommitTimestamp = uint64(call.timestamp)
		call.response.Commit = &commit.result
		g.finishCall(call, nil)
	case running != nil:
		running.addWaiter(call)
	case commit.hasID && g.isIDExpired(t.id):
		// The request may repeat one that committed, so only the participants can refuse it.
		t.defaultFailure = wire.Failure_FAILURE_EXPIRED
		t.addWaiter(call)
		g.coordinator.startResolution(t, g.getTimeline())
	default:
		commit.prepare(g, call)
	}
}

// isIDExpired reports whether id is too old for a first prepare. An ID expires with its
// timeline, whichever one the request names: later ones lack its abort records and its lost commit.
func (g *Gateway) isIDExpired(id kv.TxnID) bool {
	return id.Epoch() < g.epochs.expired || uint64(id.Epoch()) <= g.site.EpochFloor
}

// prepare sends the prepares if the commit is admitted. It first waits for every
// participant to have a leader and room in its window: a prepare that cannot be decided
// holds locks and the watermark, and a call that has sent none can fail with a definite error.
func (commit *commitOperation) prepare(g *Gateway, call *Call) {
	t := &commit.transaction
	if g.waitForRoutes(call, t) {
		return
	}
	if g.admission.isAwaitingFirstMeasurement() {
		g.lagWaiters.pushBack(&call.waitLink, call)
		return
	}
	if !call.ignoresLag {
		if err := g.admission.admitCommit(commit.prepares, g.router.routes); err != nil {
			g.finishCall(call, err)
			return
		}
	}
	for index := range commit.prepares {
		prepare := &commit.prepares[index]
		prepare.StartTimestamp = uint64(call.timestamp)
		prepare.Priority = cmp.Or(prepare.Priority, prepare.StartTimestamp)
		binding := getBinding(call.readPoint)
		if prepare.PendingFetch = binding.GetPendingFetch(); binding.GetShard() == prepare.Shard {
			prepare.LeaderToken = binding.GetLeaderToken()
		}
	}
	var lateFetch fetchNumber
	if commit.isEarly {
		lateFetch = g.epochs.requestFetch()
	}
	if t.addWaiter(call); len(commit.voteShards) > 0 {
		t.voteCall = call
	}
	g.coordinator.startCommit(t, commit.prepares, lateFetch)
}

func (commit *commitOperation) handleOutcome(g *Gateway, call *Call, result outcome) {
	if result.commitTimestamp == 0 {
		g.finishCall(call, result.err)
		return
	}
	commit.result.CommitTimestamp = uint64(result.commitTimestamp)
	commit.acknowledge(g, call)
}

func (commit *commitOperation) acknowledge(g *Gateway, call *Call) {
	if !call.ignoresLag && !g.admission.mayAcknowledge(kv.Timestamp(commit.result.CommitTimestamp)) {
		g.lagWaiters.pushBack(&call.waitLink, call)
		return
	}
	if len(commit.prepares) == 1 {
		g.stats.OneShardCommitCount.Add(1)
	} else if commit.isCounted() {
		g.stats.CrossShardCommitCount.Add(1)
	}
	g.recordLatency(call, &g.stats.CommitLatency, true)
	// A response with votes belongs to the sink, which may be encoding it.
	if !call.isAnswered {
		call.response.Commit = &commit.result
	}
	g.finishCall(call, nil)
}

// resolveOperation serves Resolve. It queries the current timeline, which has
// the outcomes of its ancestors up to each fork.
type resolveOperation struct {
	transaction     transaction
	commitTimestamp kv.Timestamp
}

func (resolve *resolveOperation) start(g *Gateway, call *Call) {
	if resolve.transaction.id.Epoch() > g.epochs.newest {
		// An abort record is kept until the GC threshold passes the ID's epoch, so the epoch is checked first (T4).
		g.awaitFreshEpoch(call)
		return
	}
	resolve.resume(g, call)
}

func (resolve *resolveOperation) resume(g *Gateway, call *Call) {
	t := &resolve.transaction
	switch running := g.coordinator.findTransaction(t.transactionKey); {
	case resolve.commitTimestamp != 0:
		resolve.acknowledge(g, call)
	case t.id.Epoch() > g.epochs.newest && g.mayHaveLostCommits(call.readPoint.Timeline):
		g.finishCall(call, newLostInFailoverError(call))
	case t.id.Epoch() > g.epochs.newest:
		g.finishCall(call, newError(pb.Error_INVALID_ARGUMENT, "the sequencer has not issued the epoch %d of transaction_id", t.id.Epoch()))
	case running == nil:
		t.addWaiter(call)
		g.coordinator.startResolution(t, g.getTimeline())
	default:
		running.addWaiter(call)
	}
}

func (resolve *resolveOperation) handleOutcome(g *Gateway, call *Call, result outcome) {
	switch {
	case result.commitTimestamp != 0:
		resolve.commitTimestamp = result.commitTimestamp
		resolve.acknowledge(g, call)
	case result.err.Code == pb.Error_OUTCOME_UNKNOWN:
		g.finishCall(call, result.err)
	case g.mayHaveLostCommits(call.readPoint.Timeline):
		g.finishCall(call, newLostInFailoverError(call))
	case result.isIDInUse:
		// "Not committed" would mislead a caller that has altered the request that it sent.
		g.finishCall(call, result.err)
	default:
		call.response.Resolve = &pb.ResolveResponse{}
		g.finishCall(call, nil)
	}
}

func (resolve *resolveOperation) acknowledge(g *Gateway, call *Call) {
	if !g.admission.mayAcknowledge(resolve.commitTimestamp) {
		g.lagWaiters.pushBack(&call.waitLink, call)
		return
	}
	call.response.Resolve = &pb.ResolveResponse{Committed: true, CommitTimestamp: uint64(resolve.commitTimestamp)}
	g.finishCall(call, nil)
}

func newLostInFailoverError(call *Call) *pb.Error {
	reason := "the transaction is not in this timeline, but may have committed before a forced failover; see the reconciliation log"
	if call.readPoint.Timeline == 0 {
		reason += " (set read_point.timeline to exclude earlier timelines)"
	}
	return newPermanentlyUnknownError(reason)
}
