package control

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxPastProcedureCount bounds SiteState.PastProcedures, which keeps a repeated request from running twice.
const maxPastProcedureCount = 16

// listProcedures returns the procedures that state remembers. An element may be nil.
func listProcedures(state *wire.SiteState) []*pb.Procedure {
	return append([]*pb.Procedure{state.SiteProcedure, state.MembershipProcedure}, state.PastProcedures...)
}

// findProcedureByID returns what state knows about started, whose Id is not zero and at most state.Version.
func findProcedureByID(state *wire.SiteState, started *pb.Procedure) *pb.Procedure {
	for _, procedure := range listProcedures(state) {
		if procedure.GetId() == started.Id && procedure.Kind == started.Kind {
			return procedure
		}
	}
	return withUnknownResult(started)
}

func withUnknownResult(procedure *pb.Procedure) *pb.Procedure {
	replaced := withMessage(procedure, "the result is unknown, because a later procedure has replaced this one; see `plimsoll status`")
	replaced.State, replaced.ResultUnknown = pb.Procedure_FAILED, true
	return replaced
}

func addPastProcedure(next *wire.SiteState, procedure *pb.Procedure) {
	past := append(next.PastProcedures, procedure.CloneVT())
	droppedCount := max(len(past)-maxPastProcedureCount, 0)
	if next.PastProcedures = past[droppedCount:]; next.Allows(version.V5) {
		next.ForgottenProcedureCount += uint64(droppedCount)
	}
}

// countPastProcedures returns pb.SiteStatus.ProcedureCount. A procedure that starts later
// gets at least that index among those that have ever been added to state.PastProcedures.
func countPastProcedures(state *wire.SiteState) *uint64 {
	if !state.Allows(version.V5) {
		return nil
	}
	return new(state.ForgottenProcedureCount + uint64(len(state.PastProcedures)))
}

// findProcedureOfRequest returns the procedure that request has started, or may have started. It returns nil for a new request.
func findProcedureOfRequest(state *wire.SiteState, request *pb.ProcedureRequest) *pb.Procedure {
	started := &pb.Procedure{Id: request.ProcedureId, Kind: request.Kind, RequestId: request.RequestId}
	if started.Id != 0 {
		return findProcedureByID(state, started)
	}
	for _, procedure := range listProcedures(state) {
		if procedure != nil && procedure.RequestId == request.RequestId {
			return procedure
		}
	}
	if known := request.KnownProcedureCount; known != nil && *known < state.ForgottenProcedureCount {
		return withUnknownResult(started)
	}
	return nil
}

// recordReplacedProcedures adds to next the procedures of current that it replaces.
func recordReplacedProcedures(current, next *wire.SiteState) {
	if replaced := current.SiteProcedure; replaced != nil && replaced.Id != next.SiteProcedure.GetId() {
		if wire.IsRunning(replaced) {
			// One transition can finish a procedure and begin the next.
			replaced = withUnknownResult(replaced)
		}
		addPastProcedure(next, replaced)
	}
	if replaced, later := current.MembershipProcedure, next.MembershipProcedure; replaced != nil && replaced.Id != later.GetId() {
		if wire.IsRunning(replaced) {
			replaced = withMessage(replaced, "a later procedure has replaced this one; see `plimsoll status`")
			if replaced.State = pb.Procedure_FAILED; later.GetKind() == pb.ProcedureKind_REREPLICATE {
				replaced.Message = "an automatic move has replaced this procedure: " + later.Message
			}
		}
		addPastProcedure(next, replaced)
	}
}
