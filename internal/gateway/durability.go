package gateway

import (
	"bytes"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/catalog"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/planning"
)

// A response that reveals a durable commit at T is sent only once the standby has confirmed T, or the sequencer has
// waived the wait in an epoch at or above that of T (D1). The lag limit returns only after the standby has confirmed every
// such epoch (D2), so the rule needs no clock and no current wire.SiteState. The transaction is decided before the
// wait, and holds no lock. See journal/durability.md.

// standbyWait is what a call needs of the standby. The zero value needs nothing.
type standbyWait struct {
	// isRequired is set by the request of a commit or a resolution, or by a policy of its keys.
	isRequired bool
	// isDeferred leaves the wait of a read to the caller.
	isDeferred bool
	// timestamp is the highest that the response depends on.
	timestamp kv.Timestamp
	// failure is the error of the response that waits, or nil.
	failure *pb.Error
}

// planStandbyWait reads the fields of request that concern the standby. The call must be valid.
func (call *Call) planStandbyWait(request *pb.Request, isInternal bool) *pb.Error {
	call.standby.isDeferred = isInternal || request.Get.GetDefersStandbyWait() || request.Scan.GetDefersStandbyWait()
	commit := request.Commit
	if request.Resolve != nil {
		commit = request.Resolve.Request
		call.operation.(*resolveOperation).request = commit
	}
	switch durability := commit.GetDurability(); durability {
	case pb.Durability_DURABILITY_UNSPECIFIED:
	case pb.Durability_DURABILITY_STANDBY:
		call.standby.isRequired = true
	default:
		return newError(pb.Error_INVALID_ARGUMENT, "durability is %v, expected DURABILITY_STANDBY or none", durability)
	}
	return nil
}

// checkDurability refuses a commit whose wait the sequencer of an earlier release could not waive.
func (v *siteView) checkDurability(call *Call) *pb.Error {
	if _, isCommit := call.operation.(*commitOperation); isCommit && call.standby.isRequired && v.site != nil && !v.site.Allows(version.V6) {
		return newError(pb.Error_INVALID_ARGUMENT, "DURABILITY_STANDBY needs deployment version 6; see `plimsoll upgrade --help`")
	}
	return nil
}

// recordDurablePrefixes keeps the prefixes of all votes, because their leaders may have applied different catalogs.
func (t *transaction) recordDurablePrefixes(vote *wire.Vote) {
	isEqual := func(known catalog.PrefixSet) bool { return slices.EqualFunc(known, vote.DurablePrefixes, bytes.Equal) }
	if len(vote.DurablePrefixes) > 0 && !slices.ContainsFunc(t.durablePrefixes, isEqual) {
		t.durablePrefixes = append(t.durablePrefixes, vote.DurablePrefixes)
	}
}

// isDurable reports whether call, which waits for t, needs DURABILITY_STANDBY according to the votes so far.
func (s *services) isDurable(call *Call, t *transaction) bool {
	if call.standby.isRequired || len(t.durablePrefixes) == 0 {
		return call.standby.isRequired
	}
	prepares, isKnown := s.findPrepares(call)
	for _, prefixes := range t.durablePrefixes {
		for index := range prepares {
			if prefixes.OverlapsPrepare(&prepares[index]) {
				return true
			}
		}
	}
	return !isKnown
}

// findPrepares returns the parts of the commit that call runs or resolves, or false if its request is invalid.
func (s *services) findPrepares(call *Call) ([]wire.Prepare, bool) {
	if resolve, isResolve := call.operation.(*resolveOperation); isResolve && resolve.request != nil {
		plan, err := planning.Planner{ShardCount: len(s.router.routes), IsInternal: true}.PlanCommit(resolve.request)
		if err != nil {
			return nil, false
		}
		return plan.Prepares, true
	} else if isResolve {
		call = resolve.origin
	}
	return call.operation.(*commitOperation).prepares, true
}

// recordOutcome precedes the delivery of the outcome of t to call.
func (s *services) recordOutcome(call *Call, t *transaction) {
	if call.standby.isRequired = s.isDurable(call, t); call.standby.isRequired {
		// A failed condition is a read at the timestamp of its no vote (C9).
		call.standby.timestamp = max(call.standby.timestamp, t.outcome.commitTimestamp, t.refusalTimestamp)
	}
}

// waitForStandby returns true if call has to wait before it may finish with err. Otherwise it completes a successful response.
func (s *services) waitForStandby(call *Call, err *pb.Error) bool {
	wait, response := &call.standby, &call.response
	// These errors can show a repeated request the row of its first attempt.
	revealsRow := err.GetCode() == pb.Error_CONDITION_FAILED || err.GetImmutable()
	if call.ignoresLag || call.isAnswered || err != nil && !revealsRow || response.Resolve != nil && !response.Resolve.Committed {
		return false
	}
	wait.timestamp, wait.failure = max(wait.timestamp, kv.Timestamp(response.Commit.GetCommitTimestamp())), err
	durability := pb.Durability_DURABILITY_STANDBY
	switch {
	case s.site.GetLimitPolicy() != wire.LimitWithoutStandby && s.admission.isIrrevocable(wait.timestamp):
	case wait.timestamp.Epoch() <= s.epochs.waived:
		durability = pb.Durability_DURABILITY_PRIMARY
	case wait.isDeferred && response.Get != nil:
		response.Get.HasUnconfirmedRows = true
	case wait.isDeferred && response.Scan != nil:
		response.Scan.HasUnconfirmedRows = true
	default:
		if s.site.WaivesStandbyWait() {
			s.epochs.requestFetch()
		}
		s.standbyWaiters.pushBack(&call.waitLink, call)
		return true
	}
	if response.Commit != nil && wait.isRequired {
		response.Commit.Durability = durability
	} else if response.Resolve != nil {
		response.Resolve.Durability = durability
	}
	return false
}

// resumeStandbyWaiters follows a rise of the confirmed cut or of the waived epoch, and each new wire.SiteState.
func (s *services) resumeStandbyWaiters() {
	s.standbyWaiters.drain(func(call *Call) { s.calls.finishCall(call, call.standby.failure) })
}

// isPresent reports whether the call may have to wait.
func (wait *standbyWait) isPresent() bool { return wait.isRequired || wait.timestamp != 0 }
