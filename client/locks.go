package client

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	// After escalationConflictCount conflicts, an Update locks its contended keys
	// before it reads, so that it cannot starve.
	escalationConflictCount = 2
	maxContendedKeyCount    = 16
)

// advisoryLocks tracks the GetForUpdate locks of an attempt, and the contended keys of its Update.
// They only order the writers of a key: safety rests on validation at commit.
type advisoryLocks struct {
	// owner is zero until the first lock is requested.
	owner uint64
	// held has the keys that may be locked.
	held [][]byte
	// contended has the keys that caused conflicts, sorted so that all
	// transactions lock them in the same order.
	contended     [][]byte
	conflictCount int
}

// lockRequest asks a read to lock its first keyCount keys. The zero value locks nothing.
type lockRequest struct {
	owner    uint64
	keyCount int
	// holdsLocks bounds the wait.
	holdsLocks bool
}

// recordRequest returns the request that locks keys, or none if they are the escalated keys and already locked.
func (locks *advisoryLocks) recordRequest(keys [][]byte) lockRequest {
	holdsLocks, escalated := len(locks.held) > 0, locks.getEscalatedKeys()
	if holdsLocks && !slices.ContainsFunc(keys, func(key []byte) bool { return !containsKey(escalated, key) }) {
		return lockRequest{}
	}
	if locks.owner == 0 {
		locks.owner = rand.Uint64() | 1
	}
	for _, key := range keys {
		locks.held = append(locks.held, bytes.Clone(key))
	}
	// An Update that cannot escalate further must wait, or it would starve.
	return lockRequest{owner: locks.owner, keyCount: len(keys), holdsLocks: holdsLocks && len(locks.contended) < maxContendedKeyCount}
}

// computeMaxLockWaitMs leaves half of the time until the deadline of ctx for the
// rest of the transaction. Without a deadline it returns zero, the server's limit.
func computeMaxLockWaitMs(ctx context.Context) uint32 {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return 0
	}
	return uint32(min(max(time.Until(deadline).Milliseconds()/2, 1), math.MaxUint32))
}

// recordRefusal makes the next attempt start by locking key, which was too contended to wait for.
func (locks *advisoryLocks) recordRefusal(key []byte) {
	locks.conflictCount = max(locks.conflictCount, escalationConflictCount)
	locks.contended = sortUniqueKeys(append(locks.contended, bytes.Clone(key)))
}

// recordConflict notes the conflicting key or, if the server named none, the keys read.
func (locks *advisoryLocks) recordConflict(key []byte, readKeys [][]byte) {
	locks.conflictCount++
	for _, readKey := range readKeys {
		if len(locks.contended) < maxContendedKeyCount && (len(key) == 0 || bytes.Equal(key, readKey)) {
			locks.contended = sortUniqueKeys(append(locks.contended, readKey))
		}
	}
}

// getEscalatedKeys returns the keys to lock before an attempt's first read.
func (locks *advisoryLocks) getEscalatedKeys() [][]byte {
	if locks == nil || locks.conflictCount < escalationConflictCount {
		return nil
	}
	return locks.contended
}

// recordCommit forgets the locks that a commit with sortedReadKeys has released.
func (locks *advisoryLocks) recordCommit(sortedReadKeys [][]byte) {
	locks.held = slices.DeleteFunc(locks.held, func(key []byte) bool { return containsKey(sortedReadKeys, key) })
}

// release unlocks the remaining keys without waiting. If that fails, the locks
// expire. Later locks get a new owner, because they may overtake the release.
func (locks *advisoryLocks) release(c *Client) {
	for keys := sortUniqueKeys(locks.held); len(keys) > 0; {
		chunk := takeKeyChunk(keys)
		keys = keys[len(chunk):]
		if selected := c.pool.routes.Load().findRoute(destination{shard: c.ShardOfKey(chunk[0])}); selected.conn != nil {
			_ = selected.conn.enqueue(&pb.Request{Get: &pb.GetRequest{Keys: chunk, LockOwner: locks.owner, Unlock: true}}, nil)
		}
	}
	locks.owner, locks.held = 0, nil
}

func sortUniqueKeys(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

func containsKey(sortedKeys [][]byte, key []byte) bool {
	_, found := slices.BinarySearchFunc(sortedKeys, key, bytes.Compare)
	return found
}
