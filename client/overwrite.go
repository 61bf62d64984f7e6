package client

import (
	"bytes"
	"errors"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Cross-shard commits that overwrite one key abort each other even if they have not read it (wait-die), and each abort
// is a replicated record. So they queue for its advisory lock once it is contended. One-shard commits need
// no lock, because a leader pipelines them.

func isOverwrite(mutation *pb.Mutation) bool {
	return mutation.Kind == pb.Mutation_PUT || mutation.Kind == pb.Mutation_DELETE
}

func overwritesKey(mutations []*pb.Mutation, key []byte) bool {
	return slices.ContainsFunc(mutations, func(mutation *pb.Mutation) bool { return isOverwrite(mutation) && bytes.Equal(mutation.Key, key) })
}

func (c *committer) isCrossShard() bool { return len(c.appendShards(make([]uint32, 0, 2))) > 1 }

// recordWriteConflict follows advisoryLocks.recordConflict for a commit that has failed on key.
func (u *update) recordWriteConflict(key []byte) {
	if u.locks.conflictCount < escalationConflictCount || len(u.locks.lockSet) >= maxContendedKeyCount {
		return
	}
	if overwritesKey(u.commit.Mutations, key) && !containsKey(u.commit.ReadKeys, key) && u.isCrossShard() {
		u.locks.lockSet = appendMissingKeys(u.locks.lockSet, [][]byte{key})
		u.client.pool.hotKeys.requireLocking(key)
	}
}

// findHotOverwrites returns the keys that the commit must lock first, or a conflict if it has read a key without
// the lock and that lock's queue is full. The owner would then change the key before the vote.
func (u *update) findHotOverwrites() (keys [][]byte, conflict *Error) {
	hotKeys := &u.client.pool.hotKeys
	if u.locks.owner != 0 || hotKeys.isEmpty() || len(u.commit.Mutations) > maxSearchedKeyCount {
		return nil, nil
	}
	now := time.Now()
	for _, mutation := range u.commit.Mutations {
		switch entry := hotKeys.getEntry(mutation.Key); {
		case !isOverwrite(mutation):
		case !containsKey(u.commit.ReadKeys, mutation.Key):
			if now.Before(entry.lockingExpiry) && u.isCrossShard() {
				keys = append(keys, mutation.Key)
			}
		case now.Before(entry.refusal.expiry):
			return nil, &Error{Kind: ErrConflict, Message: "other transactions are queued for the lock on the key", Key: bytes.Clone(mutation.Key)}
		}
	}
	return keys, nil
}

// lockAndCommit is runCommit after taking the locks that the attempt's reads have not taken.
func (u *update) lockAndCommit(e *exchange) *Error {
	keys, conflict := u.findHotOverwrites()
	if conflict != nil {
		return conflict
	}
	if u.locks.owner == 0 && len(keys)+len(u.locks.lockSet) > 0 {
		// The commit does not depend on this read, so it keeps its own read point, or none.
		source := reader{client: u.client, exchange: e, locks: &u.locks, isRetry: u.failureCount > 0, hasUnconfirmedRows: &u.attempt.hasUnconfirmedRows}
		keys = u.locks.recordRequest(appendMissingKeys(nil, keys))
		if _, err := source.get(e.ctx, keys, lockRequest{locks: &u.locks, keyCount: len(keys)}); err != nil {
			failure, _ := errors.AsType[*Error](err)
			final := *failure
			// The read has had its retries.
			final.isFinal = true
			return &final
		}
		u.commit.LockOwner = u.locks.owner
	}
	return u.runCommit(e)
}
