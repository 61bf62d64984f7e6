package control

import (
	"fmt"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// maybeGrowControlGroup gives the control group as many replicas as the site's replica count
// calls for. A new site starts with at most three, and earlier releases never added any.
func (l *leader) maybeGrowControlGroup() {
	state, count := l.state, placement.CountControlReplicas(l.state.ReplicaCount)
	isTooSmall := count > max(len(state.Control.Nodes), placement.InitialControlReplicaCount)
	if !isTooSmall || l.isProposingState || state.MembershipTarget != nil || isRunning(state.SiteProcedure) {
		return
	}
	nodes := slices.DeleteFunc(state.ListLocalNodes(), func(node kv.NodeID) bool {
		return !l.hasAnswered(node) && !slices.Contains(state.Control.Nodes, uint32(node))
	})
	if len(nodes) < count {
		return
	}
	next := state.CloneSuccessor()
	next.MembershipTarget = &wire.MembershipTarget{
		Shards: next.Shards, Control: placement.PlaceControlGroup(state.Control, nodes, getFailureDomains(state), count), EffectiveReplicaCount: state.ReplicaCount,
	}
	next.MembershipProcedure = &pb.Procedure{
		Id: next.Version, Kind: pb.ProcedureKind_REREPLICATE, State: pb.Procedure_RUNNING,
		Message: fmt.Sprintf("site %q grows its control group to nodes %v", state.Site, next.MembershipTarget.Control.Nodes),
	}
	l.proposeState(next)
}
