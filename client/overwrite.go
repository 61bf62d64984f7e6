package client

import (
	"bytes"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// Cross-shard commits that overwrite one key abort each other even if they have not read it (wait-die), and each abort
// is a replicated record. So a Client sends them one at a time once the key is contended, and they back off from
// other clients. An advisory lock would also refuse the key's Adds. One-shard commits are pipelined by their leader.

func isOverwrite(mutation *pb.Mutation) bool {
	return mutation.Kind == pb.Mutation_PUT || mutation.Kind == pb.Mutation_DELETE
}

func overwritesKey(mutations []*pb.Mutation, key []byte) bool {
	return slices.ContainsFunc(mutations, func(mutation *pb.Mutation) bool { return isOverwrite(mutation) && bytes.Equal(mutation.Key, key) })
}

func (c *committer) isCrossShard() bool { return len(c.appendShards(make([]uint32, 0, 2))) > 1 }

// recordWriteConflict follows a conflict of the attempt, and may lengthen its backoff.
func (u *update) recordWriteConflict(conflict *Error) {
	if u.locks.conflictCount < escalationConflictCount || u.commit.LockOwner != 0 || containsKey(u.commit.ReadKeys, conflict.Key) {
		return
	}
	if overwritesKey(u.commit.Mutations, conflict.Key) && u.isCrossShard() {
		u.client.pool.hotKeys.addWriteQueue(conflict.Key)
		conflict.minRetryDelay = computeBackoff(timing.MinConflictBackoff, timing.MaxWriteConflictBackoff, u.conflictCount)
	}
}

// checkHotKeys returns the first key of the commit that has a writeQueue. It returns a conflict instead if the commit
// has read and overwrites a key whose lock queue is full, because that lock's owner would change it before the vote.
func (u *update) checkHotKeys() (queuedKey []byte, conflict *Error) {
	hotKeys := &u.client.pool.hotKeys
	if u.locks.owner != 0 || hotKeys.isEmpty() {
		return nil, nil
	}
	now := time.Now()
	for _, mutation := range u.commit.Mutations[:min(len(u.commit.Mutations), maxSearchedKeyCount)] {
		switch entry := hotKeys.getEntry(mutation.Key); {
		case !isOverwrite(mutation):
		case !containsKey(u.commit.ReadKeys, mutation.Key):
			if entry.writes != nil && queuedKey == nil && u.isCrossShard() {
				queuedKey = mutation.Key
			}
		case now.Before(entry.refusal.expiry):
			return nil, &Error{Kind: ErrConflict, Message: "other transactions are queued for the lock on the key", Key: bytes.Clone(mutation.Key)}
		}
	}
	return queuedKey, nil
}

// queueAndCommit is runCommit after any wait in a writeQueue.
func (u *update) queueAndCommit(e *exchange) *Error {
	key, failure := u.checkHotKeys()
	if key != nil && u.writer == nil {
		if conn := u.client.pool.routes.Load().findRoute(destination{shard: anyShard}).conn; conn != nil {
			// The wait counts as age, so that the commit waits for the key's Adds instead of yielding to them.
			u.recordPriority(Timestamp(kv.Epoch(conn.epoch.Load().value).Timestamp()))
		}
		u.writer, failure = u.client.waitInWriteQueue(e.ctx, key)
	}
	if failure != nil {
		return failure
	}
	return u.runCommit(e)
}

func (u *update) leaveWriteQueue() {
	if u.writer != nil {
		u.client.pool.hotKeys.removeWriter(u.writer)
		u.writer = nil
	}
}
