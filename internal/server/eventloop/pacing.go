package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/flush"
)

// pacing makes a node's flush.Policy safe for concurrent use.
type pacing struct {
	requestCount atomic.Uint64
	// isStandby is false during a procedure, whose steps wait for the log.
	isStandby atomic.Bool
	// intervals is nil before the first update.
	intervals atomic.Pointer[flush.Intervals]

	mutex  sync.Mutex
	policy flush.Policy
}

func (p *pacing) update(now time.Duration, nodeCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	intervals := p.policy.Update(now, p.requestCount.Load(), nodeCount)
	intervals.IsStandby = p.isStandby.Load()
	p.intervals.Store(&intervals)
}

// CountRequests adds to the client requests that determine the flush intervals. Any goroutine may call it.
func (r *Runtime) CountRequests(count int) { r.pacing.requestCount.Add(uint64(count)) }

// GetFlushIntervals returns the current intervals. Any goroutine may call it.
func (r *Runtime) GetFlushIntervals() flush.Intervals {
	if intervals := r.pacing.intervals.Load(); intervals != nil {
		return *intervals
	}
	return flush.Intervals{}
}

// GetFlushIntervals implements actor.Env.
func (l *Loop) GetFlushIntervals() flush.Intervals { return l.runtime.GetFlushIntervals() }

// RecordRoundTrip implements actor.Env.
func (l *Loop) RecordRoundTrip(duration time.Duration) {
	p := &l.runtime.pacing
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.policy.RecordRoundTrip(duration)
}

// getBatchInterval applies while the loop runs on its own goroutine.
func (l *Loop) getBatchInterval() time.Duration {
	switch interval := l.GetFlushIntervals().Batch; l.id {
	case actor.Agent:
		// The agent answers epoch fetches and heartbeats, whose number does not grow with the load.
		return 0
	case actor.Gateway:
		// A request passes the gateway on its way to a worker, and again on its way back.
		return interval / 2
	default:
		return interval
	}
}

// planNextBatch returns what the last batch has left of interval.
func (l *Loop) planNextBatch(interval time.Duration) time.Duration {
	if interval == 0 {
		return 0
	}
	// Batches start at multiples of the interval, so that the workers run side by side and share their log writes.
	l.stages.pacingStart, l.stages.pacingEnd = l.runtime.Now(), l.now.Truncate(interval)+interval
	return l.stages.pacingEnd - l.stages.pacingStart
}
