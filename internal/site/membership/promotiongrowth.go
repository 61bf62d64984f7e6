package membership

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// growthPlan is the change that gives a site the old primary's replica count. A standby only reports its obstacle.
type growthPlan struct {
	// stateVersion is the version that next succeeds. next is nil if the site has too few nodes.
	stateVersion uint64
	next         *wire.SiteState
	nextCheck    time.Duration
	// obstacle says why the replicas do not fit. It is empty otherwise.
	obstacle string
}

// PlanGrowthAfterPromotion returns the state that starts the membership change for which a promoted primary waits, or nil.
func (p *Planner) PlanGrowthAfterPromotion(v View) *wire.SiteState {
	state, plan := v.State, &p.growthPlan
	count := failover.FindRequiredReplicaCount(state)
	if count <= state.ReplicaCount {
		*plan = growthPlan{}
		return nil
	}
	if plan.stateVersion != state.Version {
		*plan = planGrowth(state, count, v.Detector.GetLiveness().Dead)
	}
	if plan.next == nil || v.IsProposing || v.Detector.GetClock() < plan.nextCheck {
		return nil
	}
	plan.nextCheck = v.Detector.GetClock() + timing.RereplicationInterval
	next := plan.next.CloneVT()
	if plan.obstacle = fitNewTarget(next, nil, v.getNodeCondition); plan.obstacle == "" && state.Mode.Role == wire.Role_ROLE_PRIMARY {
		return next
	}
	return nil
}

func planGrowth(state *wire.SiteState, replicaCount uint32, deadNodes []uint32) growthPlan {
	remainingNodes := placement.Subtract(placement.ListMemberIDs(state.ListMembers(true)), state.MembershipTarget.GetLeaving())
	if len(remainingNodes) < int(replicaCount) {
		return growthPlan{stateVersion: state.Version, obstacle: fmt.Sprintf("it has only nodes %v", remainingNodes)}
	}
	next, procedure, err := startMembershipChange(state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: replicaCount}, deadNodes)
	if err != nil {
		return growthPlan{stateVersion: state.Version, obstacle: err.Error()}
	}
	if running := state.MembershipProcedure; wire.IsRunning(running) && running.Kind != pb.ProcedureKind_REREPLICATE {
		// The new target includes the operator's change, whose command goes on following it.
		procedure.Id, procedure.Kind, procedure.RequestId = running.Id, running.Kind, running.RequestId
	}
	return growthPlan{stateVersion: state.Version, next: next}
}

// skipUnavailableNodes returns the target toward which a growing group of a promoted primary steps next.
// While a working node lacks its replica, that omits the new nodes that could hold up the group, and with it all writes.
func (v View) skipUnavailableNodes(move groupMove) *wire.Placement {
	if !v.State.AwaitsRedundancy || len(placement.Subtract(move.voters, move.target.Nodes)) > 0 {
		return move.target
	}
	nodes := slices.DeleteFunc(slices.Clone(move.target.Nodes), func(node uint32) bool {
		id := kv.NodeID(node)
		switch {
		case slices.Contains(move.voters, node):
			return false
		case slices.Contains(move.current.Nodes, node):
			return v.Detector.IsDead(id) && v.Detector.HasFailed(id) || v.Detector.IsInRestartLoop(id)
		default:
			return !v.mayReceiveCopy(id) || v.Detector.IsInRestartLoop(id)
		}
	})
	if len(placement.Subtract(nodes, move.current.Nodes)) == 0 {
		return move.target
	}
	return &wire.Placement{Nodes: nodes}
}
