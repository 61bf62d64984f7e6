package client

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const (
	// After escalationConflictCount conflicts, an Update locks its contended keys
	// before it reads, so that it cannot starve. It locks a key that it overwrites after the first.
	escalationConflictCount = 2
	maxContendedKeyCount    = 16
	// A scan that ended early locks only the part that it covered, until wideningConflictCount shows that this moves.
	wideningConflictCount = 4
	maxLockRangeCount     = 16
)

// advisoryLocks tracks the GetForUpdate locks of an Update.
// They only order the writers of a key: safety rests on validation at commit.
type advisoryLocks struct {
	// owner is zero while no lock is requested.
	owner uint64
	// priority is the Update's age in the lock queues, which a node assigns to its first request.
	priority uint64
	// lockSet has the keys that any attempt has locked, and the escalated ones. Every locking
	// read requests them all, so a retry gets them at once, and the node can release them while it waits.
	lockSet [][]byte
	// excess has the locked keys beyond maxRefreshedKeyCount. A deadlock on those ends when they expire.
	excess [][]byte
	// contended has the keys that caused conflicts.
	contended     [][]byte
	conflictCount int
	// ranges are the scanned ranges that have caused conflicts. They are locked with lockSet.
	ranges []*pb.KeyRange
	// holdTime keeps the locks of a slow function from expiring in every attempt.
	holdTime time.Duration
}

// lockRequest asks a read to lock its first keyCount keys. The zero value locks nothing.
type lockRequest struct {
	locks    *advisoryLocks
	keyCount int
	// previousPoint, unless it is nil, is the snapshot that the read should keep if it can.
	previousPoint *pb.ReadPoint
}

// recordRequest returns the keys that a locking read of keys requests. They start with keys.
func (locks *advisoryLocks) recordRequest(keys [][]byte) [][]byte {
	if locks.owner == 0 {
		locks.owner = rand.Uint64() | 1
	}
	requested := appendMissingKeys(slices.Clip(keys), locks.lockSet)
	for _, key := range keys {
		switch {
		case findKey(locks.lockSet, key) >= 0:
		case len(locks.lockSet) < maxRefreshedKeyCount:
			locks.lockSet = append(locks.lockSet, bytes.Clone(key))
		default:
			locks.excess = append(locks.excess, bytes.Clone(key))
		}
	}
	return requested
}

// addToRequest makes request, which starts at the key with index firstKey, take its share of the locks.
func (lock lockRequest) addToRequest(request *pb.GetRequest, firstKey int) {
	if lock.locks == nil || firstKey >= max(lock.keyCount, 1) {
		return
	}
	request.LockOwner, request.LockPriority, request.LockHoldMs = lock.locks.owner, lock.locks.priority, uint32(lock.locks.holdTime.Milliseconds())
	request.UnlockedKeyCount = uint32(max(0, firstKey+len(request.Keys)-lock.keyCount))
	if len(request.Keys) == lock.keyCount {
		request.PreviousReadPoint = lock.previousPoint
	}
	if request.LockRanges = lock.locks.ranges; len(request.LockRanges) > 0 {
		request.Direct = false
	}
}

// computeMaxLockWait leaves half of the time until the deadline of ctx for the rest of the transaction.
func computeMaxLockWait(ctx context.Context) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return timing.MaxLockWait
	}
	return min(max(time.Until(deadline)/2, time.Millisecond), timing.MaxLockWait)
}

// recordConflict notes what failed has read of the conflicting key or, if the server named none, all
// its reads. priority is that of the transaction's commits, with which a shard compares a range lock.
func (locks *advisoryLocks) recordConflict(key []byte, failed *attempt, priority uint64) {
	for _, readKey := range failed.readKeys {
		if len(locks.contended) < maxContendedKeyCount && (len(key) == 0 || bytes.Equal(key, readKey)) {
			locks.contended = appendMissingKeys(locks.contended, [][]byte{bytes.Clone(readKey)})
		}
	}
	isOverwrite := func(mutation *pb.Mutation) bool {
		return mutation.Kind != pb.Mutation_ADD && bytes.Equal(mutation.Key, key)
	}
	if index := findKey(locks.contended, key); index >= 0 && slices.ContainsFunc(failed.writes.mutations, isOverwrite) {
		locks.lockSet = appendMissingKeys(locks.lockSet, locks.contended[index:index+1])
	}
	if locks.conflictCount++; locks.conflictCount < escalationConflictCount {
		return
	}
	locks.lockSet = appendMissingKeys(locks.lockSet, locks.contended)
	for _, scanned := range failed.readRanges {
		if len(key) == 0 || (kv.Range{Start: scanned.bounds.Start, End: scanned.bounds.End}).Contains(key) {
			locks.addRange(scanned)
			locks.priority = priority
		}
	}
	if !failed.grantTime.IsZero() {
		locks.holdTime = max(locks.holdTime, 2*time.Since(failed.grantTime))
	}
}

// addRange replaces a range with the same start or, if there are too many, the oldest.
func (locks *advisoryLocks) addRange(scanned *scannedRange) {
	added := scanned.bounds.CloneVT()
	if locks.conflictCount >= wideningConflictCount {
		added.End = scanned.requestedEnd
	}
	kept := slices.DeleteFunc(locks.ranges, func(other *pb.KeyRange) bool {
		return bytes.Equal(other.Start, added.Start) && other.GetShard() == added.GetShard()
	})
	locks.ranges = append(slices.Delete(kept, 0, len(kept)/maxLockRangeCount), added)
}

// recordCommit forgets the locks that a commit with sortedReadKeys has released.
func (locks *advisoryLocks) recordCommit(sortedReadKeys [][]byte) {
	isReleased := func(key []byte) bool { return containsKey(sortedReadKeys, key) }
	locks.lockSet, locks.excess = slices.DeleteFunc(locks.lockSet, isReleased), slices.DeleteFunc(locks.excess, isReleased)
}

// release unlocks the remaining keys without waiting. If that fails, the locks
// expire. Later locks get a new owner, because they may overtake the release.
func (locks *advisoryLocks) release(c *Client) {
	if locks.owner == 0 {
		return
	}
	for keys, ranges := slices.Concat(locks.lockSet, locks.excess), locks.ranges; len(keys)+len(ranges) > 0; ranges = nil {
		request := &pb.GetRequest{Keys: takeKeyChunk(keys), LockRanges: ranges, LockOwner: locks.owner, Unlock: true}
		keys = keys[len(request.Keys):]
		if selected := c.pool.routes.Load().findRoute(destination{shard: c.findShardOfGet(request)}); selected.conn != nil {
			_ = selected.conn.enqueue(&pb.Request{Get: request}, nil)
		}
	}
	locks.owner, locks.excess = 0, nil
}

// findKey returns the index of key in keys, or -1.
func findKey(keys [][]byte, key []byte) int {
	return slices.IndexFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
}

// appendMissingKeys appends those of additions that keys lacks.
func appendMissingKeys(keys, additions [][]byte) [][]byte {
	for _, key := range additions {
		if findKey(keys, key) < 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

func sortUniqueKeys(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

func containsKey(sortedKeys [][]byte, key []byte) bool {
	_, found := slices.BinarySearchFunc(sortedKeys, key, bytes.Compare)
	return found
}
