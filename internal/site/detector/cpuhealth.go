package detector

import (
	"math"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// onsetSampleCount consecutive samples make a wait count, without waiting for the median.
	onsetSampleCount = 3
	// A node drains from cpuRatio times the wait of most neighbors.
	cpuRatio = 3
	// Every transaction waits for the sequencer, and it moves cheaply. It leaves from sequencerRatio times the wait of the best other control node.
	sequencerRatio = 3
)

// cpuHealth decides whether the node waits so much longer for a core than its peers that it should not lead.
// That wait rises before any queue does, and stays high after the node has drained. See journal/slow-machines.md.
type cpuHealth struct {
	// samples has one mean wait per heartbeat interval, the newest first.
	samples [latencySampleCount]time.Duration
	// poolID is that of wire.Heartbeat.
	poolID uint64
	// isEnabled is true on a primary whose nodes all know the verdicts.
	isEnabled        bool
	drain, sequencer slowVerdict
}

// RecordCPUWait takes the mean wait for a core of the last heartbeat interval, or zero if that is unknown. poolID is that of wire.Heartbeat.
// It reports whether the node lacks CPU, which it does from the first sample that could lead to the verdict.
func (d *Detector) RecordCPUWait(wait time.Duration, poolID uint64) (isStarved bool) {
	copy(d.cpu.samples[1:], d.cpu.samples[:])
	d.cpu.samples[0], d.cpu.poolID = wait, poolID
	limit := d.updateCPUHealth()
	return wait >= limit || d.HasSlowCPU()
}

func (h *cpuHealth) getMedian() time.Duration {
	sorted := h.samples
	slices.Sort(sorted[:])
	return sorted[(len(sorted)-1)/2]
}

func (h *cpuHealth) getSustainedWait() time.Duration {
	return max(h.getMedian(), slices.Min(h.samples[:onsetSampleCount]))
}

// getReportedWait rises before getSustainedWait and falls after it, so that nodes that become slow together know of each other in time.
func (h *cpuHealth) getReportedWait() time.Duration {
	return max(h.getMedian(), slices.Max(h.samples[:onsetSampleCount]))
}

// updateCPUHealth returns the wait from which the node drains. It compares with the peers that could take the leaderships:
// a draining one has less to do, and one on the same cores is no alternative, however its samples differ.
func (d *Detector) updateCPUHealth() (limit time.Duration) {
	h, controlNodes := &d.cpu, d.groups[len(d.groups)-1].GetNodes()
	var waits, controlWaits []time.Duration
	for p := range d.listLiveNeighbors {
		if wait := time.Duration(p.last.CpuWaitNs); h.isEnabled && wait > 0 && p.last.CpuPoolId != h.poolID && !p.last.Draining {
			if waits = append(waits, wait); slices.Contains(controlNodes, uint32(p.node)) {
				controlWaits = append(controlWaits, wait)
			}
		}
	}
	wait, limit := h.getSustainedWait(), math.MaxInt64
	if slices.Sort(waits); len(waits) > 0 {
		limit = max(timing.MinSlowCPUWait, cpuRatio*waits[len(waits)/2])
	}
	if d.hasTooManySlowerPeers() {
		h.drain.slowUntil = min(h.drain.slowUntil, d.clock)
	} else {
		h.drain.compareWithLimit(wait, limit, wait >= limit, d.clock)
	}
	if len(controlWaits) > 0 && slices.Contains(controlNodes, uint32(d.self)) {
		h.sequencer.compareWithLimit(wait, max(timing.MinSlowSequencerWait, sequencerRatio*slices.Min(controlWaits)), false, d.clock)
	} else {
		h.sequencer.unsuspectedAt = d.clock
	}
	return limit
}

// hasTooManySlowerPeers keeps more than a third of the live nodes from draining for CPU, which would overload the rest.
// A node replaces one of them only if it is much slower.
func (d *Detector) hasTooManySlowerPeers() bool {
	wait, nodeCount, slowerCount := d.cpu.getSustainedWait()/cpuRatio, 1, 0
	if d.HasSlowCPU() {
		wait = d.cpu.getReportedWait()
	}
	for p := range d.listLiveNeighbors {
		if nodeCount++; p.last.SlowCpu && time.Duration(p.last.CpuWaitNs) > wait {
			slowerCount++
		}
	}
	return slowerCount >= max(nodeCount/3, 1)
}

// HasSlowCPU reports whether this node waits much longer for a core than its peers do.
func (d *Detector) HasSlowCPU() bool { return d.cpu.drain.isSlow(d.clock) }

// AvoidsSequencer reports whether this node leaves the control group's leadership to a faster control node.
func (d *Detector) AvoidsSequencer() bool { return d.cpu.sequencer.isSlow(d.clock) }

// GetCPUWait returns the recent wait for a core of node, which is this one or a peer. Zero means unknown.
func (d *Detector) GetCPUWait(node kv.NodeID) time.Duration {
	if node == d.self {
		return d.cpu.getReportedWait()
	}
	return time.Duration(d.GetHeartbeat(node).GetCpuWaitNs())
}

// dropUnlessCPUIsFast leaves a node without CPU nothing to compare its log writes and round trips with. They are late for that reason, and it drains already.
func (d *Detector) dropUnlessCPUIsFast(peerLatencies []time.Duration) []time.Duration {
	if d.HasSlowCPU() {
		return nil
	}
	return peerLatencies
}
