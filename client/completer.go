package client

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// chunkDuration is the work that is worth the wake-up of another thread.
	chunkDuration = 250 * time.Microsecond
	// The receiving goroutine spends at most 1/inlineShareDivisor of its time on completions, and maxInlineDuration at once.
	inlineShareDivisor = 3
	maxInlineDuration  = 2 * chunkDuration
	// Above maxQueuedCompletionCount, it helps instead of receiving.
	maxQueuedCompletionCount = 8192
	// Each measurement moves the estimate of a call's duration by 1/durationSmoothing of their difference.
	durationSmoothing = 4
)

// completer completes the calls of one connection, which runs the handlers of Submit. What exceeds the receiving
// goroutine's share goes to workers, so that one Client can use all cores. See journal/client-scaling.md.
type completer struct {
	// onIdle runs whenever no call is queued or in progress any more.
	onIdle func()

	// These belong to the receiving goroutine. inlineBudget is the time that it may spend, as of budgetTime.
	inlineBudget time.Duration
	budgetTime   time.Time

	mutex sync.Mutex
	queue []*call
	// workerCount includes the receiving goroutine during completeCalls.
	workerCount  int
	callDuration time.Duration
}

// completeCalls does not retain calls.
func (c *completer) completeCalls(calls []*call) {
	now := time.Now()
	c.inlineBudget, c.budgetTime = min(c.inlineBudget+now.Sub(c.budgetTime)/inlineShareDivisor, maxInlineDuration), now

	c.mutex.Lock()
	if inlineCount := c.countCalls(c.inlineBudget); inlineCount < len(calls) && len(c.queue) < maxQueuedCompletionCount {
		calls, c.queue = calls[:inlineCount], append(c.queue, calls[inlineCount:]...)
		for neededCount := min(len(c.queue)/c.getChunkLength()+1, runtime.GOMAXPROCS(0)); c.workerCount < neededCount; c.workerCount++ {
			go runInLargeFrame(c.drainQueue)
		}
	}
	c.workerCount++
	c.inlineBudget = max(c.inlineBudget-c.completeChunk(calls), -maxInlineDuration)
	c.removeWorker()
}

func (c *completer) drainQueue() {
	c.mutex.Lock()
	for len(c.queue) > 0 {
		chunk := c.queue[:min(len(c.queue), c.getChunkLength())]
		c.queue = c.queue[len(chunk):]
		c.completeChunk(chunk)
		clear(chunk)
	}
	c.removeWorker()
}

// countCalls returns how many calls take duration. The caller holds the mutex.
func (c *completer) countCalls(duration time.Duration) int {
	return int(max(duration, 0) / max(c.callDuration, 1))
}

func (c *completer) getChunkLength() int { return max(c.countCalls(chunkDuration), 1) }

// completeChunk releases the mutex while it works, and returns that time.
func (c *completer) completeChunk(calls []*call) time.Duration {
	if len(calls) == 0 {
		return 0
	}
	c.mutex.Unlock()
	start := time.Now()
	for group := range slices.Chunk(calls, prefetchedCallCount) {
		prefetchSubmissions(group)
		for _, waiter := range group {
			waiter.complete()
		}
	}
	duration := time.Since(start)
	c.mutex.Lock()
	// The bound keeps one preemption from splitting the next messages into single calls.
	sample := min(duration/time.Duration(len(calls)), 2*c.callDuration+time.Microsecond)
	c.callDuration += (sample - c.callDuration) / durationSmoothing
	return duration
}

// removeWorker releases the mutex.
func (c *completer) removeWorker() {
	c.workerCount--
	isIdle := c.workerCount == 0
	c.mutex.Unlock()
	if isIdle {
		c.onIdle()
	}
}
