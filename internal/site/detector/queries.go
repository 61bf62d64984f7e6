package detector

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// GetClock returns the time for which the node has run, without its pauses.
func (d *Detector) GetClock() time.Duration { return d.clock }

// GetLiveness returns the verdict of the last UpdateLiveness. Callers must not modify it.
func (d *Detector) GetLiveness() *wire.Liveness { return d.liveness }

// GetControlLiveness returns GetLiveness as it applies to the control group.
func (d *Detector) GetControlLiveness() *wire.Liveness { return d.controlLiveness }

// HasSlowDisk reports whether this node's log is much slower than its peers' logs.
func (d *Detector) HasSlowDisk() bool { return d.disk.isSlow(d.clock) }

// HasSlowNetwork reports whether this node's round trips are much longer than its peers' round trips.
func (d *Detector) HasSlowNetwork() bool { return d.network.isSlow(d.clock) }

// HasLostOtherSite reports whether a neighbor reaches more of the other site than this node does.
func (d *Detector) HasLostOtherSite() bool { return d.otherSite.isLostAlone }

// IsPeer reports whether node is another member of the site.
func (d *Detector) IsPeer(node kv.NodeID) bool { return d.findPeer(node) != nil }

// GetHeartbeat returns the last heartbeat of node, or nil if it has sent none or is no peer.
func (d *Detector) GetHeartbeat(node kv.NodeID) *wire.Heartbeat {
	if p := d.findPeer(node); p != nil {
		return p.last
	}
	return nil
}

// ListPeers iterates over the peers in ascending order, each with the result of GetHeartbeat.
func (d *Detector) ListPeers(yield func(kv.NodeID, *wire.Heartbeat) bool) {
	for _, p := range d.peers {
		if !yield(p.node, p.last) {
			return
		}
	}
}

// HasMatchingPeer reports whether matches holds for an element of ListPeers.
func (d *Detector) HasMatchingPeer(matches func(kv.NodeID, *wire.Heartbeat) bool) bool {
	return slices.ContainsFunc(d.peers, func(p *peer) bool { return matches(p.node, p.last) })
}

// HasAnswered reports whether node is alive by evidence, and not only because it is new.
func (d *Detector) HasAnswered(node kv.NodeID) bool {
	return node == d.self || d.GetHeartbeat(node) != nil && !d.IsDead(node)
}

// IsDead reports whether the last verdict lists node as dead.
func (d *Detector) IsDead(node kv.NodeID) bool { return slices.Contains(d.liveness.Dead, uint32(node)) }

// HasRestartedSince reports whether a message that arrived from node at receivedAt, a result of actor.Env.Now, may be from an earlier process.
func (d *Detector) HasRestartedSince(node kv.NodeID, receivedAt time.Duration) bool {
	p := d.findPeer(node)
	return p != nil && p.restartSeenAt > receivedAt
}

// CanLead reports whether node is neither dead nor draining.
func (d *Detector) CanLead(node kv.NodeID) bool { return d.liveness.CanLead(node) }

// HasFailed reports whether node is a peer that has been dead or draining for timing.NodeFailureTimeout.
func (d *Detector) HasFailed(node kv.NodeID) bool {
	p := d.findPeer(node)
	return p != nil && d.clock-p.workingAt >= timing.NodeFailureTimeout
}

// GetDowntime returns for how long node, a peer, has been dead.
func (d *Detector) GetDowntime(node kv.NodeID) time.Duration {
	if p := d.findPeer(node); p != nil {
		return d.clock - p.aliveAt
	}
	return 0
}

// IsInRestartLoop reports whether node has restarted restartLoopCount times during the site's wait for redundancy.
// Such a node may never finish a copy, although it is never down for timing.NodeFailureTimeout.
func (d *Detector) IsInRestartLoop(node kv.NodeID) bool {
	p := d.findPeer(node)
	return p != nil && p.restartCount >= restartLoopCount
}

// HasSilentMajority reports whether nodes that may only be cut off from this one could form a majority of some group.
func (d *Detector) HasSilentMajority() bool {
	isSilent := func(node kv.NodeID) bool { return !d.HasAnswered(node) }
	return slices.ContainsFunc(d.groups, func(group *wire.Placement) bool { return placement.IsMajority(group, isSilent) })
}
