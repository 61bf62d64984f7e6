// Package locks holds a shard leader's in-memory locks.
//
// Table has the locks of transactions that have voted. A transaction takes all
// of its locks on a shard at once, so one that waits holds none there. Advisory
// has the expiring locks of GetForUpdate, on which no guarantee depends.
package locks

import (
	"math"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/sys/intrusive"
)

// Claim lists the locks of one transaction: shared for ReadKeys and ReadRanges,
// exclusive for a Put or Delete, and a mode compatible only with itself for an Add.
type Claim struct {
	ReadKeys   [][]byte
	ReadRanges kv.RangeSet
	Mutations  kv.Mutations
}

// Holder is a transaction that has voted.
type Holder interface {
	comparable
	// GetVote returns a lower bound of the commit timestamp.
	GetVote() kv.Timestamp
	// GetClaim returns the same immutable Claim on every call.
	GetClaim() *Claim
}

type mode uint8

const (
	shared mode = iota
	exclusive
	additive
)

// keyLock is the state of one locked key.
type keyLock[H Holder] struct {
	// hash, next and key belong to the keyMap.
	hash uint64
	next *keyLock[H]
	key  []byte

	holds      holdList[H]
	modeCounts [3]int32
	adds       pendingAdds
}

// Table maps keys and ranges to the transactions that hold them.
type Table[H Holder] struct {
	keys keyMap[H]
	// writes has the written keys, ranked by vote, of all holders but those in unindexed.
	// That list is in vote order. A search moves those that it could find, so the tree costs
	// nothing on a shard without scans, or with scans of older snapshots.
	writes     intervalTree[H]
	unindexed  intrusive.List[*Grant[H]]
	ranges     intervalTree[H]
	freeGrants *intrusive.FreeList[Grant[H]]
	// scratch serves the callers that have no KeyTable.
	scratch *KeyTable
	// lastVote is that of the latest Acquire.
	lastVote kv.Timestamp
}

// Pool recycles the memory of the tables of one goroutine. The zero value is empty.
type Pool[H Holder] struct {
	grants  intrusive.FreeList[Grant[H]]
	locks   intrusive.FreeList[keyLock[H]]
	scratch KeyTable
}

// NewTable returns an empty table that uses pool.
func (pool *Pool[H]) NewTable() *Table[H] {
	return &Table[H]{keys: newKeyMap(pool), freeGrants: &pool.grants, scratch: &pool.scratch}
}

// NewTable returns an empty table with a pool of its own.
func NewTable[H Holder]() *Table[H] { return new(Pool[H]).NewTable() }

// inlineHoldCount is the number of keys for which a Grant needs no second allocation.
const inlineHoldCount = 3

// Grant is the locks of one holder, from Acquire until Release.
type Grant[H Holder] struct {
	holder   H
	keyHolds []holdNode[H]
	// member is in Table.unindexed while its value is set.
	member         intrusive.Node[*Grant[H]]
	writes, ranges []*interval[H]
	inlineHolds    [inlineHoldCount]holdNode[H]
}

// Acquire takes the locks of holder's claim, which must not conflict.
func (t *Table[H]) Acquire(holder H) *Grant[H] {
	t.scratch.Fill(holder.GetClaim())
	return t.AcquireKeys(holder, t.scratch)
}

// AcquireKeys is Acquire for a caller that has filled keys from holder's claim. Its mutations may have been replaced since.
func (t *Table[H]) AcquireKeys(holder H, keys *KeyTable) *Grant[H] {
	if claim := holder.GetClaim(); !keys.hasMutations(claim.Mutations) {
		keys.Fill(claim)
	}
	grant := t.freeGrants.Take()
	if count := len(keys.keys); count <= inlineHoldCount {
		grant.keyHolds = grant.inlineHolds[:count]
	} else {
		grant.keyHolds = make([]holdNode[H], count)
	}
	for index := range keys.keys {
		claimed, node := &keys.keys[index], &grant.keyHolds[index]
		lock := t.keys.findOrInsert(claimed.hash, claimed.key)
		node.Value = hold[H]{holder: holder, lock: lock, operand: claimed.operand, mode: claimed.mode}
		lock.updateSummary(&node.Value, +1)
		lock.holds.PushBack(node)
	}
	for _, keyRange := range keys.ranges {
		grant.ranges = append(grant.ranges, t.ranges.insert(span{Range: keyRange}, 0, holder))
	}
	if holder.GetVote() < t.lastVote {
		t.indexWrites(kv.MaxTimestamp)
	}
	t.lastVote, grant.holder, grant.member.Value = holder.GetVote(), holder, grant
	t.unindexed.PushBack(&grant.member)
	return grant
}

// updateSummary counts h if sign is +1, and uncounts it if sign is -1.
func (l *keyLock[H]) updateSummary(h *hold[H], sign int) {
	l.modeCounts[h.mode] += int32(sign)
	if h.mode == additive {
		l.adds.update(h.operand, sign)
	}
}

// Release frees the locks of grant, which must not be used afterwards.
func (t *Table[H]) Release(grant *Grant[H]) {
	for index := range grant.keyHolds {
		node := &grant.keyHolds[index]
		lock := node.Value.lock
		lock.updateSummary(&node.Value, -1)
		if lock.holds.Remove(node); lock.holds.Len() == 0 {
			t.keys.remove(lock)
		}
	}
	for _, element := range grant.ranges {
		t.ranges.remove(element)
	}
	for _, element := range grant.writes {
		t.writes.remove(element)
	}
	if grant.member.Value != nil {
		t.unindexed.Remove(&grant.member)
	}
	// A recycled grant must not retain its holder.
	*grant = Grant[H]{}
	t.freeGrants.Put(grant)
}

// FindConflict returns a holder whose locks conflict with claim, and the key if
// the conflict is on one.
func (t *Table[H]) FindConflict(claim *Claim) (holder H, key []byte, found bool) {
	t.scratch.Fill(claim)
	return t.FindConflictOfKeys(t.scratch)
}

// FindConflictOfKeys is FindConflict for a caller that has filled keys from the claim.
func (t *Table[H]) FindConflictOfKeys(keys *KeyTable) (holder H, key []byte, found bool) {
	for index := range keys.keys {
		claimed := &keys.keys[index]
		if lock := t.keys.findHashed(claimed.hash, claimed.key); lock != nil {
			holder, found = lock.findConflict(claimed.mode)
		}
		if !found && claimed.mode != shared && t.ranges.root != nil {
			holder, found = t.ranges.find(newKeySpan(claimed.key), math.MaxUint64, 0)
		}
		if found {
			return holder, claimed.key, true
		}
	}
	if len(keys.ranges) > 0 {
		holder, found = t.FindRangeWriter(keys.ranges, kv.MaxTimestamp)
	}
	return holder, nil, found
}

func (l *keyLock[H]) findConflict(requested mode) (holder H, found bool) {
	if requested != exclusive && int(l.modeCounts[requested]) == l.holds.Len() {
		return holder, false
	}
	// The newest holder is likely to finish last.
	for node := range l.holds.Backward {
		if h := &node.Value; requested == exclusive || h.mode != requested {
			return h.holder, true
		}
	}
	return holder, false
}

// FindWriter returns a holder that writes key and may commit at or below at.
func (t *Table[H]) FindWriter(key []byte, at kv.Timestamp) (holder H, found bool) {
	if lock := t.keys.find(key); lock != nil {
		for node := range lock.holds.Backward {
			if h := &node.Value; h.mode != shared && h.holder.GetVote() <= at {
				return h.holder, true
			}
		}
	}
	return holder, false
}

// FindRangeWriter returns a holder that writes into ranges and may commit at or below at.
func (t *Table[H]) FindRangeWriter(ranges kv.RangeSet, at kv.Timestamp) (holder H, found bool) {
	t.indexWrites(at)
	for _, keys := range ranges {
		if holder, found = t.writes.find(span{Range: keys}, uint64(at), 0); found {
			break
		}
	}
	return holder, found
}

func (t *Table[H]) indexWrites(maxVote kv.Timestamp) {
	for t.unindexed.Len() > 0 && t.unindexed.Front().Value.holder.GetVote() <= maxVote {
		grant := t.unindexed.Front().Value
		t.unindexed.Remove(&grant.member)
		grant.member.Value = nil
		for mutation := range grant.holder.GetClaim().Mutations.All() {
			grant.writes = append(grant.writes, t.writes.insert(newKeySpan(mutation.Key), uint64(grant.holder.GetVote()), grant.holder))
		}
	}
}
