package shard

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

const (
	// maxRenewalCount keeps a renewed wait below timing.LockWaitTimeout, also if each period ends a tick late.
	maxRenewalCount = int(timing.LockWaitTimeout/(timing.CrossShardGrantTimeout+timing.TickInterval)) - 1
	// maxAddBatchAge is the age from which an addBatch runs at the next release.
	maxAddBatchAge = 3 * timing.CrossShardGrantTimeout
)

// grantWait is a write's wait for an advisory lock that may be a deadlock.
type grantWait struct {
	lockWait
	// renewalCount is how often the wait may still be renewed.
	renewalCount int
	// owner and hadWriter describe the key when the wait began or was last renewed.
	owner     uint64
	hadWriter bool
}

// startGrantWait makes t a waiter of the lock with name, which covers key.
func (l *primaryLeader) startGrantWait(t *transaction, name, key []byte, renewalCount int) {
	// The empty key has a lock too.
	t.awaitedLock = append([]byte{}, name...)
	if l.startLockWait(t, key); t.isCrossShard() || t.request.LockOwner != 0 {
		l.grantWaits = append(l.grantWaits, l.newGrantWait(t, renewalCount))
	}
}

func (l *primaryLeader) newGrantWait(t *transaction, renewalCount int) grantWait {
	_, hasWriter := l.locks.FindWriter(t.awaitedLock, kv.MaxTimestamp)
	return grantWait{lockWait{t, l.env.Now() + timing.CrossShardGrantTimeout}, renewalCount, l.advisory.GetOwner(t.awaitedLock).Token, hasWriter}
}

// expireGrantWaits renews a wait while the lock makes progress: it has passed on, or its
// key has had an undecided write, so that the owner waited for earlier Adds or for its own commit.
func (l *primaryLeader) expireGrantWaits() {
	for len(l.grantWaits) > 0 && l.grantWaits[0].deadline <= l.env.Now() {
		wait := l.grantWaits[0]
		if l.grantWaits[0], l.grantWaits = (grantWait{}), l.grantWaits[1:]; wait.transaction.phase != phaseWaiting {
			continue
		}
		next := l.newGrantWait(wait.transaction, wait.renewalCount-1)
		if wait.renewalCount > 0 && (wait.hadWriter || next.hadWriter || next.owner != wait.owner) {
			l.grantWaits = append(l.grantWaits, next)
		} else {
			l.endGrantWait(wait.transaction)
		}
	}
}

// endGrantWait lets t go ahead of a younger owner, which fails validation and keeps its age. Otherwise t is refused.
func (l *primaryLeader) endGrantWait(t *transaction) {
	if l.advisory.IsHeld(t.awaitedLock) && !l.advisory.isHeldByOlder(t.awaitedLock, t.request) {
		l.tryVote(t, nil)
	} else {
		l.endLockWait(t)
	}
}

// addBatch holds the Adds without advisory locks that wait for one locked key. They run together between
// two owners, and the next owner then waits for their decisions. See journal/hot-rows.md.
type addBatch struct {
	key     []byte
	waiting waitList
	// runTime is zero until the first release after startTime.
	startTime, runTime time.Duration
}

// joinAddBatch returns true if t adds to a locked key, and now waits. That precedes the wait for the owners' own writes, which may follow each other without a pause.
func (l *primaryLeader) joinAddBatch(t *transaction) bool {
	if l.advisory.IsEmpty() || t.awaitedLock != nil || t.request.LockOwner != 0 {
		return false
	}
	for mutation := range t.claim.Mutations.All() {
		if mutation.Kind != kv.Add || !l.advisory.IsHeld(mutation.Key) {
			continue
		}
		batch := l.advisory.addBatches[string(mutation.Key)]
		if batch == nil {
			batch = &addBatch{key: append([]byte{}, mutation.Key...), startTime: l.env.Now()}
			l.advisory.addBatches[string(batch.key)] = batch
			l.advisory.awaitNextRelease(batch)
		}
		if l.waiters.hasCapacityBeside(len(batch.waiting)) {
			l.startGrantWait(t, batch.key, mutation.Key, maxRenewalCount)
			l.waiters.wait(&batch.waiting, func() { l.tryVote(t, nil) })
			return true
		}
	}
	return false
}

// awaitNextRelease lets further queued owners go first for as long as batch has waited for
// the first release. That wait includes the previous batch, so Adds and owners share the time about equally.
func (s *lockService) awaitNextRelease(batch *addBatch) {
	if !s.IsHeld(batch.key) {
		s.runAddBatch(batch)
		return
	}
	s.AwaitRelease(batch.key, func() {
		now := s.env.Now()
		if batch.runTime == 0 {
			batch.runTime = batch.startTime + min(2*(now-batch.startTime), maxAddBatchAge)
		}
		if now < batch.runTime && s.HasWaiters(batch.key) {
			s.waiters.resumeLater(func() { s.awaitNextRelease(batch) })
		} else {
			s.runAddBatch(batch)
		}
	})
}

func (s *lockService) runAddBatch(batch *addBatch) {
	delete(s.addBatches, string(batch.key))
	s.waiters.wake(&batch.waiting)
}

// hasWriteBeforeOwner reports whether key is locked, and a write that was let through before that grant still waits for the previous owner's.
// An owner that read the previous write at once would commit behind it and starve the waiting one, or be overtaken and fail validation.
func (l *primaryLeader) hasWriteBeforeOwner(key []byte) bool {
	if l.intents.count == 0 || !l.advisory.IsHeld(key) {
		return false
	}
	other, _, found := l.intents.claims.FindConflict(&locks.Claim{ReadKeys: [][]byte{key}})
	return found && other.awaitedLock != nil
}
