package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// assessRedundancy finds the groups that are not fit for a primary (P1).
//
// After quorum recovery a group grows from one voter. With two, its commits are on two disks, but
// the loss of either leaves it without a leader. So it also needs the remaining
// voters, except on nodes that have failed or keep restarting. Those need not be current: a voter
// without a base still votes. A group that has kept its voters therefore needs only a
// current majority, and one standby node that is down or being rebuilt delays nothing.
func (m *shardMonitor) assessRedundancy() (redundancy failover.Redundancy) {
	addGroup := func(awaitedNodes []uint32) {
		redundancy.DeficientGroupCount++
		for _, node := range awaitedNodes {
			if index, isListed := slices.BinarySearch(redundancy.AwaitedNodes, kv.NodeID(node)); !isListed {
				redundancy.AwaitedNodes = slices.Insert(redundancy.AwaitedNodes, index, kv.NodeID(node))
			}
		}
	}
	replicaCount, shards, control := int(m.state.GetEffectiveReplicaCount()), m.state.Shards, m.state.Control
	if target := m.state.MembershipTarget; target != nil && m.state.RequiredReplicaCount > 0 {
		// The placement reaches the required count one replica at a time.
		shards, control = target.Shards, target.Control
	}
	replicaCount = max(replicaCount, int(m.state.RequiredReplicaCount))
	for shard, group := range shards {
		entry := &m.table[shard]
		if m.state.IsDestroyed(kv.ShardID(shard)) || !entry.HasApplied(m.state.Mode) {
			continue
		}
		// With fewer voters, a commit would be on fewer disks than a majority of replicaCount.
		if 2*len(entry.Synchronized) <= max(len(entry.Voters), replicaCount) || len(entry.Voters)/2 < replicaCount/2 {
			addGroup(placement.Subtract(group.Nodes, entry.Synchronized))
		} else if nodes := m.listMissingVoters(group, entry.Voters, replicaCount); len(nodes) > 0 {
			addGroup(nodes)
		} else if m.state.FindOpenOutageLog(kv.ShardID(shard)) != nil {
			addGroup(group.Nodes)
		}
	}
	// The control group replicates each decision that follows from this result, so its majority is current.
	if nodes := m.listMissingVoters(control, m.group.replica.ListMembers().Voters, len(control.Nodes)); len(nodes) > 0 {
		addGroup(nodes)
	}
	return redundancy
}

// listMissingVoters returns the working nodes of group that are not in voters, if there are fewer than expectedCount of those.
func (n *nodeView) listMissingVoters(group *wire.Placement, voters []uint32, expectedCount int) []uint32 {
	if len(voters) >= expectedCount {
		return nil
	}
	return slices.DeleteFunc(placement.Subtract(group.Nodes, voters), func(node uint32) bool {
		return n.detector.HasFailed(kv.NodeID(node)) || n.detector.IsInRestartLoop(kv.NodeID(node))
	})
}
