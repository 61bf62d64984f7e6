package detector

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// FlappingSilenceCount is the number of silences, each within timing.FlappingInterval of the previous one, that exclude a peer.
const FlappingSilenceCount = 3

// minStalledLinkCount is the number of stalled links that show which of their ends is faulty.
const minStalledLinkCount = 2

// exclusion makes a direct link count as failed although its heartbeats arrive, because no leader could work over it. The peer is
// dead unless it has a route. This node says that it does not hear the peer, so both ends reach the verdict. Times are on the detector's clock.
type exclusion struct {
	endTime time.Duration
	// stallEndTime is when the last data stall is forgotten, whether or not it has excluded the peer.
	stallEndTime time.Duration
	// deadAt is when the peer last counted as dead.
	deadAt time.Duration
	// silenceCount consecutive silences have ended, the last at silenceEndTime.
	silenceCount   int
	silenceEndTime time.Duration
}

func (d *Detector) isExcluded(p *peer) bool { return d.clock < p.exclusion.endTime }

// excludePeer starts or extends the exclusion of p, unless a majority needs p. It logs warning at the start.
func (d *Detector) excludePeer(p *peer, duration time.Duration, warning string) {
	if d.isNeededForMajority(p) {
		return
	}
	if !d.isExcluded(p) {
		d.env.Logger().Warn(warning, "peer", p.node)
	}
	p.exclusion.endTime, p.direct.aliveUntil = max(p.exclusion.endTime, d.clock+duration), 0
}

// maybeEndExclusion ends the exclusion of p if a later failure or placement has made a majority depend on p.
func (d *Detector) maybeEndExclusion(p *peer) {
	if d.isExcluded(p) && d.isNeededForMajority(p) {
		p.exclusion.endTime = 0
	}
}

// isNeededForMajority reports whether a shard or the control group has no majority without p.
//
// Either end of the link may be the faulty one, and that end counts healthy nodes as dead.
// So p is needed only if the group lacks the majority according to both ends.
func (d *Detector) isNeededForMajority(p *peer) bool {
	needsPeer := func(voters []uint32) bool {
		return slices.Contains(voters, uint32(p.node)) && !d.hasMajorityWithoutPeer(voters, p, d.liveness.Dead) &&
			(p.last == nil || !d.hasMajorityWithoutPeer(voters, p, p.last.Dead))
	}
	return slices.ContainsFunc(d.groups, func(group *wire.Placement) bool {
		return needsPeer(group.GetNodes()) || needsPeer(group.GetPreviousVoters())
	})
}

// hasMajorityWithoutPeer reports whether a majority of voters is neither p nor in dead. This node
// always counts: if both ends are voters, a majority can include either one.
func (d *Detector) hasMajorityWithoutPeer(voters []uint32, p *peer, dead []uint32) bool {
	liveCount := 0
	for _, node := range voters {
		if node == uint32(d.self) || node != uint32(p.node) && !slices.Contains(dead, node) {
			liveCount++
		}
	}
	return 2*liveCount > len(voters)
}

// recordSilence is called when a silence of p ends. Each one costs this node's leaders their
// state, but may be too short for p to notice, so that nobody would take their shards over.
func (d *Detector) recordSilence(p *peer) {
	e := &p.exclusion
	if d.clock-e.silenceEndTime > timing.FlappingInterval {
		e.silenceCount = 0
	}
	e.silenceCount, e.silenceEndTime = e.silenceCount+1, d.clock
	if e.silenceCount >= FlappingSilenceCount {
		d.excludePeer(p, timing.FlappingInterval, "a peer keeps falling silent, and its link is not used")
	}
}

// RecordDataStall is called when data for node has stayed unacknowledged. Heartbeats are small and have
// their own connection, so they pass an MTU black hole. A stall that a pause or a partition explains does not count.
func (d *Detector) RecordDataStall(node kv.NodeID) {
	p := d.findPeer(node)
	if p == nil {
		d.recordStandbyDataStall(node)
		return
	}
	if d.clock >= p.direct.heardUntil {
		return
	}
	if d.isExcluded(p) || !d.IsDead(node) && d.clock-p.exclusion.deadAt >= timing.SameSiteAckTimeout {
		d.markDataStall(p, "a peer sends heartbeats but acknowledges no data, and its link is not used; check the MTU of the path")
	}
}

// markDataStall makes the link to p suspected, so that it gets a route even if a majority needs p.
func (d *Detector) markDataStall(p *peer, warning string) {
	p.exclusion.stallEndTime = d.clock + timing.DataStallHoldTime
	d.excludePeer(p, timing.DataStallHoldTime, warning)
}

func (d *Detector) hasDataStall(p *peer) bool { return d.clock < p.exclusion.stallEndTime }

func (d *Detector) isLinkStalled(p *peer) bool { return d.hasDataStall(p) || p.last.GetHasDataStall() }

// hasStalledLinks reports whether data stalls, in either direction, between this node and several peers that suspect fewer links
// than it does. The fault is then its own. That is a strict order, so some node never has this verdict.
func (d *Detector) hasStalledLinks() bool {
	linkCount := 0
	for p := range d.listHeardPeers {
		if d.isLinkStalled(p) && len(p.last.SuspectedLinks) < len(d.suspectedLinks) {
			linkCount++
		}
	}
	return linkCount >= minStalledLinkCount
}
