package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// timing.AppliedWaitTimeout and maxAppliedWaiterCount bound the requests that wait for a timestamp.
const (
	maxAppliedWaiterCount = 10_000
)

type appliedWaiter struct {
	timestamp kv.Timestamp
	resume    func()
	// onStall, which may be nil, is called if the replica is still at initialApplied at the deadline.
	onStall        func()
	initialApplied kv.Timestamp
	deadline       time.Duration
}

// waitUntilApplied calls resume once the store has every commit up to
// timestamp. It drops the request after a timeout, or if too many are waiting.
func (r *replica) waitUntilApplied(timestamp kv.Timestamp, resume func()) {
	r.addAppliedWaiter(appliedWaiter{timestamp: timestamp, resume: resume})
}

func (r *replica) addAppliedWaiter(waiter appliedWaiter) {
	now, applied := r.worker.env.Now(), r.state.Applied()
	if waiter.timestamp <= applied {
		waiter.resume()
		return
	}
	r.requestClose(waiter.timestamp)
	for ; len(r.awaitingApplied) > 0 && r.awaitingApplied[0].deadline <= now; r.awaitingApplied = r.awaitingApplied[1:] {
		if expired := r.awaitingApplied[0]; expired.onStall != nil && expired.initialApplied == applied {
			expired.onStall()
		}
	}
	if len(r.awaitingApplied) < maxAppliedWaiterCount {
		waiter.initialApplied, waiter.deadline = applied, now+timing.AppliedWaitTimeout
		r.awaitingApplied = append(r.awaitingApplied, waiter)
	}
}

func (r *replica) resumeAppliedWaiters() {
	var ready []func()
	r.awaitingApplied = slices.DeleteFunc(r.awaitingApplied, func(waiter appliedWaiter) bool {
		isReady := waiter.timestamp <= r.state.Applied()
		if isReady {
			ready = append(ready, waiter.resume)
		}
		return isReady
	})
	for _, resume := range ready {
		resume()
	}
}
