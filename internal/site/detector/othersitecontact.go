package detector

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// otherSiteContact detects that this node alone has lost the other site, or one of the standby's nodes. Its
// leaders would hold the cut back until the whole primary refused writes, so it drains.
type otherSiteContact struct {
	heardUntil time.Duration
	// standbyLinks has the standby's nodes that have recently replied. reachableNodes lists those without a data stall, and is never modified.
	standbyLinks   map[uint32]standbyLink
	reachableNodes []uint32
	// unsuspectedAt is the last time at which no peer had better contact.
	unsuspectedAt time.Duration
	isLostAlone   bool
	// probedAt is the arrival of the other site's last wire.LinkProbe, if wasProbed. peerProbedAt is the latest that a peer has reported.
	probedAt, peerProbedAt time.Duration
	wasProbed              bool
}

// standbyLink is a run of replies from a node of the standby. Times are on the detector's clock.
type standbyLink struct{ heardSince, heardUntil, stallEndTime time.Duration }

// RecordLinkProbe notes that a node of the other site has probed this node.
func (d *Detector) RecordLinkProbe() { d.otherSite.probedAt, d.otherSite.wasProbed = d.clock, true }

// GetOtherSiteSilence returns a lower bound on the time since the other site has probed this node, or a peer that has reported it.
func (d *Detector) GetOtherSiteSilence() time.Duration {
	return d.clock - max(d.otherSite.probedAt, d.otherSite.peerProbedAt)
}

// getLinkProbeAge returns wire.Heartbeat.LinkProbeAgeMs. It omits peerProbedAt, which the peers would renew by echoing it.
func (d *Detector) getLinkProbeAge() *uint64 {
	if !d.otherSite.wasProbed {
		return nil
	}
	return new(uint64((d.clock - d.otherSite.probedAt).Milliseconds()))
}

func (d *Detector) recordPeerContact(heartbeat *wire.Heartbeat) {
	// 4ec7aff2 sends only HearsOtherSite, which counts as an age of zero.
	if heartbeat.LinkProbeAgeMs != nil || heartbeat.HearsOtherSite {
		d.otherSite.peerProbedAt = max(d.otherSite.peerProbedAt, d.clock-time.Duration(heartbeat.GetLinkProbeAgeMs())*time.Millisecond)
	}
}

// RecordOtherSite notes that the other site has replied to this node.
func (d *Detector) RecordOtherSite() { d.otherSite.heardUntil = d.clock + timing.OtherSiteTimeout }

// RecordStandbyNode notes that node, a member of the standby, has replied to this node.
func (d *Detector) RecordStandbyNode(node kv.NodeID) {
	if d.otherSite.standbyLinks == nil {
		d.otherSite.standbyLinks = map[uint32]standbyLink{}
	}
	link, exists := d.otherSite.standbyLinks[uint32(node)]
	if !exists {
		link.heardSince = d.clock
	}
	link.heardUntil = d.clock + timing.OtherSiteTimeout
	d.otherSite.standbyLinks[uint32(node)] = link
}

// recordStandbyDataStall makes node count as unreachable, if it has replied for as long as the data has been unacknowledged.
func (d *Detector) recordStandbyDataStall(node kv.NodeID) {
	link, exists := d.otherSite.standbyLinks[uint32(node)]
	if !exists || d.clock-link.heardSince < timing.CrossSiteAckTimeout {
		return
	}
	if d.clock >= link.stallEndTime {
		d.env.Logger().Warn("a node of the standby replies but acknowledges no data, and its link is not used; check the MTU of the path", "peer", node)
	}
	link.stallEndTime = d.clock + timing.CrossSiteStallHoldTime
	d.otherSite.standbyLinks[uint32(node)] = link
}

func (d *Detector) hearsOtherSite() bool { return d.clock < d.otherSite.heardUntil }

func (d *Detector) updateOtherSiteContact() {
	contact := &d.otherSite
	maps.DeleteFunc(contact.standbyLinks, func(_ uint32, link standbyLink) bool { return d.clock >= link.heardUntil })
	isStalled := func(node uint32) bool { return d.clock < contact.standbyLinks[node].stallEndTime }
	contact.reachableNodes = slices.DeleteFunc(slices.Sorted(maps.Keys(contact.standbyLinks)), isStalled)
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
