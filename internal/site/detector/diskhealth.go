package detector

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// latencySampleCount is the number of heartbeat intervals whose median is the write latency.
const latencySampleCount = 10

// diskHealth decides whether the node's log is so much slower than its peers'
// that the node should not lead. A leader waits for its own disk, and a group
// does not wait for its slowest follower. If most disks are slow, as when nodes
// share one, moving leaderships would only add elections.
//
// Times are on the detector's clock.
type diskHealth struct {
	// peak is the longest write seen in the current heartbeat interval.
	peak time.Duration
	// recentPeaks has those of the previous intervals, the newest first.
	recentPeaks [16]time.Duration
	// peaks is a ring of the recent intervals in which the log was written.
	peaks     [latencySampleCount]time.Duration
	nextIndex int
	// position is the log's position at the end of the previous interval.
	position uint64
	// unwrittenCount is the number of consecutive intervals without a write.
	unwrittenCount int
	// latency is the median of peaks, which a burst of slow writes does not move.
	latency time.Duration

	slowVerdict
}

// recordSample must be called at every tick, because a write that has finished leaves no trace in stats.
func (h *diskHealth) recordSample(stats wal.Stats) { h.peak = max(h.peak, stats.SyncStall) }

// endInterval updates latency. An interval without writes says nothing about the
// disk, but a log that is not written at all must not keep its verdict forever.
func (h *diskHealth) endInterval(stats wal.Stats) {
	if h.unwrittenCount++; h.peak > 0 || stats.Position != h.position {
		h.unwrittenCount = 0
	}
	if h.unwrittenCount == 0 || h.unwrittenCount > latencySampleCount {
		h.peaks[h.nextIndex], h.nextIndex = h.peak, (h.nextIndex+1)%len(h.peaks)
		sorted := h.peaks
		slices.Sort(sorted[:])
		h.latency = sorted[len(sorted)/2]
	}
	copy(h.recentPeaks[1:], h.recentPeaks[:])
	h.recentPeaks[0], h.peak, h.position = h.peak, 0, stats.Position
}

func (h *diskHealth) updateVerdict(peerLatencies []time.Duration, now time.Duration) {
	h.compareLatency(h.latency, h.recentPeaks[0], peerLatencies, now)
}

// getReportedLatency includes a stall, so that peers can tell that their own is shared. It does so
// after the stall too, because a peer's slow write may have begun just before this one ended.
func (h *diskHealth) getReportedLatency() time.Duration {
	latency := h.latency
	for index, peak := range h.recentPeaks {
		if age := time.Duration(index) * timing.NodeHeartbeatInterval; peak >= timing.DiskStallThreshold/slowRatio && age < timing.MinStallReportTime+peak {
			latency = max(latency, peak)
		}
	}
	return latency
}

// updateDiskHealth runs once per heartbeat interval.
func (d *Detector) updateDiskHealth(stats wal.Stats) {
	d.disk.endInterval(stats)
	latencies := make([]time.Duration, 0, len(d.peers))
	for p := range d.listLiveNeighbors {
		latencies = append(latencies, time.Duration(p.last.WriteLatencyMs)*time.Millisecond)
	}
	d.disk.updateVerdict(d.dropUnlessCPUIsFast(latencies), d.clock)
}
