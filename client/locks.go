package client

import (
	"bytes"
	"cmp"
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
	// A conflict names one key. Once this many have been named, the Update locks all that it has read, up to maxKeysPerGet.
	// Once it has locked this many ranges, it locks all that it has scanned.
	wideningKeyCount = 4
	// Above maxSearchedKeyCount comparisons per key, a map is faster than a linear search.
	maxSearchedKeyCount = 64
)

// advisoryLocks tracks the GetForUpdate locks of an Update.
// They only order the writers of a key: safety rests on validation at commit.
type advisoryLocks struct {
	// owner is zero while no lock is requested.
	owner uint64
	// isSent and isGranted say whether any request of owner has been sent, and has succeeded.
	isSent, isGranted bool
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
	// ranges are the scanned or deleted ranges that have caused conflicts. They are locked with lockSet.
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
	if index := findKey(locks.contended, key); index >= 0 && overwritesKey(failed.writes.mutations, key) {
		locks.lockSet = appendMissingKeys(locks.lockSet, locks.contended[index:index+1])
	}
	if locks.conflictCount++; locks.conflictCount < escalationConflictCount {
		return
	}
	locks.lockSet = appendMissingKeys(locks.lockSet, locks.contended)
	if locks.conflictCount >= wideningConflictCount && len(locks.contended) >= wideningKeyCount {
		locks.addReadKeys(failed.readKeys)
		locks.priority = min(cmp.Or(locks.priority, priority), priority)
	}
	locksAllRanges := locks.conflictCount >= wideningConflictCount && len(locks.ranges) >= wideningKeyCount
	for _, scanned := range failed.listValidatedRanges() {
		if locksAllRanges || len(key) == 0 || (kv.Range{Start: scanned.bounds.Start, End: scanned.bounds.End}).Contains(key) {
			locks.addRange(scanned)
			locks.priority = priority
		}
	}
	if !failed.grantTime.IsZero() {
		locks.holdTime = max(locks.holdTime, 2*time.Since(failed.grantTime))
	}
}

// addReadKeys adds keys to the lock set. If they do not fit, they replace all but the contended keys.
func (locks *advisoryLocks) addReadKeys(keys [][]byte) {
	keptCount, lockSet := len(locks.lockSet), appendMissingKeys(locks.lockSet, keys)
	if len(takeKeyChunk(lockSet)) < len(lockSet) && locks.owner == 0 {
		keptCount, lockSet = len(locks.contended), appendMissingKeys(slices.Clone(locks.contended), keys)
	}
	locks.lockSet = lockSet[:max(keptCount, len(takeKeyChunk(lockSet)))]
	for index := keptCount; index < len(locks.lockSet); index++ {
		locks.lockSet[index] = bytes.Clone(locks.lockSet[index])
	}
}

// addRange replaces a range with the same start. If there are too many, it extends a neighbor instead.
func (locks *advisoryLocks) addRange(scanned *scannedRange) {
	added := scanned.bounds.CloneVT()
	hasSameStart := func(other *pb.KeyRange) bool {
		return bytes.Equal(other.Start, added.Start) && other.GetShard() == added.GetShard()
	}
	if locks.conflictCount >= wideningConflictCount {
		added.Start, added.End = scanned.requested.Start, scanned.requested.End
		// A merged range with the same start also covers other scans.
		if index := slices.IndexFunc(locks.ranges, hasSameStart); index >= 0 {
			added = mergeRanges(added, locks.ranges[index])
		}
	}
	kept := slices.DeleteFunc(locks.ranges, hasSameStart)
	index, _ := slices.BinarySearchFunc(kept, added, func(a, b *pb.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	if locks.ranges = slices.Insert(kept, index, added); len(locks.ranges) > maxLockRangeCount {
		index = max(index, 1)
		locks.ranges = slices.Replace(locks.ranges, index-1, index+1, mergeRanges(locks.ranges[index-1], locks.ranges[index]))
	}
}

// mergeRanges returns the smallest range that covers first and second, which does not start before first.
func mergeRanges(first, second *pb.KeyRange) *pb.KeyRange {
	merged := first.CloneVT()
	if len(first.End) > 0 && (len(second.End) == 0 || bytes.Compare(second.End, first.End) > 0) {
		merged.End = second.End
	}
	if second.Shard == nil || second.GetShard() != first.GetShard() {
		merged.Shard = nil
	}
	return merged
}

// recordCommit forgets the locks that commit has released.
func (locks *advisoryLocks) recordCommit(commit *pb.CommitRequest) {
	isReleased := func(key []byte) bool {
		return containsKey(commit.ReadKeys, key) || len(commit.Mutations) <= maxSearchedKeyCount && overwritesKey(commit.Mutations, key)
	}
	locks.lockSet, locks.excess = slices.DeleteFunc(locks.lockSet, isReleased), slices.DeleteFunc(locks.excess, isReleased)
}

// release unlocks the remaining keys without waiting. If that fails, the locks
// expire. Later locks get a new owner, because they may overtake the release.
func (locks *advisoryLocks) release(c *Client) {
	if locks.owner == 0 {
		return
	}
	for keys, ranges := slices.Concat(locks.lockSet, locks.excess), locks.ranges; locks.isSent && len(keys)+len(ranges) > 0; ranges = nil {
		request := &pb.GetRequest{Keys: takeKeyChunk(keys), LockRanges: ranges, LockOwner: locks.owner, Unlock: true}
		keys = keys[len(request.Keys):]
		if selected := c.pool.routes.Load().findRoute(destination{shard: c.findShardOfGet(request)}); selected.conn != nil {
			_ = selected.conn.enqueue(&pb.Request{Get: request}, nil)
		}
	}
	locks.owner, locks.excess, locks.isSent, locks.isGranted = 0, nil, false, false
}

// findKey returns the index of key in keys, or -1.
func findKey(keys [][]byte, key []byte) int {
	return slices.IndexFunc(keys, func(other []byte) bool { return bytes.Equal(key, other) })
}

// appendMissingKeys appends those of additions that keys lacks.
func appendMissingKeys(keys, additions [][]byte) [][]byte {
	var indexes keyIndexes
	if len(additions) > maxSearchedKeyCount {
		indexes = newKeyIndexes(keys)
	}
	for _, key := range additions {
		if indexes.findKey(keys, key) >= 0 {
			continue
		}
		if keys = append(keys, key); indexes != nil {
			indexes[string(key)] = len(keys) - 1
		}
	}
	return keys
}

// keyIndexes maps the elements of a long list of keys to their indexes. It is nil for a short one.
type keyIndexes map[string]int

func newKeyIndexes(keys [][]byte) keyIndexes {
	indexes := make(keyIndexes, len(keys))
	for index, key := range keys {
		indexes[string(key)] = index
	}
	return indexes
}

// findKey returns an index of key in keys, the list that indexes describes, or -1.
func (indexes keyIndexes) findKey(keys [][]byte, key []byte) int {
	if indexes == nil {
		return findKey(keys, key)
	}
	if index, found := indexes[string(key)]; found {
		return index
	}
	return -1
}

func sortUniqueKeys(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

func containsKey(sortedKeys [][]byte, key []byte) bool {
	_, found := slices.BinarySearchFunc(sortedKeys, key, bytes.Compare)
	return found
}
