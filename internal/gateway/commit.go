package gateway

import (
	"cmp"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// outcomeHandler is an operation that waits for a transaction.
type outcomeHandler interface {
	handleOutcome(s *services, call *Call, result outcome)
}

// deliverOutcomes resumes the calls whose transactions the coordinator has finished.
func (g *Gateway) deliverOutcomes() {
	g.coordinator.finished.drain(func(t *transaction) {
		t.refundAbortRecords()
		t.waiters.drain(func(call *Call) {
			g.recordOutcome(call, t)
			call.operation.(outcomeHandler).handleOutcome(g.services, call, t.outcome)
		})
	})
}

// commitOperation serves Commit.
type commitOperation struct {
	transaction transaction
	hasID       bool
	// isEarly means that Call.timestamp is not from a fresh epoch.
	isEarly bool
	// isExpired means that the call only resolves the transaction, and sends no prepare.
	isExpired bool
	// readOnlyShards are those on which the request depends on keys that its caller cannot write.
	readOnlyShards planning.ShardSet
	// prepares is parallel to transaction.participants.
	prepares   []wire.Prepare
	voteShards []uint32
	// expansion is nil unless the prepares depend on stored rows.
	expansion *expansionReader
	// firstFailure is the earliest in request order that the failure check has found so far.
	firstFailure *valueFailure
	// result.CommitTimestamp is set once the transaction has committed.
	result pb.CommitResponse
}

func (commit *commitOperation) start(s *services, call *Call) {
	if commit.expansion != nil {
		commit.expansion.start(s, call)
		return
	}
	if commit.isEarly = commit.canPrepareEarly(s, call); !commit.isEarly {
		s.timestamps.acquireTimestamp(call)
		return
	}
	call.timestamp = s.epochs.newest.Timestamp()
	commit.resume(s, call)
}

func (commit *commitOperation) resume(s *services, call *Call) {
	if commit.result.CommitTimestamp != 0 {
		commit.acknowledge(s, call)
		return
	}
	t := &commit.transaction
	if !commit.hasID {
		t.id = s.newTxnID(call.timestamp.Epoch())
		commit.result.TransactionId = t.id.Append(nil)
	}
	switch running := s.coordinator.findTransaction(t.transactionKey); {
	case t.id.Epoch() > call.timestamp.Epoch():
		s.calls.finishCall(call, newError(pb.Error_SNAPSHOT_EXPIRED, "this timeline has not issued the epoch %d of transaction_id", t.id.Epoch()))
	case len(t.participants) == 0:
		commit.result.CommitTimestamp = uint64(call.timestamp)
		call.response.Commit = &commit.result
		s.calls.finishCall(call, nil)
	case running != nil:
		running.addWaiter(call)
	case commit.hasID && s.epochs.isIDExpired(t.id):
		// The request may repeat one that committed, so only the participants can refuse it.
		commit.isExpired, t.defaultFailure = true, wire.Failure_FAILURE_EXPIRED
		s.startChargedResolution(call, call, t)
	case commit.isExpanding():
		commit.expansion.readFirstPages(s, call, t)
	default:
		commit.expansion.assertStartTimestamp(call.timestamp)
		commit.prepare(s, call)
	}
}

func (commit *commitOperation) isExpanding() bool {
	return commit.expansion != nil && !commit.expansion.isComplete
}

func (commit *commitOperation) handleResult(s *services, request *shardRequest, result *wire.ReadResult) {
	// A call that has joined a running transaction checks its failure too, although it never completes its own expansion.
	if commit.firstFailure != nil {
		commit.handleVerdict(s, request, result)
	} else {
		commit.expansion.handlePage(s, request, result, commit.prepares)
	}
}

// prepare sends the prepares if the commit is admitted. It first waits for every
// participant to have a leader and room in its window: a prepare that cannot be decided
// holds locks and the watermark, and a call that has sent none can fail with a definite error.
func (commit *commitOperation) prepare(s *services, call *Call) {
	t := &commit.transaction
	if err := s.checkWritable(t.id, commit.prepares); err != nil {
		s.calls.finishCall(call, err)
		return
	}
	if s.waitForRoutes(call, t) {
		return
	}
	if s.admission.isAwaitingFirstMeasurement() {
		s.lagWaiters.pushBack(&call.waitLink, call)
		return
	}
	if !call.ignoresLag {
		err := s.admission.checkArchiveSpace(t.id, commit.prepares)
		if err == nil {
			err = s.abortRecords.chargeCommit(call, t, s.env.Now())
		}
		if err == nil {
			err = s.admission.admitCommit(call.caller, commit.prepares, s.router.routes)
		}
		if err != nil {
			s.calls.finishCall(call, err)
			return
		}
	}
	hasNoWrites := !hasWrites(commit.prepares)
	for index := range commit.prepares {
		prepare := &commit.prepares[index]
		prepare.StartTimestamp, prepare.HasNoWrites = uint64(call.timestamp), hasNoWrites
		prepare.Priority = cmp.Or(prepare.Priority, prepare.StartTimestamp)
		binding := getBinding(call.readPoint)
		if prepare.PendingFetch = binding.GetPendingFetch(); binding.GetShard() == prepare.Shard {
			prepare.LeaderToken = binding.GetLeaderToken()
		}
	}
	commit.limitPriority(s, call.caller)
	var lateFetch fetchNumber
	if commit.isEarly {
		lateFetch = s.epochs.requestFetch()
	}
	if t.addWaiter(call); len(commit.voteShards) > 0 {
		t.voteCall = call
	}
	s.coordinator.startCommit(t, commit.prepares, lateFetch)
}

func (commit *commitOperation) handleOutcome(s *services, call *Call, result outcome) {
	switch {
	case result.commitTimestamp != 0:
		commit.result.CommitTimestamp = uint64(result.commitTimestamp)
		if result.isFromQuery && call.fetch == 0 {
			// A fenced shard answers queries, so the commit may be an earlier call's. See refuseCallsAfterFence.
			s.timestamps.awaitFreshEpoch(call)
			return
		}
		commit.acknowledge(s, call)
	case result.uncheckedFailure != nil && !call.isAnswered:
		commit.startFailureCheck(s, call, result.uncheckedFailure)
	default:
		commit.reportError(s, call, result.err)
	}
}

func (commit *commitOperation) reportError(s *services, call *Call, err *pb.Error) {
	id := commit.transaction.id
	if err.Aborted && (s.precedesRestore(id) || !s.isIDOfCurrentTimeline(id) && s.mayHaveLostCommits(call.readPoint.GetTimeline())) {
		// Another call may commit the request on a replaced primary. The calls that fail together share their error.
		err = err.CloneVT()
		err.Aborted = false
	}
	if err.Permanent && commit.isExpired {
		err = err.CloneVT()
		err.NotPrepared = true
	}
	s.finishWithOutcomeError(call, err)
}

func (commit *commitOperation) acknowledge(s *services, call *Call) {
	if !call.ignoresLag && !s.admission.mayAcknowledge(kv.Timestamp(commit.result.CommitTimestamp)) {
		s.lagWaiters.pushBack(&call.waitLink, call)
		return
	}
	if len(commit.prepares) == 1 {
		s.stats.OneShardCommitCount.Add(1)
	} else if commit.isCounted() {
		s.stats.CrossShardCommitCount.Add(1)
	}
	s.calls.recordLatency(call, &s.stats.CommitLatency, true)
	// A response with votes belongs to the sink, which may be encoding it.
	if !call.isAnswered {
		call.response.Commit = &commit.result
	}
	s.calls.finishCall(call, nil)
}

// resolveOperation serves Resolve. It queries the current timeline, which has
// the outcomes of its ancestors up to each fork.
type resolveOperation struct {
	transaction     transaction
	commitTimestamp kv.Timestamp
	// origin is the client's call: the Resolve itself, or a repeatable commit that has failed.
	origin *Call
	// request is nil unless origin is the Resolve.
	request *pb.CommitRequest
}

func (resolve *resolveOperation) start(s *services, call *Call) {
	if resolve.transaction.id.Epoch() > s.epochs.newest {
		// An abort record is kept until the GC threshold passes the ID's epoch, so the epoch is checked first (T4).
		s.timestamps.awaitFreshEpoch(call)
		return
	}
	resolve.resume(s, call)
}

func (resolve *resolveOperation) resume(s *services, call *Call) {
	t := &resolve.transaction
	switch running := s.coordinator.findTransaction(t.transactionKey); {
	case resolve.commitTimestamp != 0:
		resolve.acknowledge(s, call)
	case t.id.Epoch() > s.epochs.newest && s.mayHaveLostCommits(call.readPoint.Timeline):
		s.finishWithFinalError(call, newLostInFailoverError(call))
	case t.id.Epoch() > s.epochs.newest:
		s.calls.finishCall(call, newError(pb.Error_INVALID_ARGUMENT, "the sequencer has not issued the epoch %d of transaction_id", t.id.Epoch()))
	case running == nil:
		s.startChargedResolution(call, resolve.origin, t)
	default:
		running.addWaiter(call)
	}
}

func (resolve *resolveOperation) handleOutcome(s *services, call *Call, result outcome) {
	switch {
	case result.commitTimestamp != 0:
		resolve.commitTimestamp = result.commitTimestamp
		resolve.acknowledge(s, call)
	case result.err.Code == pb.Error_OUTCOME_UNKNOWN:
		s.finishWithOutcomeError(call, result.err)
	case s.mayHaveLostCommits(call.readPoint.Timeline):
		s.finishWithFinalError(call, newLostInFailoverError(call))
	case s.precedesRestore(resolve.transaction.id):
		s.finishWithFinalError(call, newPermanentlyUnknownError("the transaction is not on the restored disks, but may have committed before their restore; see the reconciliation log"))
	case s.lease.getExpiry() == 0:
		// The site's disks are reverted and it starts alone. It lacks the commit, and starts a continuation only before it serves.
		s.calls.finishCall(call, newError(pb.Error_UNAVAILABLE, "node %d has no record of a commit, but has had no lease "+
			"since it started, so the other site may have one", s.node))
	case result.isIDInUse:
		// "Not committed" would mislead a caller that has altered the request that it sent.
		s.calls.finishCall(call, result.err)
	default:
		call.response.Resolve = &pb.ResolveResponse{}
		s.calls.finishCall(call, nil)
	}
}

func (resolve *resolveOperation) acknowledge(s *services, call *Call) {
	// Fenced shards answer queries too, so only a recent fetch shows that a commit which the standby lacks is not lost.
	needsFetch := call.arrivalTime >= s.lease.getFetchExpiry() && !s.admission.isIrrevocable(resolve.commitTimestamp)
	if needsFetch && !s.epochs.isSequencerFenced {
		s.epochs.requestFetch()
	}
	if needsFetch || !s.admission.mayAcknowledge(resolve.commitTimestamp) {
		s.lagWaiters.pushBack(&call.waitLink, call)
		return
	}
	call.response.Resolve = &pb.ResolveResponse{Committed: true, CommitTimestamp: uint64(resolve.commitTimestamp)}
	s.calls.finishCall(call, nil)
}

func newLostInFailoverError(call *Call) *pb.Error {
	reason := "the transaction is not in this timeline, but may have committed before a forced failover or a restore; see the reconciliation log"
	if call.readPoint.Timeline == 0 {
		reason += " (set read_point.timeline to exclude earlier timelines)"
	}
	return newPermanentlyUnknownError(reason)
}
