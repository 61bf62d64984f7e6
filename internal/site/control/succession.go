package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// No promotion can do without the host of a shard's only replica, the needed node. If that has followed a
// standby's new instance on its own disk, the predecessor can use no vote, and the primary admits the new instance alone.

// beginSuccession returns the proof for the instance that replaces the current one. It is nil if that one is not the
// record's standby, may have begun to do without its needed nodes, or has left none with its own disk.
//
// It never waits for a heartbeat, because the marks of replaced and restored disks end under a working control leader.
func (n *nodeView) beginSuccession() *wire.Succession {
	state := n.state
	isIdle := state.Mode.Role == wire.Role_ROLE_STANDBY && !wire.IsRunning(state.SiteProcedure)
	if !isIdle || state.Arbitration == nil || state.GetArbiterRecord().GetStandbyInstanceId() != state.InstanceId {
		return nil
	}
	for index, shard := range state.Shards {
		node := kv.NodeID(shard.Nodes[0])
		isOnlyReplica := isOnlyReplicaOn(shard, node) && len(state.ListOutageLogs(kv.ShardID(index))) == 0 &&
			!slices.Contains(state.MembershipTarget.GetLost(), uint32(node))
		// A node with a later state may have taken part in a promotion.
		if isOnlyReplica && !n.restore.HasUncheckedDisk(node) && !n.detector.IsDead(node) && n.findStateVersion(node) == state.Version {
			return &wire.Succession{PredecessorId: state.InstanceId, SummaryVersion: state.SummaryVersion, NeededNode: uint32(node)}
		}
	}
	return nil
}

// findStateVersion returns the version of the newest state that node is known to have.
func (n *nodeView) findStateVersion(node kv.NodeID) uint64 {
	if node == n.config.Self {
		return n.state.Version
	}
	return n.detector.GetHeartbeat(node).GetStateVersion()
}

// hasNeededNodeFollowed reports whether the state's wire.Succession can be completed.
func (l *leader) hasNeededNodeFollowed() bool {
	node := kv.NodeID(l.state.Arbitration.GetSuccession().GetNeededNode())
	return node != 0 && !l.restore.HasUncheckedDisk(node) && l.findStateVersion(node) == l.state.Version
}
