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
	// standbyHeardUntil has the standby's nodes that have recently replied. reachableNodes lists them, and is never modified.
	standbyHeardUntil map[uint32]time.Duration
	reachableNodes    []uint32
	// unsuspectedAt is the last time at which no peer had better contact.
	unsuspectedAt time.Duration
	isLostAlone   bool
	// probedAt is the arrival of the other site's last wire.LinkProbe, if wasProbed. peerProbedAt is the latest that a peer has reported.
	probedAt, peerProbedAt time.Duration
	wasProbed              bool
}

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
