package gateway

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	minLargeWriteBytes = 128 << 10
	// targetLargeWriteLatency also bounds how long a small commit waits behind large ones.
	targetLargeWriteLatency = 200 * time.Millisecond
	// minLargeWriteWindowBytes lets a bulk load go on while something else causes the latency.
	minLargeWriteWindowBytes     = 2 << 20
	initialLargeWriteWindowBytes = 4 << 20
	// Above half of the target latency, the window grows by 1/windowGrowthDivisor per round trip.
	windowGrowthDivisor = 8
	// A commit that exceeds the window by itself is followed by a pause of pauseFactor times its excess latency.
	pauseFactor = 3
)

var errTooManyLargeWrites = newError(pb.Error_THROTTLED, "the node is overloaded: large transactions arrive faster than the site stores them")

// largeWriteWindow bounds the bytes of the large commits in flight, so that they keep a target latency. Small
// commits share their connections, workers and logs, and a bound on memory allows seconds of work for slow cores.
type largeWriteWindow struct {
	windowBytes, usedBytes int
	// No commit starts before pauseEnd.
	pauseEnd, lastDecrease time.Duration
	waiters                timeoutQueue[Call]
}

// largeWriteShare is a commit's part of a largeWriteWindow.
type largeWriteShare struct {
	byteCount int
	startTime time.Duration
}

func newLargeWriteWindow() largeWriteWindow {
	return largeWriteWindow{windowBytes: initialLargeWriteWindowBytes, waiters: timeoutQueue[Call]{timeout: timing.LargeWriteWaitTimeout}}
}

// tryAcquire admits a commit of any size to an empty window.
func (w *largeWriteWindow) tryAcquire(byteCount int, now time.Duration) (share largeWriteShare, ok bool) {
	if now < w.pauseEnd || w.usedBytes > 0 && w.usedBytes+byteCount > w.windowBytes {
		return largeWriteShare{}, false
	}
	w.usedBytes += byteCount
	return largeWriteShare{byteCount, now}, true
}

// release adjusts the window. A quick failure says nothing about the site's capacity.
func (w *largeWriteWindow) release(share largeWriteShare, hasCommitted bool, now time.Duration) {
	switch latency := now - share.startTime; {
	case latency > targetLargeWriteLatency:
		if share.startTime >= w.lastDecrease {
			w.windowBytes, w.lastDecrease = max(w.windowBytes/2, minLargeWriteWindowBytes), now
		}
		if share.byteCount > w.windowBytes {
			w.pauseEnd = max(w.pauseEnd, now+min(pauseFactor*(latency-targetLargeWriteLatency), timing.MaxLargeWritePause))
		}
	case !hasCommitted || 2*w.usedBytes < w.windowBytes:
	case latency > targetLargeWriteLatency/2:
		w.windowBytes += share.byteCount / windowGrowthDivisor
	default:
		w.windowBytes += share.byteCount
	}
	w.usedBytes -= share.byteCount
}

func (call *Call) isLargeWrite() bool {
	_, isCommit := call.operation.(*commitOperation)
	return isCommit && call.byteCount >= minLargeWriteBytes && !call.ignoresLag
}

// startLargeWrites starts the waiting commits that fit the window, in arrival order, and refuses those that have waited too long.
func (g *Gateway) startLargeWrites() {
	w, now := &g.calls.largeWrites, g.env.Now()
	for w.waiters.Len() > 0 {
		share, ok := w.tryAcquire(w.waiters.peekFront().byteCount, now)
		if !ok {
			break
		}
		call := w.waiters.popFront()
		call.largeWrite = &share
		g.calls.ordinary.schedule(&call.timeoutLink, call, now)
		call.operation.start(g.services, call)
	}
	for call := w.waiters.popExpired(now); call != nil; call = w.waiters.popExpired(now) {
		g.stats.OverloadRefusalCount.Add(1)
		g.calls.finishCall(call, errTooManyLargeWrites)
	}
}
