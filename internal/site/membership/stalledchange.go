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

// redirectCopies returns the state in which the running membership change copies nothing to a node that has been dead or full for
// timing.StalledChangeTimeout, or nil. That node keeps the replicas that it has. If isRereplicating, the delay applies to a dead one instead.
func (r *rereplicator) redirectCopies(state *wire.SiteState, moves []groupMove, isRereplicating bool, now time.Duration) *wire.SiteState {
	var dead, awaitedDead, awaitedFull []uint32
	for _, id := range placement.Subtract(placement.ListMemberIDs(state.ListMembers(true)), state.MembershipTarget.Leaving) {
		switch node := r.nodes[kv.NodeID(id)]; {
		case node.isDead && isRereplicating:
		case node.isDead:
			if dead = append(dead, id); now-node.changedAt >= timing.StalledChangeTimeout && needsCopyOn(moves, id) {
				awaitedDead = append(awaitedDead, id)
			}
		case node.isFull() && now-node.spaceChangedAt >= timing.StalledChangeTimeout && needsCopyOn(moves, id):
			awaitedFull = append(awaitedFull, id)
		}
	}
	if len(awaitedDead)+len(awaitedFull) == 0 {
		return nil
	}
	voters := make([][]uint32, len(moves))
	for index, move := range moves {
		voters[index] = move.voters
	}
	// Without its new node, an addition would report success and have done nothing.
	isNew := func(node uint32) bool { return !slices.Contains(slices.Concat(voters...), node) }
	next := state.CloneSuccessor()
	switch {
	case slices.ContainsFunc(awaitedDead, isNew):
		r.obstacle = describeUnavailableNodes(awaitedDead, "dead")
	case slices.ContainsFunc(awaitedFull, isNew) && state.MembershipProcedure.Kind == pb.ProcedureKind_ADD_NODES:
		r.obstacle = describeUnavailableNodes(awaitedFull, "below min_free_disk")
	default:
		r.obstacle = fitTarget(state, next.MembershipTarget, voters, dead, r.getCondition)
	}
	if r.obstacle != "" {
		return nil
	}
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
	moves := v.listMoves()
	isAwaited := func(node kv.NodeID) bool { return !v.mayReceiveCopy(node) && needsCopyOn(moves, uint32(node)) }
	if r := &p.rereplicator; r.obstacle != "" && r.obstructedProcedureID == procedure.Id && slices.ContainsFunc(v.LocalNodes, isAwaited) {
		procedure.AwaitsOperator = true
		procedure.Message += fmt.Sprintf("; %s: the change continues once you start, add or remove nodes", r.obstacle)
	} else if shards := v.listShardsWithoutMajority(moves); len(shards) > 0 {
		procedure.AwaitsOperator = true
		procedure.Message += fmt.Sprintf("; shards %v have no majority without nodes %v, which are dead: see `plimsoll status`", shards, v.Detector.GetLiveness().Dead)
	}
	return procedure
}

// listShardsWithoutMajority returns the shards that have to move, and cannot because their nodes have been dead for timing.StalledChangeTimeout.
func (v View) listShardsWithoutMajority(moves []groupMove) (shards []kv.ShardID) {
	// A standby's other changes re-form such shards.
	if v.State.Mode.Role.IsStandby() && v.State.MembershipProcedure.Kind != pb.ProcedureKind_SET_REPLICA_COUNT {
		return nil
	}
	mayTakePart := func(node kv.NodeID) bool {
		isReformed := v.State.Mode.Role.IsStandby() && slices.Contains(v.State.MembershipTarget.Lost, uint32(node))
		return isReformed || v.Detector.GetDowntime(node) < timing.StalledChangeTimeout
	}
	for _, move := range moves {
		// A leader removes no voter before most of the target is current, and a small group is not moved off a dead node.
		isTargetBlocked := v.State.ReplicaCount < minRereplicatedCount && len(placement.Subtract(move.target.Nodes, move.voters)) == 0 && !placement.IsMajority(move.target, mayTakePart)
		if !move.isDone() && (isTargetBlocked || !move.hasLeader && !placement.IsMajority(move.current, mayTakePart)) {
			shards = append(shards, move.group)
		}
	}
	return shards
}
