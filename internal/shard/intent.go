package shard

import (
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// A waiting transaction holds no lock, so a stream of Adds or readers, whose locks overlap in
// time, would keep it from ever voting. One that has to wait a second time therefore declares
// an intent, which holds back the younger transactions that conflict with it.

// intentTable holds the claims of those transactions until they vote. The zero value is empty.
type intentTable struct {
	claims *locks.Table[*transaction]
	count  int
}

func (table *intentTable) add(t *transaction) {
	if table.claims == nil {
		table.claims = locks.NewTable[*transaction]()
	}
	if t.intent == nil {
		t.intent, table.count = table.claims.Acquire(t), table.count+1
	}
}

func (table *intentTable) remove(t *transaction) {
	if t.intent != nil {
		table.claims.Release(t.intent)
		t.intent, table.count = nil, table.count-1
	}
}

// waitForIntents returns true if t must yield to the intent of another transaction, and so waits or is refused.
func (l *primaryLeader) waitForIntents(t *transaction) bool {
	if l.intents.count == 0 || t.intent != nil {
		return false
	}
	other, key, found := l.findBlockingIntent(t)
	switch {
	case !found:
		return false
	case t.isCrossShard() || t.request.LockOwner != 0:
		// The holder for which other waits may be waiting for t on another shard, and other may come to wait for t's advisory lock.
		l.voteNo(t, wire.Failure_FAILURE_CONFLICT, key)
	default:
		l.startLockWait(t, key)
		l.waiters.waitForRelease(other, func() { l.tryVote(t, nil) })
	}
	return true
}

// findBlockingIntent returns a transaction whose intent holds back t, and the key if the conflict is on one.
func (l *primaryLeader) findBlockingIntent(t *transaction) (other *transaction, key []byte, found bool) {
	owner := t.request.LockOwner
	if t.request.YieldsToWriters {
		other, key, found = l.intents.claims.FindConflict(&locks.Claim{ReadKeys: t.claim.ReadKeys, ReadRanges: t.claim.ReadRanges})
		if found && (owner == 0 || other.awaitedLock == nil || l.advisory.GetOwner(other.awaitedLock).Token != owner) {
			return other, key, true
		}
	}
	// The owner of an advisory lock goes ahead, because the other may be waiting for that lock.
	if owner != 0 {
		return nil, nil, false
	}
	other, key, found = l.intents.claims.FindConflict(&t.claim)
	return other, key, found && !isOlder(t, other)
}
