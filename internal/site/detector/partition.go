package detector

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// assignPartitionRoles settles the partial partitions between this node's live peers that forwarding does not bridge.
//
// Raft tolerates such a partition: each end keeps its leaderships with the
// vote of a third node. But a transaction needs the leaders of all its shards,
// and the watermark needs a report from each. So one end must withdraw, and only
// a third node can tell this case from the death of the other end. The end that
// has lost more peers withdraws, and among equals the one with the higher ID.
// The control group, which must reach both ends, leaves both.
func (d *Detector) assignPartitionRoles() {
	for _, p := range d.peers {
		if p.partitionRole = d.findPartitionRole(p); p.partitionRole == wire.PartitionRole_PARTITION_ROLE_NONE {
			p.connectedAt = d.clock
		} else if d.clock-p.connectedAt < timing.PartitionTimeout {
			p.partitionRole = wire.PartitionRole_PARTITION_ROLE_NONE
		}
	}
}

func (d *Detector) findPartitionRole(p *peer) (role wire.PartitionRole) {
	if d.IsDead(p.node) {
		return role
	}
	for _, node := range p.last.GetDead() {
		other := d.findOtherEnd(p, node)
		if other == nil {
			continue
		}
		if cmp.Or(cmp.Compare(len(p.last.Dead), len(other.last.Dead)), cmp.Compare(p.node, other.node)) > 0 {
			return wire.PartitionRole_PARTITION_ROLE_WITHDRAW
		}
		role = wire.PartitionRole_PARTITION_ROLE_REMAIN
	}
	return role
}

// findOtherEnd returns the peer node, which p counts as dead, if it is alive and reports p in turn. Otherwise it returns nil.
func (d *Detector) findOtherEnd(p *peer, node uint32) *peer {
	other := d.findPeer(kv.NodeID(node))
	if other == nil || d.IsDead(other.node) || !slices.Contains(other.last.GetDead(), uint32(p.node)) {
		return nil
	}
	return other
}

// hasLostAll reports whether p counts all of dead, this node's verdict, as dead too. This node then cannot see that a third
// one has given both the same role, and the two would hand the control group back and forth.
func (p *peer) hasLostAll(dead []uint32) bool {
	return len(dead) > 0 && !slices.ContainsFunc(dead, func(node uint32) bool { return !slices.Contains(p.last.GetDead(), node) })
}
