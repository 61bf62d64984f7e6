package shard

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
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

// appliedQueue holds the requests for timestamps that a replica has not applied yet.
type appliedQueue struct {
	env        actor.Env
	getApplied func() kv.Timestamp
	// requestClose is called with each timestamp that has to be waited for.
	requestClose func(kv.Timestamp)
	waiters      []appliedWaiter
}

// waitUntilApplied calls resume once the store has every commit up to
// timestamp. It drops the request after a timeout, or if too many are waiting.
func (q *appliedQueue) waitUntilApplied(timestamp kv.Timestamp, resume func()) {
	q.addWaiter(appliedWaiter{timestamp: timestamp, resume: resume})
}

func (q *appliedQueue) addWaiter(waiter appliedWaiter) {
	now, applied := q.env.Now(), q.getApplied()
	if waiter.timestamp <= applied {
		waiter.resume()
		return
	}
	q.requestClose(waiter.timestamp)
	for ; len(q.waiters) > 0 && q.waiters[0].deadline <= now; q.waiters = q.waiters[1:] {
		if expired := q.waiters[0]; expired.onStall != nil && expired.initialApplied == applied {
			expired.onStall()
		}
	}
	if len(q.waiters) < maxAppliedWaiterCount {
		waiter.initialApplied, waiter.deadline = applied, now+timing.AppliedWaitTimeout
		q.waiters = append(q.waiters, waiter)
	}
}

func (q *appliedQueue) resumeWaiters() {
	var ready []func()
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter appliedWaiter) bool {
		isReady := waiter.timestamp <= q.getApplied()
		if isReady {
			ready = append(ready, waiter.resume)
		}
		return isReady
	})
	for _, resume := range ready {
		resume()
	}
}
