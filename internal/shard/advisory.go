package shard

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/locks"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// advisoryLockTTL is how long a client that died can delay a row's writers.
	advisoryLockTTL = 500 * time.Millisecond
	// advisoryWaitTimeout drops a waiter whose gateway has given up.
	advisoryWaitTimeout = 5 * time.Second

	// An owner that waits while it holds locks makes their rows as slow as the one
	// that it waits for, and may deadlock. It therefore joins only a short queue,
	// for a bounded time. See journal/hot-rows.md.
	maxBoundedQueueLength = 16
	boundedWaitTimeout    = 100 * time.Millisecond

	// maxQueueWait refuses the load beyond a row's capacity. In a longer queue, turns
	// would go to callers that are about to time out.
	maxQueueWait = 2 * time.Second
	// crossShardTurnTimeout is short, because the wait of a cross-shard write may be a deadlock.
	crossShardTurnTimeout = 20 * time.Millisecond
)

type boundedWait struct {
	wait     *advisoryWait
	deadline time.Duration
}

// lockRequest is a wire.Lock in progress.
type lockRequest struct {
	from    kv.NodeID
	request *wire.Lock
	// round confirms request.Read. It runs while the request is queued.
	round uint64
}

// advisoryWait is an owner's queued Lock. An owner has at most one: a second one
// would be granted after the owner has finished, and idle the row for advisoryLockTTL.
type advisoryWait struct {
	locks.Waiter
	lockRequest
}

// receiveLock takes or releases the advisory locks of GetForUpdate.
func (l *leader) receiveLock(from kv.NodeID, request *wire.Lock) {
	received := lockRequest{from: from, request: request}
	if request.Read != nil {
		received.round = l.requestConfirmation(request.Read)
	}
	if wait := l.advisoryWaits[request.Owner]; wait != nil {
		if !request.Unlock && slices.EqualFunc(wait.request.Keys, request.Keys, bytes.Equal) {
			// A retransmission or a client's retry keeps its position in the queue.
			if from != wait.from || request.RequestId != wait.request.RequestId {
				wait.lockRequest, wait.Deadline = received, l.env.Now()+advisoryWaitTimeout
			}
			return
		}
		l.cancelAdvisoryWait(wait)
	}
	switch {
	case request.Unlock:
		l.advisory.Release(request.Owner, l.env.Now())
		l.acquireAdvisoryLocks(received, nil)
	case l.waiterCount >= maxWaiterCount:
		l.replica.worker.reject(from, request, wire.Failure_FAILURE_OVERLOADED)
	default:
		// One order for all owners prevents deadlocks within the shard.
		l.acquireAdvisoryLocks(received, slices.SortedFunc(slices.Values(request.Keys), bytes.Compare))
	}
}

// cancelAdvisoryWait gives up the turn of wait. The answer ends the gateway's retransmissions.
func (l *leader) cancelAdvisoryWait(wait *advisoryWait) {
	wait.Deadline = 0
	delete(l.advisoryWaits, wait.request.Owner)
	l.replica.worker.reject(wait.from, wait.request, wire.Failure_FAILURE_CONFLICT)
}

func (l *leader) expireBoundedWaits() {
	for len(l.boundedWaits) > 0 && l.boundedWaits[0].deadline <= l.env.Now() {
		wait := l.boundedWaits[0].wait
		l.boundedWaits[0] = boundedWait{}
		l.boundedWaits = l.boundedWaits[1:]
		if l.advisoryWaits[wait.Owner] == wait {
			l.cancelAdvisoryWait(wait)
		}
	}
}

func (l *leader) acquireAdvisoryLocks(received lockRequest, keys [][]byte) {
	from, request := received.from, received.request
	for i, key := range keys {
		if l.advisory.TryAcquire(key, request.Owner, l.env.Now()) {
			continue
		}
		// Within one Get all owners lock in the same order, so priority cannot deadlock.
		hasPriority := request.HasPriority || len(keys)-i < len(request.Keys)
		if refusal := l.checkQueue(request, key, hasPriority); refusal != nil {
			refusal.Shard, refusal.RequestId = request.Shard, request.RequestId
			l.env.Send(from, refusal)
			return
		}
		wait := &advisoryWait{lockRequest: received}
		wait.Owner, wait.HasPriority, wait.Deadline = request.Owner, hasPriority, l.env.Now()+advisoryWaitTimeout
		wait.Resume = l.deferResumption(func() {
			if l.advisoryWaits[request.Owner] == wait {
				delete(l.advisoryWaits, request.Owner)
				l.acquireAdvisoryLocks(wait.lockRequest, keys[i+1:])
			}
		})
		if request.HoldsLocks {
			l.boundedWaits = append(l.boundedWaits, boundedWait{wait, l.env.Now() + boundedWaitTimeout})
		}
		l.advisoryWaits[request.Owner] = wait
		l.advisory.Enqueue(key, &wait.Waiter)
		return
	}
	if request.Read != nil {
		l.serveRead(from, request.Read, received.round)
		return
	}
	l.env.Send(from, &wire.ReadResult{Shard: request.Shard, RequestId: request.RequestId})
}

// checkQueue returns the refusal of request, or nil if it may join the queue of key.
func (l *leader) checkQueue(request *wire.Lock, key []byte, hasPriority bool) *wire.ReadResult {
	maxWait := min(cmp.Or(time.Duration(request.MaxWaitMs)*time.Millisecond, maxQueueWait), maxQueueWait)
	switch {
	case request.HoldsLocks && l.advisory.CountWaiters(key) >= maxBoundedQueueLength:
		return &wire.ReadResult{Failure: wire.Failure_FAILURE_CONFLICT}
	case !request.HoldsLocks && !hasPriority && l.advisory.EstimateWait(key) > maxWait:
		return &wire.ReadResult{Failure: wire.Failure_FAILURE_LOCK_QUEUE_FULL, FailedKey: key}
	}
	return nil
}

// deferResumption counts a waiter, and returns a function that schedules resume,
// so that it never runs inside the advisory table.
func (l *leader) deferResumption(resume func()) func() {
	l.waiterCount++
	return func() {
		l.resumable = append(l.resumable, resume)
		l.replica.markDirty()
	}
}

// expediteTurn keeps t's record from waiting for the entry in flight, if that would delay a row's whole queue.
func (l *leader) expediteTurn(t *transaction) {
	if owner := t.request.GetLockOwner(); owner != 0 && l.advisory.IsAwaited(owner) {
		l.isEntryUrgent = true
	}
}

// waitForAdvisoryLocks returns true if t writes a key that another owner has
// locked, and so waits or is refused. Such writes run between two owners, so that
// neither starves the other.
//
// The owner may be waiting for a cross-shard transaction's locks on another shard.
// That transaction therefore waits only if it has failed before and the key has a
// queue, which a retry would meet again.
func (l *leader) waitForAdvisoryLocks(t *transaction) bool {
	// A transaction that has had its turn, or has locks of its own, goes ahead.
	if l.advisory.IsEmpty() || t.hasQueued || t.request.LockOwner != 0 {
		return false
	}
	for mutation := range t.claim.Mutations.All() {
		if !l.advisory.IsHeldByOther(mutation.Key, 0) {
			continue
		}
		if t.isCrossShard() {
			if isRetry := kv.Timestamp(t.request.Priority).Epoch() < t.id.Epoch(); !isRetry || l.advisory.CountWaiters(mutation.Key) == 0 {
				l.refuse(t, wire.Failure_FAILURE_CONFLICT, mutation.Key)
				return true
			}
			l.turnWaits = append(l.turnWaits, lockWait{t, l.env.Now() + crossShardTurnTimeout})
		}
		t.hasQueued = true
		l.startLockWait(t, mutation.Key)
		l.advisory.AwaitRelease(mutation.Key, l.deferResumption(func() { l.tryVote(t, nil) }))
		return true
	}
	return false
}
