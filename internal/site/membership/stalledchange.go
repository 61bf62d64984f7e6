package membership

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// redirectCopies is for a site that does not move replicas off dead nodes. It returns the state in which the running membership change
// copies nothing to a node that has been dead for timing.StalledChangeTimeout, or nil. The dead node keeps the replicas that it has.
func (r *rereplicator) redirectCopies(state *wire.SiteState, moves []groupMove, now time.Duration) *wire.SiteState {
	var dead, awaited []uint32
	nodes := slices.DeleteFunc(state.ListLocalNodes(), func(node kv.NodeID) bool { return slices.Contains(state.MembershipTarget.Leaving, uint32(node)) })
	for _, id := range nodes {
		node := r.nodes[id]
		if !node.isDead {
			continue
		}
		dead = append(dead, uint32(id))
		if now-node.changedAt >= timing.StalledChangeTimeout && needsCopyOn(moves, uint32(id)) {
			awaited = append(awaited, uint32(id))
		}
	}
	if len(awaited) == 0 {
		return nil
	}
	voters := make([][]uint32, len(moves))
	for index, move := range moves {
		voters[index] = move.voters
	}
	target, domains, controlIndex := state.MembershipTarget, placement.GetFailureDomains(state), len(state.Shards)
	shards := placement.ReplaceUnavailable(target.Shards, voters, nodes, dead, domains)
	control := placement.ReplaceUnavailable([]*wire.Placement{target.Control}, voters[controlIndex:], nodes, dead, domains)
	// Without its new node, an addition would report success and have done nothing.
	isNew := func(node uint32) bool { return !slices.Contains(slices.Concat(voters...), node) }
	if shards == nil || control == nil || slices.ContainsFunc(awaited, isNew) {
		r.obstacle = fmt.Sprintf("nodes %v are dead, and no other node can take their new replicas", awaited)
		return nil
	}
	if r.obstacle = findDiskShortage(state.Shards, shards, r.getDiskUsage); r.obstacle != "" {
		return nil
	}
	next := state.CloneSuccessor()
	next.MembershipTarget.Shards, next.MembershipTarget.Control = shards, control[0]
	return next
}

func needsCopyOn(moves []groupMove, node uint32) bool {
	return slices.ContainsFunc(moves, func(move groupMove) bool {
		return slices.Contains(move.target.Nodes, node) && !slices.Contains(move.voters, node)
	})
}

// DescribeProcedure returns the running membership change with its current step.
func (p *Planner) DescribeProcedure(v View) *pb.Procedure {
	procedure := v.State.MembershipProcedure.CloneVT()
	procedure.Message = v.describeMembershipStep()
	isAwaited := func(node uint32) bool { return needsCopyOn(v.listMoves(), node) }
	if r := &p.rereplicator; r.obstacle != "" && r.obstructedProcedureID == procedure.Id && slices.ContainsFunc(v.Detector.GetLiveness().Dead, isAwaited) {
		procedure.AwaitsOperator = true
		procedure.Message += fmt.Sprintf("; %s: the change continues once you start, add or remove nodes", r.obstacle)
	}
	return procedure
}
