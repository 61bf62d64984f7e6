package eventloop

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	loadInterval = 100 * time.Millisecond
	// The load is averaged over about averagedLoadCount intervals, so that one slow batch moves no leader.
	averagedLoadCount = 4
	// The workers take turns at shedding, slowly enough for the load to show the effect.
	samplesPerTurn = 2
	// In a smaller site, a node's leaderships would overload the few others, so its load counts as zero.
	minSheddingNodeCount = 5
)

// loadMeter measures the share of time for which each loop is busy. That includes
// waits for a core, so a slow or saturated machine has a high load too.
type loadMeter struct {
	lastTime time.Duration
	// busyTimes and shares are indexed by actor.ID.
	busyTimes []time.Duration
	shares    []float64
	// sampleCount selects the worker that may shed a leadership.
	sampleCount int
}

func newLoadMeter(loopCount int) *loadMeter {
	return &loadMeter{busyTimes: make([]time.Duration, loopCount), shares: make([]float64, loopCount)}
}

// maybePublish sends each worker a wire.Load once per loadInterval.
func (m *loadMeter) maybePublish(r *Runtime) {
	now := r.Now()
	elapsed := now - m.lastTime
	if elapsed < loadInterval {
		return
	}
	m.lastTime, m.sampleCount = now, m.sampleCount+1
	for id, loop := range r.loops {
		busyTime := time.Duration(loop.Stats.BusyNanoseconds.Load())
		m.shares[id] += (float64(busyTime-m.busyTimes[id])/float64(elapsed) - m.shares[id]) / averagedLoadCount
		m.busyTimes[id] = busyTime
	}
	highest := slices.Max(m.shares)
	if r.siteNodeCount.Load() < minSheddingNodeCount {
		highest = 0
	}
	for index, loop := range r.loops[actor.FirstWorker:] {
		load := &wire.Load{
			Percent:         uint32(100 * min(highest, 1)),
			IsBusiestWorker: m.shares[loop.id] == highest,
			// The load of a node with few requests is not caused by its leaderships.
			MayShed: index*samplesPerTurn == m.sampleCount%(samplesPerTurn*r.config.WorkerCount) && r.GetBatchInterval() > 0,
		}
		loop.mailbox.put(dropOnOverflow, 0, event{from: r.config.Node, message: load})
	}
}
