package membership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// With fewer replicas, a group that has lost one has no majority that could add another.
const minRereplicatedCount = 3

// rereplicator decides when a site moves replicas by itself: off a node that has been dead for
// the delay, back onto it once it has returned, and apart when failure domains have changed.
// The dead node stays a member. A new control leader starts the delay again.
type rereplicator struct {
	nodes     map[kv.NodeID]observedNode
	nextCheck time.Duration
	// obstacle says why a move that is due cannot start. It is empty otherwise.
	obstacle string
	// obstructedProcedureID is the membership change that was running when obstacle was found, or zero.
	obstructedProcedureID uint64
}

type observedNode struct {
	nodeCondition
	// changedAt is when isDead took its value, and spaceChangedAt when isFull did.
	changedAt, spaceChangedAt time.Duration
}

func (r *rereplicator) recordConditions(conditions map[kv.NodeID]nodeCondition, now time.Duration) {
	nodes := map[kv.NodeID]observedNode{}
	for id, condition := range conditions {
		node, isKnown := r.nodes[id]
		if !isKnown || node.isDead != condition.isDead {
			node.changedAt = now
		}
		if !isKnown || node.isFull() != condition.isFull() {
			node.spaceChangedAt = now
		}
		nodes[id] = observedNode{condition, node.changedAt, node.spaceChangedAt}
	}
	r.nodes = nodes
}

// planChange returns the state that starts or redirects a move, or nil.
func (r *rereplicator) planChange(state *wire.SiteState, delay, now time.Duration) *wire.SiteState {
	r.obstacle = ""
	if delay == 0 || state.ReplicaCount == 1 || wire.IsRunning(state.SiteProcedure) && !state.AwaitsRedundancy {
		return nil
	}
	shards, control := state.Shards, []*wire.Placement{state.Control}
	if target := state.MembershipTarget; target != nil {
		shards, control[0] = target.Shards, target.Control
	}
	replicaCounts, domains := countReplicas(slices.Concat(shards, control)), placement.GetFailureDomains(state)
	nodes := r.listUsableNodes(replicaCounts, delay, now)
	// A group of two moves only apart, and only while both of its nodes work.
	isMovingApartOnly := state.ReplicaCount < minRereplicatedCount
	if isMovingApartOnly && (wire.IsRunning(state.MembershipProcedure) || r.hasDeadHost(replicaCounts)) {
		return nil
	}
	if wire.IsRunning(state.MembershipProcedure) && state.MembershipProcedure.Kind != pb.ProcedureKind_REREPLICATE {
		return r.redirectProcedure(state, replicaCounts, nodes)
	}
	if len(nodes) < int(state.ReplicaCount) {
		r.obstacle = describeNodeShortage(state, nodes)
		return nil
	}
	hasEmptyNode := !isMovingApartOnly && r.hasFillableNode(state, nodes, replicaCounts)
	if !hasEmptyNode && placement.IsSpread(shards, nodes, domains) && placement.IsSpread(control, nodes, domains) {
		return nil
	}
	next := state.CloneSuccessor()
	target := &wire.MembershipTarget{}
	setMembershipTarget(state, next, target, nodes, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REREPLICATE})
	hasCopies := func() bool {
		return placement.CountCopies(slices.Concat(shards, control), slices.Concat(target.Shards, []*wire.Placement{target.Control})) > 0
	}
	if !hasCopies() {
		return nil
	}
	if r.obstacle = fitNewTarget(next, nil, r.getCondition); r.obstacle != "" || !hasCopies() {
		return nil
	}
	return next
}

// hasFillableNode reports whether one of nodes has no replica, and space for one.
func (r *rereplicator) hasFillableNode(state *wire.SiteState, nodes []kv.NodeID, replicaCounts map[kv.NodeID]int) bool {
	return slices.ContainsFunc(nodes, func(node kv.NodeID) bool {
		return replicaCounts[node] == 0 && r.getCondition(node).getCopyLimit(measureCopyBytes(state.Shards, r.getCondition)) > 0
	})
}

// redirectProcedure returns the state in which an operator's membership change no longer waits for a node that has been dead for the
// delay, or nil. replicaCounts is that of its target. A removal whose nodes are needed in place of the dead one is given up.
func (r *rereplicator) redirectProcedure(state *wire.SiteState, replicaCounts map[kv.NodeID]int, usable []kv.NodeID) *wire.SiteState {
	dead := slices.DeleteFunc(slices.Sorted(maps.Keys(replicaCounts)), func(node kv.NodeID) bool { return slices.Contains(usable, node) })
	if len(dead) == 0 {
		return nil
	}
	next, previous := state.CloneSuccessor(), state.MembershipProcedure
	target := continueRemoval(next.MembershipTarget)
	remaining := slices.DeleteFunc(slices.Clone(usable), func(node kv.NodeID) bool { return slices.Contains(target.Leaving, uint32(node)) })
	switch {
	case len(remaining) >= int(state.ReplicaCount):
		setMembershipTarget(state, next, target, remaining, &pb.ProcedureRequest{Kind: previous.Kind, RequestId: previous.RequestId})
		next.MembershipProcedure.Id = previous.Id
	case len(usable) >= int(state.ReplicaCount):
		setMembershipTarget(state, next, &wire.MembershipTarget{}, usable, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REREPLICATE})
		next.MembershipProcedure.Message = fmt.Sprintf("nodes %v stay in the site, because nodes %v are dead; %s", target.Leaving, dead, next.MembershipProcedure.Message)
	default:
		r.obstacle = describeNodeShortage(state, usable)
		return nil
	}
	if r.obstacle = fitNewTarget(next, nil, r.getCondition); r.obstacle != "" {
		return nil
	}
	return next
}

func (r *rereplicator) hasDeadHost(replicaCounts map[kv.NodeID]int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(replicaCounts)), func(node kv.NodeID) bool { return r.nodes[node].isDead })
}

func describeNodeShortage(state *wire.SiteState, nodes []kv.NodeID) string {
	return fmt.Sprintf("%d nodes remain for %d replicas per shard", len(nodes), state.ReplicaCount)
}

// listUsableNodes keeps a node that has replicas until it has been dead for delay. A restart loop thus causes no copies.
func (r *rereplicator) listUsableNodes(replicaCounts map[kv.NodeID]int, delay, now time.Duration) []kv.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.nodes)), func(id kv.NodeID) bool {
		node := r.nodes[id]
		if replicaCounts[id] > 0 {
			return node.isDead && now-node.changedAt >= delay
		}
		return node.isDead || now-node.changedAt < min(delay, timing.MaxNodeReturnDelay)
	})
}

func (r *rereplicator) getCondition(node kv.NodeID) nodeCondition { return r.nodes[node].nodeCondition }

func countReplicas(groups []*wire.Placement) map[kv.NodeID]int {
	counts := map[kv.NodeID]int{}
	for _, group := range groups {
		for _, node := range group.Nodes {
			counts[kv.NodeID(node)]++
		}
	}
	return counts
}

func (v View) listNodeConditions() map[kv.NodeID]nodeCondition {
	conditions := map[kv.NodeID]nodeCondition{}
	for _, node := range v.LocalNodes {
		conditions[node] = v.getNodeCondition(node)
	}
	return conditions
}

// PlanRereplication returns the state that starts or redirects an automatic move, or nil.
func (p *Planner) PlanRereplication(v View) *wire.SiteState {
	r, now := &p.rereplicator, v.Detector.GetClock()
	if now < r.nextCheck || v.IsProposing {
		return nil
	}
	r.nextCheck = now + timing.RereplicationInterval
	r.recordConditions(v.listNodeConditions(), now)
	delay := v.Reports.GetRereplicationDelay()
	if next := r.planEvacuation(v, delay, now); next != nil {
		return next
	}
	// A group without a majority needs its dead nodes back, so they must keep their replicas.
	if v.LeaderlessCount > 0 {
		return nil
	}
	next := r.planChange(v.State, delay, now)
	if r.obstructedProcedureID = 0; v.State.MembershipTarget != nil {
		r.obstructedProcedureID = v.State.MembershipProcedure.Id
		if next == nil {
			next = r.redirectCopies(v.State, v.listMoves(), delay > 0 && v.State.ReplicaCount >= minRereplicatedCount, now)
		}
	}
	return next
}
