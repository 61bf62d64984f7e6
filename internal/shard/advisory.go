package shard

import (
	"bytes"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (l *primaryLeader) receiveLock(from kv.NodeID, request *wire.Lock) {
	switch {
	case request.Read == nil:
		l.advisory.receiveLock(from, request, 0)
	case l.reads.slowReads.isRunning(from, request.Read):
		// The owner may have committed after a relayed read, and would never release the lock again.
	default:
		l.advisory.receiveLock(from, request, l.confirmations.requestRound(request.Read))
	}
}

func (l *primaryLeader) answerLock(received lockRequest) {
	request := received.request
	if request.Read != nil && (request.Read.FetchSequence != 0 || l.validator.isUnchanged(request.Read)) {
		rd := l.reads.newRead(received.from, request.Read, l)
		if rd.result.Timestamp = request.Read.Timestamp; request.Read.FetchSequence != 0 {
			// The previous owner may have written only other keys, for which this read does not wait.
			rd.at = max(rd.at, l.lastOwnerCommit)
		}
		if mayRelay(request) {
			rd.relayedLock = request
		}
		rd.serveAsLeader(received.round)
		return
	}
	grant := &wire.ReadResult{Shard: request.Shard, RequestId: request.RequestId, HasPendingWrites: slices.ContainsFunc(request.Keys, l.validator.hasUndecidedWriter)}
	if request.Timeline == l.timeline {
		grant.Timestamp = uint64(l.maxTimestamp)
	}
	l.env.Send(received.from, grant)
}

// releaseAtVote passes on the advisory locks of a cross-shard transaction before its decision, so that
// the next owner gets its other locks and its timestamp meanwhile. Its read then waits for that decision.
func (l *primaryLeader) releaseAtVote(t *transaction) {
	if owner := t.request.LockOwner; owner != 0 && l.advisory.MayReleaseEarly(owner, t.claim.Mutations) {
		l.advisory.releaseLater(owner)
	}
}

// expediteGrant keeps t's record from waiting for the entry in flight, if that would delay a row's whole queue.
// That row may be on another shard.
func (l *primaryLeader) expediteGrant(t *transaction) {
	if owner := t.request.GetLockOwner(); owner != 0 && (t.isCrossShard() && t.phase == phaseVoting || l.advisory.IsAwaited(owner)) {
		l.isEntryUrgent = true
	}
}

// waitForAdvisoryLocks returns true if t writes a key that another owner has
// locked, and so waits or is refused. Such writes run between two owners, so that
// neither starves the other.
func (l *primaryLeader) waitForAdvisoryLocks(t *transaction) bool {
	if l.advisory.IsEmpty() {
		return false
	}
	for mutation := range t.claim.Mutations.All() {
		name, isLocked := l.advisory.findBlockingLock(t.request, mutation.Key)
		switch {
		case !isLocked:
			continue
		case t.awaitedLock == nil && l.mayAwaitRelease(t, name, mutation.Key):
			l.awaitRelease(t, name, mutation.Key)
		case t.awaitedLock == nil || l.isLockOfOlderRetry(t, name):
			l.voteNo(t, wire.Failure_FAILURE_CONFLICT, mutation.Key)
		default:
			// A transaction that has had its lock grant goes ahead.
			continue
		}
		return true
	}
	return false
}

// mayAwaitRelease reports whether t may wait for the lock with name, which covers key. Its owner may be waiting for t's
// advisory locks, or for a cross-shard transaction's locks on another shard. Such a t therefore waits only
// if the lock has a queue, which a retry would meet again, or if t will go ahead of a younger owner.
func (l *primaryLeader) mayAwaitRelease(t *transaction, name, key []byte) bool {
	switch {
	case !l.waiters.hasCapacityBeside(l.advisory.GetWriterCount(name)):
		return false
	case t.request.LockOwner != 0:
		return bytes.Equal(name, key) && l.advisory.HasWaiters(name)
	case t.isCrossShard():
		isRetry := kv.Timestamp(t.request.Priority).Epoch() < t.id.Epoch()
		return isRetry && (l.advisory.HasWaiters(name) || !l.advisory.isHeldByOlder(name, t.request))
	default:
		return true
	}
}

// isLockOfOlderRetry reports whether t has not waited for the lock with name, whose older owner has failed before.
func (l *primaryLeader) isLockOfOlderRetry(t *transaction, name []byte) bool {
	return !bytes.Equal(name, t.awaitedLock) && l.advisory.GetOwner(name).HoldTime > 0 && l.advisory.isHeldByOlder(name, t.request)
}

func (l *primaryLeader) awaitRelease(t *transaction, name, key []byte) {
	l.startGrantWait(t, name, key, 0)
	var waiting waitList
	l.waiters.wait(&waiting, func() { l.tryVote(t, nil) })
	l.advisory.AwaitRelease(name, func() { l.waiters.wake(&waiting) })
}
