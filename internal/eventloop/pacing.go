package eventloop

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/actor"
)

// A batch has fixed costs that exceed those of a small batch's events: a thread
// wake-up, a socket write per peer, a Raft round per shard and a log sync. A busy
// node therefore spaces its batches out, which costs latency and saves CPU. See
// journal/event-loop-and-transport.md.
const (
	// Up to this many client requests per second, batches start at once.
	unpacedRequestRate = 4_000
	// From there the interval between batches grows linearly to its maximum at this rate.
	saturatedRequestRate = 20_000
	maxBatchInterval     = 500 * time.Microsecond
	// A batch writes to more peers in a larger site, so the interval grows by its own
	// length for every nodesPerIntervalStep nodes. See journal/separate-machines.md.
	nodesPerIntervalStep = 12
	maxIntervalFactor    = 3
	// rateWindow is the time constant of the request rate's moving average.
	rateWindow = 100 * time.Millisecond
)

// pacer derives the interval between batches from the node's request rate.
type pacer struct {
	lastTime  time.Duration
	lastCount uint64
	// rate is in requests per second.
	rate float64
}

// update takes the request count at time now, and returns the interval.
func (p *pacer) update(now time.Duration, requestCount uint64) time.Duration {
	elapsed := now - p.lastTime
	weight := rateWindow.Seconds()
	p.rate = (p.rate*weight + float64(requestCount-p.lastCount)) / (weight + elapsed.Seconds())
	p.lastTime, p.lastCount = now, requestCount
	load := (p.rate - unpacedRequestRate) / (saturatedRequestRate - unpacedRequestRate)
	return time.Duration(float64(maxBatchInterval) * min(max(load, 0), 1)).Round(maxBatchInterval / 4)
}

// scaleInterval adapts interval to a site of nodeCount nodes.
func scaleInterval(interval time.Duration, nodeCount int64) time.Duration {
	return interval * time.Duration(min(1+nodeCount/nodesPerIntervalStep, maxIntervalFactor))
}

// CountRequests adds to the client requests that determine the pacing. Any goroutine may call it.
func (r *Runtime) CountRequests(count int) { r.requestCount.Add(uint64(count)) }

// GetBatchInterval returns the current minimum time between the starts of a worker's batches.
func (r *Runtime) GetBatchInterval() time.Duration { return time.Duration(r.batchInterval.Load()) }

// waitForNextBatch sleeps for what the last batch left of the loop's interval.
func (l *Loop) waitForNextBatch() {
	interval := l.runtime.GetBatchInterval()
	if interval == 0 || l.id == actor.Agent {
		// The agent answers epoch fetches and heartbeats, whose number does not grow with the load.
		return
	}
	if l.id == actor.Gateway {
		// A request passes the gateway three times: arrival, epoch and result.
		interval /= 2
	}
	// Batches start at multiples of the interval, so that the workers run side by side and share their writes.
	l.stages.pacingStart, l.stages.pacingEnd = l.runtime.Now(), l.now.Truncate(interval)+interval
	time.Sleep(l.stages.pacingEnd - l.stages.pacingStart)
}
