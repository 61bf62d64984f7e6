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

// waitForIntents returns true if t conflicts with the intent of an older transaction, and so waits or is refused.
func (l *primaryLeader) waitForIntents(t *transaction) bool {
	// The owner of an advisory lock goes ahead, because the other may be waiting for that lock.
	// One that yields to writers does so only if that is the case, or its reads could starve them.
	if l.intents.count == 0 || t.intent != nil || t.request.LockOwner != 0 && !t.request.YieldsToWriters {
		return false
	}
	older, key, found := l.intents.claims.FindConflict(&t.claim)
	switch {
	case !found || isOlder(t, older):
		return false
	case t.request.LockOwner != 0 && l.advisory.GetOwner(older.awaitedLock).Token == t.request.LockOwner:
		return false
	case t.isCrossShard():
		// The holder for which older waits may be waiting for t on another shard.
		l.voteNo(t, wire.Failure_FAILURE_CONFLICT, key)
	default:
		l.startLockWait(t, key)
		l.waiters.waitForRelease(older, func() { l.tryVote(t, nil) })
	}
	return true
}
