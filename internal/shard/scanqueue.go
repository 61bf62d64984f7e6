package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// A worker exceeds maxRunningScanJobs by at most one job of short scans per replica.
	maxRunningScanJobs = 8
	// maxWaitingScansPerJob applies to one caller. All callers together stay within twice as many.
	maxWaitingScansPerJob = 2048
)

// scanQueues keeps the scans of replicas that have met large rows from delaying the others.
// Reads of pinned snapshots have their own queues, so that a backup delays no other scan.
type scanQueues struct{ smallRows, largeRows, pinnedSmallRows, pinnedLargeRows scanQueue }

func newScanQueues() scanQueues {
	smallRows, largeRows := scanQueue{maxRunningCount: maxRunningScanJobs}, scanQueue{maxRunningCount: 1}
	return scanQueues{smallRows: smallRows, largeRows: largeRows, pinnedSmallRows: smallRows, pinnedLargeRows: largeRows}
}

// scanQueue bounds the running jobs of a worker's scans. A scan that meets a large row decodes
// megabytes even if it returns nothing, so a burst of jobs would take the node's memory and cores.
// The reads that find it saturated are resumed round-robin by wire.Read.Caller.
type scanQueue struct {
	runningCount, maxRunningCount int
	// callers has the keys of waiters in round-robin order. No value of waiters is empty.
	callers      []uint64
	waiters      map[uint64][]scanWaiter
	waitingCount int
}

type scanWaiter struct {
	read   *read
	resume func()
	// expiry is when the read's call has timed out at its gateway.
	expiry time.Duration
}

func (queue *scanQueue) isSaturated() bool { return queue.runningCount >= queue.maxRunningCount }

// addWaiter calls resume once the queue is not saturated. It refuses rd if its caller's
// waiters and half of the other callers' have reached the limit.
func (queue *scanQueue) addWaiter(rd *read, resume func()) {
	caller := rd.request.Caller
	own := queue.waiters[caller]
	if len(own)+(queue.waitingCount-len(own))/2 >= queue.maxRunningCount*maxWaitingScansPerJob {
		rd.fail(wire.Failure_FAILURE_OVERLOADED)
		return
	}
	if queue.waiters == nil {
		queue.waiters = make(map[uint64][]scanWaiter)
	}
	if len(own) == 0 {
		queue.callers = append(queue.callers, caller)
	}
	queue.waiters[caller] = append(own, scanWaiter{rd, resume, rd.server.env.Now() + timing.GatewayCallTimeout})
	queue.waitingCount++
}

// popWaiter removes the oldest waiter of the next caller.
func (queue *scanQueue) popWaiter() scanWaiter {
	caller := queue.callers[0]
	own := queue.waiters[caller]
	next := own[0]
	own[0], queue.callers = scanWaiter{}, queue.callers[1:]
	if queue.waitingCount--; len(own) == 1 {
		delete(queue.waiters, caller)
	} else {
		queue.waiters[caller], queue.callers = own[1:], append(queue.callers, caller)
	}
	return next
}

func (queue *scanQueue) finishJob() {
	for queue.runningCount--; !queue.isSaturated() && queue.waitingCount > 0; {
		if next := queue.popWaiter(); next.read.server.env.Now() < next.expiry {
			next.resume()
		} else {
			next.read.fail(wire.Failure_FAILURE_OVERLOADED)
		}
	}
}
