package detector

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// roundTripRank selects a low quantile of latencySampleCount round trips. A node that is
// merely busy still has fast ones, and its leaderships would overload its peers.
const roundTripRank = 2

// roundTripTimer measures the round trip to one peer from echoed times, as TCP's timestamp
// option does. That includes the waits of both agents for a core.
type roundTripTimer struct {
	// peerSendTime is that of the peer's latest heartbeat, on its clock.
	peerSendTime, receiveTime time.Duration
	// roundTrip is zero while it is unknown.
	roundTrip time.Duration
}

func (t *roundTripTimer) recordHeartbeat(heartbeat *wire.Heartbeat, now time.Duration) {
	*t = roundTripTimer{peerSendTime: time.Duration(heartbeat.SendTimeNs), receiveTime: now}
	if heartbeat.EchoTimeNs != 0 {
		t.roundTrip = max(now-time.Duration(heartbeat.EchoTimeNs), 1)
	}
}

// getEchoTime returns the value of wire.Heartbeat.EchoTimeNs.
func (t *roundTripTimer) getEchoTime(now time.Duration) time.Duration {
	if t.peerSendTime == 0 {
		return 0
	}
	return t.peerSendTime + now - t.receiveTime
}

// networkHealth decides whether the node's round trips are so much longer than its peers'
// that it should not lead. Every transaction waits for the sequencer, and most cross-shard
// ones for a leader on any given node. See journal/slow-network.md.
type networkHealth struct {
	// samples has one round trip per heartbeat interval, the newest first.
	samples   [latencySampleCount]time.Duration
	roundTrip time.Duration
	// longestPause is that of the current interval.
	longestPause time.Duration
	slowVerdict
}

// recordPause takes the delay of a tick. A CPU quota pauses a process every 100 ms, and so can miss every heartbeat.
func (h *networkHealth) recordPause(pause time.Duration) { h.longestPause = max(h.longestPause, pause) }

// recordRoundTrips sorts roundTrips and samples their lower median, which one slow peer of two does not raise.
func (h *networkHealth) recordRoundTrips(roundTrips []time.Duration) {
	if len(roundTrips) == 0 {
		return
	}
	slices.Sort(roundTrips)
	copy(h.samples[1:], h.samples[:])
	// A message that arrives during a pause waits for half of it on average.
	h.samples[0], h.longestPause = max(roundTrips[(len(roundTrips)-1)/2], h.longestPause/2), 0
	sorted := h.samples
	slices.Sort(sorted[:])
	h.roundTrip = sorted[roundTripRank]
}

// updateNetworkHealth runs once per heartbeat interval.
func (d *Detector) updateNetworkHealth() {
	var own, reported []time.Duration
	for p := range d.listLiveNeighbors {
		if p.timer.roundTrip != 0 {
			own = append(own, p.timer.roundTrip)
		}
		if p.last.RoundTripNs != 0 {
			reported = append(reported, time.Duration(p.last.RoundTripNs))
		}
	}
	d.network.recordRoundTrips(own)
	d.network.compareLatency(d.network.roundTrip, 0, d.dropUnlessCPUIsFast(reported), d.clock)
}
