package detector

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// otherSiteContact detects that this node alone has lost the other site, or one of the standby's nodes. Its
// leaders would hold the cut back until the whole primary refused writes, so it drains.
type otherSiteContact struct {
	heardUntil time.Duration
	// standbyHeardUntil has the standby's nodes that have recently replied. reachableNodes lists them, and is never modified.
	standbyHeardUntil map[uint32]time.Duration
	reachableNodes    []uint32
	// unsuspectedAt is the last time at which no peer had better contact.
	unsuspectedAt time.Duration
	isLostAlone   bool
}

// RecordOtherSite notes that the other site has replied to this node.
func (d *Detector) RecordOtherSite() { d.otherSite.heardUntil = d.clock + timing.OtherSiteTimeout }

// RecordStandbyNode notes that node, a member of the standby, has replied to this node.
func (d *Detector) RecordStandbyNode(node kv.NodeID) {
	if d.otherSite.standbyHeardUntil == nil {
		d.otherSite.standbyHeardUntil = map[uint32]time.Duration{}
	}
	d.otherSite.standbyHeardUntil[uint32(node)] = d.clock + timing.OtherSiteTimeout
}

func (d *Detector) hearsOtherSite() bool { return d.clock < d.otherSite.heardUntil }

func (d *Detector) updateOtherSiteContact() {
	contact := &d.otherSite
	maps.DeleteFunc(contact.standbyHeardUntil, func(_ uint32, heardUntil time.Duration) bool { return d.clock >= heardUntil })
	contact.reachableNodes = slices.Sorted(maps.Keys(contact.standbyHeardUntil))
	if !slices.ContainsFunc(d.peers, d.hasBetterContact) {
		contact.unsuspectedAt = d.clock
	}
	contact.isLostAlone = d.clock-contact.unsuspectedAt >= timing.OtherSiteTimeout
}

// hasBetterContact reports whether p reaches everything in the other site that this node does, and more.
// That is a strict order, so some node never drains.
func (d *Detector) hasBetterContact(p *peer) bool {
	if !p.isNeighbor || d.IsDead(p.node) || !p.last.GetHearsOtherSite() {
		return false
	}
	own, peerNodes := d.otherSite.reachableNodes, p.last.ReachableStandbyNodes
	return !d.hearsOtherSite() || len(own) < len(peerNodes) && !slices.ContainsFunc(own, func(node uint32) bool { return !slices.Contains(peerNodes, node) })
}
