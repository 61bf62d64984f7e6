package shard

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// lockMemoryDivisor relates the memory of a worker's advisory locks to its budget.
const lockMemoryDivisor = 8

// lockRequest is a wire.Lock in progress.
type lockRequest struct {
	from    kv.NodeID
	request *wire.Lock
	// round confirms request.Read. It runs while the request is queued.
	round    uint64
	deadline time.Duration
}

// lockService queues, grants and refuses a leader's wire.Lock requests.
type lockService struct {
	*locks.Advisory
	env     actor.Env
	waits   advisoryWaitTable
	waiters *waiterQueue
	// addBatches is indexed by key.
	addBatches map[string]*addBatch
	// onGrant answers a request that has all of its locks.
	onGrant func(lockRequest)
}

func newLockService(env actor.Env, budget *locks.Budget, waiters *waiterQueue, onGrant func(lockRequest)) *lockService {
	return &lockService{
		Advisory: locks.NewAdvisory(timing.AdvisoryLockTTL, budget), env: env, waiters: waiters, addBatches: map[string]*addBatch{}, onGrant: onGrant,
	}
}

// releaseLater frees the locks of owner after the waiters that are ready have run.
func (s *lockService) releaseLater(owner uint64) {
	s.waiters.resumeLater(func() { s.Release(owner, s.env.Now()) })
}

// receiveLock takes or releases the advisory locks of GetForUpdate.
func (s *lockService) receiveLock(from kv.NodeID, request *wire.Lock, round uint64) {
	if request.IsRenewal {
		s.Renew(request.Owner, s.env.Now())
		return
	}
	received := lockRequest{from: from, request: request, round: round, deadline: s.env.Now() + time.Duration(request.TimeoutMs)*time.Millisecond}
	if wait := s.waits.byOwner[request.Owner]; wait != nil {
		if !request.Unlock && request.HoldsLocks == wait.request.HoldsLocks && slices.EqualFunc(wait.request.Keys, request.Keys, bytes.Equal) {
			// A retransmission or a client's retry keeps its position in the queue.
			if from != wait.from || request.RequestId != wait.request.RequestId {
				wait.lockRequest = received
				s.waits.put(wait)
			}
			return
		}
		// The answer ends the gateway's retransmissions.
		s.cancelWait(wait, wire.Failure_FAILURE_CONFLICT, nil)
	}
	switch {
	case request.Unlock:
		s.Release(request.Owner, s.env.Now())
	case s.waiters.count+len(s.waits.byOwner) >= maxWaiterCount:
		s.refuseLock(received, wire.Failure_FAILURE_OVERLOADED, nil)
	default:
		s.acquireLocks(received)
	}
}

// acquireLocks takes or renews the locks of received. After a wait it is called again from the start.
func (s *lockService) acquireLocks(received lockRequest) {
	request, now := received.request, s.env.Now()
	owner := locks.Owner{
		Token: request.Owner, Priority: request.Priority, Gateway: received.from, Caller: request.Caller, HoldTime: time.Duration(request.HoldMs) * time.Millisecond,
	}
	var awaited []*awaitedLock
	for _, requested := range request.Keys {
		switch key := s.FindLockName(requested, owner); {
		case !s.HasRoom(owner) && !s.IsHeld(key):
			// Validation needs no lock. A refusal would fail a transaction whose locks alone exceed the share, on every attempt.
			continue
		case s.TryAcquire(key, requested, owner, now):
			if !request.HoldsLocks || !s.HasSuccessor(key) {
				continue
			}
			s.refuseLock(received, wire.Failure_FAILURE_CONFLICT, requested)
		case request.HoldsLocks && s.CanSucceed(key, owner):
			awaited = append(awaited, &awaitedLock{locks.Waiter{Requested: requested}, key})
			continue
		case kv.ComputeLockTimeout(s.EstimateWait(key, owner)) > received.deadline-now:
			s.refuseLock(received, wire.Failure_FAILURE_LOCK_QUEUE_FULL, requested)
		case request.HoldsLocks:
			s.refuseLock(received, wire.Failure_FAILURE_CONFLICT, requested)
		default:
			lock := &awaitedLock{locks.Waiter{Requested: requested}, key}
			s.awaitLock(s.startWait(received, owner), lock)
			s.Enqueue(key, &lock.Waiter)
		}
		return
	}
	if len(awaited) == 0 {
		s.onGrant(received)
		return
	}
	// Under overload the oldest owner is close to its deadline, and the others have yielded to it.
	received.deadline = max(received.deadline, now+timing.AdvisoryLockTTL)
	wait := s.startWait(received, owner)
	for _, lock := range awaited {
		// The request may name a lock twice, and is then its successor already.
		if s.CanSucceed(lock.key, owner) {
			s.waitAsSuccessor(wait, lock)
		}
	}
}

// waitAsSuccessor wounds the current owner of lock, which may be waiting for another one.
func (s *lockService) waitAsSuccessor(wait *advisoryWait, lock *awaitedLock) {
	s.awaitLock(wait, lock)
	if current, replaced := s.SetSuccessor(lock.key, &lock.Waiter); replaced != nil {
		s.cancelWait(s.waits.byOwner[replaced.Owner.Token], wire.Failure_FAILURE_CONFLICT, replaced.Requested)
	} else {
		s.env.Send(current.Gateway, &wire.Wound{Shard: wait.request.Shard, Owner: current.Token, Key: s.GetRequested(lock.key)})
	}
}

func (s *lockService) startWait(received lockRequest, owner locks.Owner) *advisoryWait {
	wait := &advisoryWait{lockRequest: received, Owner: owner, startTime: s.env.Now()}
	s.waits.put(wait)
	return wait
}

// awaitLock adds lock to those after whose grants wait continues.
func (s *lockService) awaitLock(wait *advisoryWait, lock *awaitedLock) {
	wait.awaited, wait.pendingCount = append(wait.awaited, lock), wait.pendingCount+1
	lock.Owner, lock.Resume = wait.Owner, func() {
		if wait.pendingCount--; wait.pendingCount > 0 {
			return
		}
		s.waiters.resumeLater(func() {
			if s.waits.remove(wait) {
				s.acquireLocks(wait.lockRequest)
			}
		})
	}
}

// cancelWait removes wait from its queues, and answers its request.
func (s *lockService) cancelWait(wait *advisoryWait, failure wire.Failure, failedKey []byte) {
	for _, lock := range wait.awaited {
		s.Cancel(lock.key, &lock.Waiter)
	}
	s.waits.remove(wait)
	s.refuseLock(wait.lockRequest, failure, failedKey)
}

func (s *lockService) refuseLock(received lockRequest, failure wire.Failure, failedKey []byte) {
	s.env.Send(received.from, &wire.ReadResult{Shard: received.request.Shard, RequestId: received.request.RequestId, Failure: failure, FailedKey: failedKey})
}

// tick expires locks, and refuses the waiters whose queue was slower than estimated, so
// that no lock grant goes to a caller that is about to time out.
func (s *lockService) tick() {
	now := s.env.Now()
	s.Expire(now)
	s.waits.expire(now, func(wait *advisoryWait) {
		if !wait.request.HoldsLocks || now-wait.startTime < timing.MaxLockWait {
			index := max(0, slices.IndexFunc(wait.awaited, func(lock *awaitedLock) bool { return s.GetOwner(lock.key).Token != wait.Owner.Token }))
			s.cancelWait(wait, wire.Failure_FAILURE_LOCK_QUEUE_FULL, wait.awaited[index].Requested)
			return
		}
		// No request can wait longer, so a retry would again meet a younger owner on one of the keys.
		for _, lock := range wait.awaited {
			s.Preempt(lock.key, &lock.Waiter, now)
		}
	})
}

// findBlockingLock returns the name of a lock that holds back request's write of key.
// A transaction with locks of its own yields only to an older owner.
func (s *lockService) findBlockingLock(request *wire.Prepare, key []byte) (name []byte, found bool) {
	switch {
	case request.LockOwner != 0 && s.isHeldByOlder(key, request) && !s.winsTieBreak(key, request):
		return key, true
	case request.LockOwner != 0:
		return s.FindRangeLock(key, request.LockOwner, max(request.Priority, 1)-1)
	case s.IsHeld(key):
		return key, true
	default:
		return s.FindRangeLock(key, 0, math.MaxUint64)
	}
}

// winsTieBreak reports whether request goes ahead of the older owner of key. A commit with the default priority is
// younger in each attempt, so two such owners would always yield to each other. Their tokens order them instead.
func (s *lockService) winsTieBreak(key []byte, request *wire.Prepare) bool {
	owner := s.GetOwner(key)
	return request.HasDefaultPriority && !s.HasExplicitPriority(owner) && request.LockOwner < owner.Token
}

// isHeldByOlder reports whether the lock with name belongs to a transaction that is older than request.
func (s *lockService) isHeldByOlder(name []byte, request *wire.Prepare) bool {
	owner := s.GetOwner(name)
	if request.LockOwner != 0 {
		owner.Priority = s.GetOwnerCommitPriority(owner)
	}
	return owner.Token != 0 && owner.Token != request.LockOwner && owner.Priority < s.GetCommitPriority(request.LockOwner, request.Priority)
}
