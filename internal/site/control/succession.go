package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// No promotion can do without the host of a shard's only replica, the needed node. If that has followed a
// standby's new instance on its own disk, the predecessor can use no vote, and the primary admits the new instance alone.

// listNeededNodes returns the live hosts of only replicas that have their own disks, unless the predecessor may have begun to do without them.
func (n *nodeView) listNeededNodes() (nodes []kv.NodeID) {
	state := n.state
	if state.Mode.Role != wire.Role_ROLE_STANDBY || wire.IsRunning(state.SiteProcedure) || state.MembershipTarget != nil || state.Arbitration == nil {
		return nil
	}
	for index, shard := range state.Shards {
		node := kv.NodeID(shard.Nodes[0])
		isOnlyReplica := isOnlyReplicaOn(shard, node) && len(state.ListOutageLogs(kv.ShardID(index))) == 0
		if isOnlyReplica && !n.restore.HasUncheckedDisk(node) && !n.detector.IsDead(node) && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// findStateVersion returns the version of the newest state that node is known to have.
func (n *nodeView) findStateVersion(node kv.NodeID) uint64 {
	if node == n.config.Self {
		return n.state.Version
	}
	return n.detector.GetHeartbeat(node).GetStateVersion()
}

// findNeededNode returns zero, or a needed node with this node's state. One with a later state may have taken part in a promotion.
func (n *nodeView) findNeededNode() kv.NodeID {
	for _, node := range n.listNeededNodes() {
		if n.findStateVersion(node) == n.state.Version {
			return node
		}
	}
	return 0
}

// awaitsNeededNode delays a new instance while the heartbeat of a needed node may be on its way.
func (l *leader) awaitsNeededNode() bool {
	if !l.needsNewInstance(l.state) || len(l.listNeededNodes()) == 0 || l.findNeededNode() != 0 {
		return false
	}
	if l.neededNodeDeadline == 0 {
		l.neededNodeDeadline = l.env.Now() + timing.ControlWarmUpTime
	}
	return l.env.Now() < l.neededNodeDeadline
}

// hasNeededNodeFollowed reports whether the state's wire.Succession can be completed.
func (l *leader) hasNeededNodeFollowed() bool {
	node := kv.NodeID(l.state.Arbitration.GetSuccession().GetNeededNode())
	return node != 0 && !l.restore.HasUncheckedDisk(node) && l.findStateVersion(node) == l.state.Version
}
