package shard

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/locks"
)

// A pending write is a Put or Delete whose commit record this leader has appended
// and not yet applied. A read that asks for it may return it, and another transaction
// may vote behind it, so that a hot row does not wait for replication (C6).
//
// That is safe because a log that has a record of this leader has all its earlier
// ones: the successor's vote is applied only after the pending write has
// committed. Other leaders, whose logs may lack it, refuse this leader's token.

// maxPipelinedKeyCount bounds the search for pending writes, which is quadratic.
const maxPipelinedKeyCount = 32

// publishPendingWrites follows the appending of the record that commits t. It
// passes t's advisory locks to their next owners.
func (l *primaryLeader) publishPendingWrites(t *transaction, commitTimestamp kv.Timestamp) {
	t.commitTimestamp = commitTimestamp
	l.waiters.wake(&t.waiters)
	if owner := t.request.GetLockOwner(); owner != 0 {
		l.lastOwnerCommit = max(l.lastOwnerCommit, commitTimestamp)
		l.advisory.releaseLater(owner)
	}
}

// findPendingWrite returns t's pending write of key.
func (t *transaction) findPendingWrite(key []byte) (kv.Mutation, bool) {
	if t.commitTimestamp == 0 {
		return kv.Mutation{}, false
	}
	count := 0
	for mutation := range t.claim.Mutations.All() {
		if slices.Equal(mutation.Key, key) {
			return mutation, mutation.Kind != kv.Add
		}
		if count++; count == maxPipelinedKeyCount {
			break
		}
	}
	return kv.Mutation{}, false
}

// waitForLocks returns true if t conflicts with a lock, and so waits or is
// refused. The lock of a pending write is no conflict for a Put or Delete, nor
// for a read that has observed it.
func (l *primaryLeader) waitForLocks(t *transaction) bool {
	holder, key, found := l.locks.FindConflictOfKeys(l.keys)
	if found && holder.commitTimestamp != 0 && len(t.claim.ReadRanges) == 0 && len(t.claim.ReadKeys) <= maxPipelinedKeyCount {
		if key, isStale := l.validator.findOverwrittenRead(t); isStale {
			l.voteNo(t, wire.Failure_FAILURE_CONFLICT, key)
			return true
		}
		holder, key, found = l.validator.findBlockingLock(t, holder, key)
	}
	if found {
		l.waitOrDie(t, holder, key)
	}
	return found
}

// findOverwrittenRead is validateReads for the commits that are not applied yet.
func (v *validator) findOverwrittenRead(t *transaction) ([]byte, bool) {
	for _, key := range t.request.ReadKeys {
		if writer, found := v.locks.FindWriter(key, kv.MaxTimestamp); found && writer.commitTimestamp > kv.Timestamp(t.request.StartTimestamp) {
			return key, true
		}
	}
	return nil, false
}

// findBlockingLock is FindConflict without the pending writes that t may follow.
// If t is too large for that, it returns the conflict that the caller has found.
//
// The newest conflicting lock of each key suffices: a pending write conflicts
// with every older lock on its key, so those are pending writes too.
func (v *validator) findBlockingLock(t, firstHolder *transaction, firstKey []byte) (*transaction, []byte, bool) {
	findHolder := func(claim locks.Claim, key []byte, needsAppliedRow bool) (*transaction, bool) {
		holder, _, found := v.locks.FindConflict(&claim)
		if !found || needsAppliedRow {
			return holder, found
		}
		_, isPending := holder.findPendingWrite(key)
		return holder, !isPending
	}
	for index, key := range t.claim.ReadKeys {
		isCondition := index >= len(t.request.ReadKeys)
		if holder, blocks := findHolder(locks.Claim{ReadKeys: [][]byte{key}}, key, isCondition); blocks {
			return holder, key, true
		}
	}
	count := 0
	for mutation := range t.claim.Mutations.All() {
		if count++; count > maxPipelinedKeyCount {
			return firstHolder, firstKey, true
		}
		// A Delete has the lock mode of a Put, and no value to copy.
		probe := mutation
		if mutation.Kind == kv.Put {
			probe = kv.Mutation{Kind: kv.Delete, Key: mutation.Key}
		}
		if holder, blocks := findHolder(locks.Claim{Mutations: kv.Mutations(nil).Append(probe)}, mutation.Key, mutation.Kind == kv.Add); blocks {
			return holder, mutation.Key, true
		}
	}
	return nil, nil, false
}
