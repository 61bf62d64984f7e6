package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
)

// flappingSilenceCount is the number of silences, each within timing.FlappingInterval of the previous one, that exclude a peer.
const flappingSilenceCount = 3

// exclusion makes a peer count as dead although its heartbeats arrive, because no leader could work over the link.
// Meanwhile this node says that it does not hear the peer, so both ends reach the verdict. Times are on the detector's clock.
type exclusion struct {
	endTime time.Duration
	// deadAt is when the peer last counted as dead.
	deadAt time.Duration
	// silenceCount consecutive silences have ended, the last at silenceEndTime.
	silenceCount   int
	silenceEndTime time.Duration
}

func (d *detector) isExcluded(p *peer) bool { return d.clock < p.exclusion.endTime }

func (d *detector) excludePeer(p *peer, duration time.Duration) {
	p.exclusion.endTime, p.aliveUntil = max(p.exclusion.endTime, d.clock+duration), 0
}

// recordSilence is called when a silence of p ends. Each one costs this node's leaders their
// state, but may be too short for p to notice, so that nobody would take their shards over.
func (d *detector) recordSilence(p *peer) {
	e := &p.exclusion
	if d.clock-e.silenceEndTime > timing.FlappingInterval {
		e.silenceCount = 0
	}
	e.silenceCount, e.silenceEndTime = e.silenceCount+1, d.clock
	// A poor link is better than none if p has no majority of the site without this node.
	lostCount := len(placement.Subtract(p.last.Dead, []uint32{uint32(d.self)})) + 1
	if e.silenceCount >= flappingSilenceCount && 2*lostCount < len(d.peers)+1 {
		if !d.isExcluded(p) {
			d.env.Logger().Warn("a peer keeps falling silent, and counts as dead", "peer", p.node)
		}
		d.excludePeer(p, timing.FlappingInterval)
	}
}

// recordDataStall is called when data for node has stayed unacknowledged. Heartbeats are small and have
// their own connection, so they pass an MTU black hole. A stall that a pause or a partition explains does not count.
func (d *detector) recordDataStall(node kv.NodeID) {
	p := d.findPeer(node)
	if p == nil || d.clock >= p.heardUntil {
		return
	}
	if d.isExcluded(p) {
		d.excludePeer(p, timing.DataStallHoldTime)
	} else if !d.isDead(node) && d.clock-p.exclusion.deadAt >= timing.SameSiteAckTimeout {
		d.env.Logger().Warn("a peer sends heartbeats but acknowledges no data, and counts as dead; check the MTU of the path", "peer", node)
		d.excludePeer(p, timing.DataStallHoldTime)
	}
}
