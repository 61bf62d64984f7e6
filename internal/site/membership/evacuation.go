package membership

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// A standby with one replica evacuates a node that has been dead for the delay: it refills that node's shards on the others, while their
// outage logs keep the cut moving. As in a removal, the old disk stays valid until the new rows are staged. The node stays a member.

// planEvacuation returns the state that starts an evacuation or, once the node has returned, gives it shards again. It returns nil otherwise.
func (r *rereplicator) planEvacuation(v View, delay, now time.Duration) *wire.SiteState {
	state := v.State
	if state.ReplicaCount != 1 {
		return nil
	}
	if r.obstacle = ""; delay == 0 || state.Mode.Role != wire.Role_ROLE_STANDBY {
		return nil
	}
	target, shardCounts := continueRemoval(state.MembershipTarget.CloneVT()), countReplicas(state.Shards)
	nodes := slices.DeleteFunc(r.listUsableNodes(shardCounts, delay, now), func(node kv.NodeID) bool { return slices.Contains(target.Leaving, uint32(node)) })
	lostNodes := placement.Subtract(r.listLoggedDeadNodes(state, delay, now), target.Lost)
	isSettled := state.MembershipTarget == nil && len(state.OutageLogs) == 0 && v.LeaderlessCount == 0 && !wire.IsRunning(state.SiteProcedure)
	hasEmptyNode := r.hasFillableNode(state, nodes, shardCounts)
	if len(nodes) == 0 || len(lostNodes) == 0 && (!isSettled || !hasEmptyNode) {
		return nil
	}
	// A shard that moves back replaces the retired base, which may have the last copy of a snapshot.
	if len(lostNodes) == 0 && slices.ContainsFunc(nodes, func(node kv.NodeID) bool { return shardCounts[node] == 0 && v.holdsSnapshot(node) }) {
		return nil
	}
	if len(lostNodes) > 0 && !state.Allows(version.V5) {
		r.obstacle = fmt.Sprintf("the shards of nodes %v are refilled elsewhere only after `plimsoll upgrade finalize` or `plimsoll node remove`", lostNodes)
		return nil
	}
	if len(v.ListShardsWithUnexportedCommits(lostNodes)) > 0 || v.findSpoolHolder(lostNodes, nil) != 0 {
		r.obstacle = fmt.Sprintf("nodes %v may hold lost commits that are not in the reconciliation log yet, which `plimsoll node remove` checks", lostNodes)
		return nil
	}
	target.Lost = append(target.Lost, lostNodes...)
	next := state.CloneSuccessor()
	setMembershipTarget(state, next, target, nodes, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REREPLICATE})
	if running := state.MembershipTarget; running != nil {
		target.Control, next.MembershipProcedure = running.Control, state.MembershipProcedure
	} else if len(target.Control.Nodes) < len(state.Control.Nodes) {
		target.Control = state.Control
	}
	if len(lostNodes) == 0 && placement.CountCopies(state.Shards, target.Shards) == 0 {
		return nil
	}
	if r.obstacle = fitNewTarget(next, nil, r.getCondition); r.obstacle != "" {
		return nil
	}
	return next
}

// listLoggedDeadNodes returns the nodes that have been dead for delay, and may have the replica of a shard with an outage log.
func (r *rereplicator) listLoggedDeadNodes(state *wire.SiteState, delay, now time.Duration) (nodes []uint32) {
	for _, log := range state.OutageLogs {
		for _, host := range state.Shards[log.Shard].ListPossibleHosts() {
			if node := r.nodes[kv.NodeID(host)]; node.isDead && now-node.changedAt >= delay && !slices.Contains(nodes, host) {
				nodes = append(nodes, host)
			}
		}
	}
	return nodes
}

// cancelEvacuation lets the nodes that are evacuated in state, and no longer in next, keep the shards that they still have.
func cancelEvacuation(state, next *wire.SiteState) {
	for _, node := range placement.Subtract(state.ListEvacuatedNodes(), next.ListEvacuatedNodes()) {
		for shard, group := range state.Shards {
			if slices.Contains(group.ListPossibleHosts(), node) && next.ReplicaCount == 1 {
				next.MembershipTarget.Shards[shard] = &wire.Placement{Nodes: []uint32{node}}
			}
		}
	}
}
