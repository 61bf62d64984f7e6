package membership

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// PlanControlGroupGrowth returns the state that gives the control group as many replicas as the site's replica count
// calls for, or nil. A new site starts with at most three, and earlier releases never added any.
func (v View) PlanControlGroupGrowth() *wire.SiteState {
	state, count := v.State, placement.CountControlReplicas(v.State.ReplicaCount)
	isTooSmall := count > max(len(state.Control.Nodes), placement.InitialControlReplicaCount)
	if !isTooSmall || v.IsProposing || state.MembershipTarget != nil || wire.IsRunning(state.SiteProcedure) {
		return nil
	}
	nodes := slices.DeleteFunc(state.ListLocalNodes(), func(node kv.NodeID) bool {
		return !v.mayReceiveCopy(node) && !slices.Contains(state.Control.Nodes, uint32(node))
	})
	if len(nodes) < count {
		return nil
	}
	next := state.CloneSuccessor()
	next.MembershipTarget = &wire.MembershipTarget{
		Shards: next.Shards, Control: placement.PlaceControlGroup(state.Control, nodes, placement.GetFailureDomains(state), count), EffectiveReplicaCount: state.ReplicaCount,
	}
	next.MembershipProcedure = &pb.Procedure{
		Id: next.Version, Kind: pb.ProcedureKind_REREPLICATE, State: pb.Procedure_RUNNING,
		Message: fmt.Sprintf("site %q grows its control group to nodes %v", state.Site, next.MembershipTarget.Control.Nodes),
	}
	return next
}
