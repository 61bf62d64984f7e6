package control

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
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
	next.PastProcedures = past[max(len(past)-maxPastProcedureCount, 0):]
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
