package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// assignPartitionRoles settles the partial partitions between this node's live peers.
//
// Raft tolerates such a partition: each end keeps its leaderships with the
// vote of a third node. But a transaction needs the leaders of all its shards,
// and the watermark needs a report from each. So one end must withdraw, and only
// a third node can tell this case from the death of the other end. The end that
// has lost more peers withdraws, and among equals the one with the higher ID.
// The control group, which must reach both ends, leaves both.
func (d *detector) assignPartitionRoles() {
	for _, p := range d.peers {
		if p.partitionRole = d.findPartitionRole(p); p.partitionRole == wire.PartitionRole_PARTITION_ROLE_NONE {
			p.connectedAt = d.clock
		} else if d.clock-p.connectedAt < timing.PartitionTimeout {
			p.partitionRole = wire.PartitionRole_PARTITION_ROLE_NONE
		}
	}
}

func (d *detector) findPartitionRole(p *peer) (role wire.PartitionRole) {
	if d.isDead(p.node) {
		return role
	}
	for _, node := range p.last.GetDead() {
		other := d.findPeer(kv.NodeID(node))
		// A node that has died does not report its peer in turn.
		if other == nil || d.isDead(other.node) || !slices.Contains(other.last.GetDead(), uint32(p.node)) {
			continue
		}
		if cmp.Or(cmp.Compare(len(p.last.Dead), len(other.last.Dead)), cmp.Compare(p.node, other.node)) > 0 {
			return wire.PartitionRole_PARTITION_ROLE_WITHDRAW
		}
		role = wire.PartitionRole_PARTITION_ROLE_REMAIN
	}
	return role
}

// otherSiteContact detects that this node alone has lost the other site. Its
// leaders would hold the cut back until the whole primary refused writes, so it drains.
type otherSiteContact struct {
	heardUntil time.Duration
	// unsuspectedAt is when this node last heard the other site, or no peer did.
	unsuspectedAt time.Duration
	isLostAlone   bool
}

func (d *detector) recordOtherSite() { d.otherSite.heardUntil = d.clock + timing.OtherSiteTimeout }

func (d *detector) hearsOtherSite() bool { return d.clock < d.otherSite.heardUntil }

func (d *detector) updateOtherSiteContact() {
	if d.hearsOtherSite() || !slices.ContainsFunc(d.peers, func(p *peer) bool { return p.isNeighbor && !d.isDead(p.node) && p.last.GetHearsOtherSite() }) {
		d.otherSite.unsuspectedAt = d.clock
	}
	d.otherSite.isLostAlone = d.clock-d.otherSite.unsuspectedAt >= timing.OtherSiteTimeout
}
