package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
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
		rd.result.Timestamp = request.Read.Timestamp
		if mayRelay(request, l.site.SiteState) {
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
	if owner := t.request.LockOwner; owner != 0 && l.advisory.MayReleaseEarly(owner) {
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
		name, isLocked := l.advisory.findBlockingLock(t.request, mutation.Key)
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
		var waiting waitList
		l.waiters.wait(&waiting, func() { l.tryVote(t, nil) })
		l.advisory.AwaitRelease(name, func() { l.waiters.wake(&waiting) })
		return true
	}
	return false
}
