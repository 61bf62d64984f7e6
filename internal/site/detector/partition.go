package detector

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// assignPartitionRoles settles the partial partitions between this node's live peers.
//
// Raft tolerates such a partition: each end keeps its leaderships with the
// vote of a third node. But a transaction needs the leaders of all its shards,
// and the watermark needs a report from each. So one end must withdraw, and only
// a third node can tell this case from the death of the other end. The end that
// has lost more peers withdraws, and among equals the one with the higher ID,
// unless other ends leave more groups a node that can lead.
// The control group, which must reach both ends, leaves both.
func (d *Detector) assignPartitionRoles() {
	withdrawing := d.selectWithdrawingNodes()
	for _, p := range d.peers {
		if p.partitionRole = d.findPartitionRole(p, withdrawing); p.partitionRole == wire.PartitionRole_PARTITION_ROLE_NONE {
			p.connectedAt = d.clock
		} else if d.clock-p.connectedAt < timing.PartitionTimeout {
			p.partitionRole = wire.PartitionRole_PARTITION_ROLE_NONE
		}
	}
}

// findPartitionRole takes the result of selectWithdrawingNodes.
func (d *Detector) findPartitionRole(p *peer, withdrawing []uint32) (role wire.PartitionRole) {
	if d.IsDead(p.node) {
		return role
	}
	for _, node := range p.last.GetDead() {
		other := d.findOtherEnd(p, node)
		if other == nil {
			continue
		}
		isDefaultEnd := cmp.Or(cmp.Compare(len(p.last.Dead), len(other.last.Dead)), cmp.Compare(p.node, other.node)) > 0
		if withdrawing == nil && isDefaultEnd || slices.Contains(withdrawing, uint32(p.node)) {
			return wire.PartitionRole_PARTITION_ROLE_WITHDRAW
		}
		role = wire.PartitionRole_PARTITION_ROLE_REMAIN
	}
	return role
}
