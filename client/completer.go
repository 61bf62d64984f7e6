package client

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// chunkDuration is the work that is worth the wake-up of another thread.
	chunkDuration = 250 * time.Microsecond
	// Each measurement moves the estimate of a call's duration by 1/durationSmoothing of their difference.
	durationSmoothing = 4
)

// completer completes the calls of one connection, which runs the handlers of Submit. The receiving
// goroutine keeps one chunk of each message, so that one Client can use all cores. See journal/client-scaling.md.
type completer struct {
	// onIdle runs whenever the last chunk in progress has finished.
	onIdle     func()
	chunkCount atomic.Int32
	// callDuration belongs to the receiving goroutine.
	callDuration time.Duration
}

// completeCalls does not retain calls. While every core has a chunk, it completes all of them itself.
func (c *completer) completeCalls(calls []*call) {
	c.chunkCount.Add(1)
	chunkLength := max(int(chunkDuration/max(c.callDuration, 1)), 1)
	for len(calls) > chunkLength*3/2 && int(c.chunkCount.Load()) < runtime.GOMAXPROCS(0) {
		c.chunkCount.Add(1)
		chunk := slices.Clone(calls[:chunkLength])
		go runInLargeFrame(func() { c.completeChunk(chunk) })
		calls = calls[chunkLength:]
	}
	start := time.Now()
	if c.completeChunk(calls); len(calls) > 0 {
		// The bound keeps one preemption from splitting the next messages into single calls.
		sample := min(time.Since(start)/time.Duration(len(calls)), 2*c.callDuration+time.Microsecond)
		c.callDuration += (sample - c.callDuration) / durationSmoothing
	}
}

func (c *completer) completeChunk(calls []*call) {
	for _, waiter := range calls {
		waiter.complete()
	}
	if c.chunkCount.Add(-1) == 0 {
		c.onIdle()
	}
}
