package shard

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// lockRequest is a wire.Lock in progress.
type lockRequest struct {
	from    kv.NodeID
	request *wire.Lock
	// round confirms request.Read. It runs while the request is queued.
	round    uint64
	deadline time.Duration
}

// receiveLock takes or releases the advisory locks of GetForUpdate.
func (l *primaryLeader) receiveLock(from kv.NodeID, request *wire.Lock) {
	received := lockRequest{from: from, request: request, deadline: l.env.Now() + time.Duration(request.TimeoutMs)*time.Millisecond}
	if request.Read != nil {
		// The owner may have committed after a relayed read, and would never release the lock again.
		if l.replica.worker.slowReads.isRunning(from, request.Read) {
			return
		}
		received.round = l.requestConfirmation(request.Read)
	}
	if wait := l.advisoryWaits.byOwner[request.Owner]; wait != nil {
		if !request.Unlock && request.HoldsLocks == wait.request.HoldsLocks && slices.EqualFunc(wait.request.Keys, request.Keys, bytes.Equal) {
			// A retransmission or a client's retry keeps its position in the queue.
			if from != wait.from || request.RequestId != wait.request.RequestId {
				wait.lockRequest = received
				l.advisoryWaits.put(wait)
			}
			return
		}
		// The answer ends the gateway's retransmissions.
		l.cancelAdvisoryWait(wait, wire.Failure_FAILURE_CONFLICT, nil)
	}
	switch {
	case request.Unlock:
		l.advisory.Release(request.Owner, l.env.Now())
	case l.waiterCount+len(l.advisoryWaits.byOwner) >= maxWaiterCount:
		l.refuseLock(received, wire.Failure_FAILURE_OVERLOADED, nil)
	default:
		l.acquireAdvisoryLocks(received)
	}
}

// acquireAdvisoryLocks takes or renews the locks of received. After a wait it is called again from the start.
func (l *primaryLeader) acquireAdvisoryLocks(received lockRequest) {
	request, now := received.request, l.env.Now()
	owner := locks.Owner{Token: request.Owner, Priority: request.Priority, Gateway: received.from, HoldTime: time.Duration(request.HoldMs) * time.Millisecond}
	for _, requested := range request.Keys {
		switch key := l.advisory.FindLockName(requested, owner); {
		case l.advisory.TryAcquire(key, requested, owner, now):
			if !request.HoldsLocks || !l.advisory.HasSuccessor(key) {
				continue
			}
			l.refuseLock(received, wire.Failure_FAILURE_CONFLICT, requested)
		case request.HoldsLocks && l.advisory.CanSucceed(key, owner):
			// Under overload the oldest owner is close to its deadline, and the others have yielded to it.
			received.deadline = max(received.deadline, now+timing.AdvisoryLockTTL)
			l.waitAsSuccessor(key, l.startAdvisoryWait(received, owner, key, requested))
		case kv.ComputeLockTimeout(l.advisory.EstimateWait(key, owner)) > received.deadline-now:
			l.refuseLock(received, wire.Failure_FAILURE_LOCK_QUEUE_FULL, requested)
		case request.HoldsLocks:
			l.refuseLock(received, wire.Failure_FAILURE_CONFLICT, requested)
		default:
			l.advisory.Enqueue(key, l.startAdvisoryWait(received, owner, key, requested))
		}
		return
	}
	if request.Read != nil {
		rd := l.replica.newRead(received.from, request.Read, l)
		if mayRelay(request, l.replica.worker.site) {
			rd.relayedLock = request
		}
		rd.serveAsLeader(received.round)
		return
	}
	grant := &wire.ReadResult{Shard: request.Shard, RequestId: request.RequestId, HasPendingWrites: slices.ContainsFunc(request.Keys, l.hasUndecidedWriter)}
	if request.Timeline == l.timeline {
		grant.Timestamp = uint64(l.maxTimestamp)
	}
	l.env.Send(received.from, grant)
}

func (l *primaryLeader) hasUndecidedWriter(key []byte) bool {
	writer, found := l.locks.FindWriter(key, kv.MaxTimestamp)
	return found && writer.commitTimestamp == 0
}

// releaseAtVote passes on the advisory locks of a cross-shard transaction before its decision, so that
// the next owner gets its other locks and its timestamp meanwhile. Its read then waits for that decision.
func (l *primaryLeader) releaseAtVote(t *transaction) {
	if owner := t.request.LockOwner; owner != 0 && l.advisory.MayReleaseEarly(owner) {
		l.resumeLater(func() { l.advisory.Release(owner, l.env.Now()) })
	}
}

// waitAsSuccessor wounds the current owner of key, which may be waiting for another lock.
func (l *primaryLeader) waitAsSuccessor(key []byte, waiter *locks.Waiter) {
	if current, replaced := l.advisory.SetSuccessor(key, waiter); replaced != nil {
		l.cancelAdvisoryWait(l.advisoryWaits.byOwner[replaced.Owner.Token], wire.Failure_FAILURE_CONFLICT, replaced.Requested)
	} else {
		l.env.Send(current.Gateway, &wire.Wound{Shard: uint32(l.replica.shard), Owner: current.Token, Key: l.advisory.GetRequested(key)})
	}
}

func (l *primaryLeader) startAdvisoryWait(received lockRequest, owner locks.Owner, key, requested []byte) *locks.Waiter {
	wait := &advisoryWait{lockRequest: received, key: key}
	wait.Owner, wait.Requested = owner, requested
	wait.Resume = func() {
		l.resumeLater(func() {
			if l.advisoryWaits.remove(wait) {
				l.acquireAdvisoryLocks(wait.lockRequest)
			}
		})
	}
	l.advisoryWaits.put(wait)
	return &wait.Waiter
}

// cancelAdvisoryWait removes wait from its queue, and answers its request.
func (l *primaryLeader) cancelAdvisoryWait(wait *advisoryWait, failure wire.Failure, failedKey []byte) {
	l.advisory.Cancel(wait.key, &wait.Waiter)
	l.advisoryWaits.remove(wait)
	l.refuseLock(wait.lockRequest, failure, failedKey)
}

func (l *primaryLeader) refuseLock(received lockRequest, failure wire.Failure, failedKey []byte) {
	l.env.Send(received.from, &wire.ReadResult{Shard: received.request.Shard, RequestId: received.request.RequestId, Failure: failure, FailedKey: failedKey})
}

// expireAdvisoryWaits refuses the waiters whose queue was slower than estimated, so
// that no lock grant goes to a caller that is about to time out.
func (l *primaryLeader) expireAdvisoryWaits() {
	l.advisoryWaits.expire(l.env.Now(), func(wait *advisoryWait) {
		l.cancelAdvisoryWait(wait, wire.Failure_FAILURE_LOCK_QUEUE_FULL, wait.Requested)
	})
}

// resumeLater schedules resume, so that it never runs inside the advisory table.
func (l *primaryLeader) resumeLater(resume func()) {
	l.waitForRelease(nil, resume)
	l.replica.markDirty()
}

// expediteGrant keeps t's record from waiting for the entry in flight, if that would delay a row's whole queue.
func (l *primaryLeader) expediteGrant(t *transaction) {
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
func (l *primaryLeader) waitForAdvisoryLocks(t *transaction) bool {
	// A transaction that has had its lock grant goes ahead.
	if l.advisory.IsEmpty() || t.hasQueued {
		return false
	}
	for mutation := range t.claim.Mutations.All() {
		name, isLocked := l.findAdvisoryLock(t.request, mutation.Key)
		if !isLocked {
			continue
		}
		if t.request.LockOwner != 0 {
			// The older owner may be waiting for one of t's locks.
			l.voteNo(t, wire.Failure_FAILURE_CONFLICT, mutation.Key)
			return true
		}
		if t.isCrossShard() {
			if isRetry := kv.Timestamp(t.request.Priority).Epoch() < t.id.Epoch(); !isRetry || !l.advisory.HasWaiters(name) {
				l.voteNo(t, wire.Failure_FAILURE_CONFLICT, mutation.Key)
				return true
			}
			l.grantWaits = append(l.grantWaits, lockWait{t, l.env.Now() + timing.CrossShardGrantTimeout})
		}
		t.hasQueued = true
		l.startLockWait(t, mutation.Key)
		l.waiterCount++
		l.advisory.AwaitRelease(name, func() {
			l.waiterCount--
			l.resumeLater(func() { l.tryVote(t, nil) })
		})
		return true
	}
	return false
}

// findAdvisoryLock returns the name of a lock that holds back request's write of key.
// A transaction with locks of its own yields only to the range of an older one.
func (l *primaryLeader) findAdvisoryLock(request *wire.Prepare, key []byte) (name []byte, found bool) {
	switch {
	case request.LockOwner != 0:
		return l.advisory.FindRangeLock(key, request.LockOwner, max(request.Priority, 1)-1)
	case l.advisory.IsHeld(key):
		return key, true
	default:
		return l.advisory.FindRangeLock(key, 0, math.MaxUint64)
	}
}
