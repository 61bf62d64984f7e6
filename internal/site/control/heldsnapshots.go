package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A move does not copy pinned snapshots, and gateways ask only members for them.
// A running node therefore stays a member while it has a snapshot that no remaining node has.

// listHeldSnapshots returns this node's snapshots, or nil unless nodes are leaving.
func (n *nodeView) listHeldSnapshots() []*wire.HeldSnapshot {
	if len(n.state.MembershipTarget.GetLeaving()) == 0 || n.config.ListHeldSnapshots == nil {
		return nil
	}
	return n.config.ListHeldSnapshots()
}

// getHeldSnapshots returns the snapshots of a member, which has none while it is dead.
// isKnown is false for a live one that has not heard of the running membership change.
func (n *nodeView) getHeldSnapshots(node kv.NodeID) (snapshots []*wire.HeldSnapshot, isKnown bool) {
	switch p := n.detector.findPeer(node); {
	case node == n.config.Self:
		return n.listHeldSnapshots(), true
	case !n.hasAnswered(node):
		return nil, true
	default:
		return p.last.HeldSnapshots, p.last.StateVersion >= n.state.MembershipProcedure.GetId()
	}
}

// findLastSnapshotHolder returns a leaving node whose removal may end a pinned snapshot, or zero.
func (n *nodeView) findLastSnapshotHolder() kv.NodeID {
	type shardSnapshot struct {
		shard     uint32
		timestamp uint64
	}
	leavingNodes, remaining := toNodeIDs(n.state.MembershipTarget.GetLeaving()), map[shardSnapshot]bool{}
	for _, node := range n.localNodes {
		if slices.Contains(leavingNodes, node) {
			continue
		}
		snapshots, _ := n.getHeldSnapshots(node)
		for _, snapshot := range snapshots {
			for _, shard := range snapshot.Shards {
				remaining[shardSnapshot{shard, snapshot.Timestamp}] = true
			}
		}
	}
	hasLastCopy := func(snapshot *wire.HeldSnapshot) bool {
		return slices.ContainsFunc(snapshot.Shards, func(shard uint32) bool { return !remaining[shardSnapshot{shard, snapshot.Timestamp}] })
	}
	for _, node := range leavingNodes {
		if snapshots, isKnown := n.getHeldSnapshots(node); !isKnown || slices.ContainsFunc(snapshots, hasLastCopy) {
			return node
		}
	}
	return 0
}
