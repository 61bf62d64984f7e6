package membership

import (
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// A move does not copy pinned snapshots, and gateways ask only members for them.
// A leaving node therefore stays a member while it has the last copy of a part of a readable snapshot,
// unless the operator has given up its disk.

// getHeldSnapshots returns the snapshots that a member last reported. A lost one has none.
// isKnown is false for one that has not reported since it heard of the running membership change.
func (v View) getHeldSnapshots(node kv.NodeID) (snapshots []*wire.HeldSnapshot, isKnown bool) {
	switch last := v.Detector.GetHeartbeat(node); {
	case node == v.Self:
		return v.Reports.ListOwnSnapshots(), true
	case !v.Detector.HasAnswered(node) && slices.Contains(v.State.MembershipTarget.GetLost(), uint32(node)):
		return nil, true
	case last == nil:
		return nil, false
	default:
		return last.HeldSnapshots, last.StateVersion >= v.State.MembershipProcedure.GetId()
	}
}

// holdsSnapshot reports whether node has last reported a pinned snapshot of any shard.
func (v View) holdsSnapshot(node kv.NodeID) bool {
	snapshots, _ := v.getHeldSnapshots(node)
	return slices.ContainsFunc(snapshots, func(snapshot *wire.HeldSnapshot) bool { return len(snapshot.Shards)+len(snapshot.PendingShards) > 0 })
}

// snapshotCopies is what the members have reported about one pinned timestamp.
type snapshotCopies struct {
	// possibleHolders has, by shard, the members that have its state or may yet have it.
	possibleHolders map[uint32][]kv.NodeID
	// isRetained has the shards whose state is on a live node that stays in the site.
	isRetained map[uint32]bool
}

// collectSnapshotCopies returns the copies by timestamp, and the members whose snapshots are unknown.
func (v View) collectSnapshotCopies() (byTimestamp map[uint64]snapshotCopies, unreportedNodes []kv.NodeID) {
	byTimestamp = map[uint64]snapshotCopies{}
	for _, node := range v.LocalNodes {
		snapshots, isKnown := v.getHeldSnapshots(node)
		if !isKnown {
			unreportedNodes = append(unreportedNodes, node)
		}
		isRemaining := v.Detector.HasAnswered(node) && !slices.Contains(v.State.MembershipTarget.GetLeaving(), uint32(node))
		for _, snapshot := range snapshots {
			copies, isFound := byTimestamp[snapshot.Timestamp]
			if !isFound {
				copies = snapshotCopies{map[uint32][]kv.NodeID{}, map[uint32]bool{}}
				byTimestamp[snapshot.Timestamp] = copies
			}
			for _, shard := range slices.Concat(snapshot.Shards, snapshot.PendingShards) {
				copies.possibleHolders[shard] = append(copies.possibleHolders[shard], node)
			}
			for _, shard := range snapshot.Shards {
				copies.isRetained[shard] = copies.isRetained[shard] || isRemaining
			}
		}
	}
	return byTimestamp, unreportedNodes
}

// dependsOn reports whether the snapshot may be readable on all shardCount shards, but not without node.
// Each of unreportedNodes may have any shard.
func (c snapshotCopies) dependsOn(node kv.NodeID, shardCount int, unreportedNodes []kv.NodeID) bool {
	hasLastCopy := false
	for shard := range uint32(shardCount) {
		holders := slices.Concat(c.possibleHolders[shard], unreportedNodes)
		if len(holders) == 0 {
			return false
		}
		hasLastCopy = hasLastCopy || !c.isRetained[shard] && slices.Contains(holders, node)
	}
	return hasLastCopy
}

// findLastSnapshotHolder returns a leaving node whose removal may end a readable snapshot, or zero.
func (v View) findLastSnapshotHolder() kv.NodeID {
	byTimestamp, unreportedNodes := v.collectSnapshotCopies()
	for _, node := range placement.ToNodeIDs(v.State.MembershipTarget.GetLeaving()) {
		// A live node reports soon, and may be the only one that has a pin.
		if v.Detector.HasAnswered(node) && slices.Contains(unreportedNodes, node) {
			return node
		}
		for _, copies := range byTimestamp {
			if copies.dependsOn(node, len(v.State.Shards), unreportedNodes) {
				return node
			}
		}
	}
	return 0
}

// describeSnapshotWait returns the end of a removal's message while findLastSnapshotHolder returns node.
func (v View) describeSnapshotWait(node kv.NodeID) string {
	switch _, isKnown := v.getHeldSnapshots(node); {
	case !v.Detector.HasAnswered(node):
		return fmt.Sprintf("; waiting for node %d, which does not answer and may have the last copy of a pinned snapshot: "+
			"start it, or repeat `plimsoll node remove %[1]d` to give up its disk", node)
	case !isKnown:
		return fmt.Sprintf("; waiting for node %d to report its pinned snapshots", node)
	default:
		return fmt.Sprintf("; waiting for the end of pinned snapshots that only node %d holds: see `plimsoll snapshot list`", node)
	}
}
