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

func getMode(mutation kv.Mutation) mode {
	if mutation.Kind == kv.Add {
		return additive
	}
	return exclusive
}

// keyLock is the state of one locked key.
type keyLock[H Holder] struct {
	// hash, next and key belong to the keyMap.
	hash uint64
	next *keyLock[H]
	key  []byte

	holds      holdList[H]
	modeCounts [3]int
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
	// lastVote is that of the latest Acquire.
	lastVote kv.Timestamp
}

// Pool recycles the memory of the tables of one goroutine. The zero value is empty.
type Pool[H Holder] struct {
	grants intrusive.FreeList[Grant[H]]
	locks  intrusive.FreeList[keyLock[H]]
}

// NewTable returns an empty table that uses pool.
func (pool *Pool[H]) NewTable() *Table[H] {
	return &Table[H]{keys: newKeyMap(pool), freeGrants: &pool.grants}
}

// NewTable returns an empty table with a pool of its own.
func NewTable[H Holder]() *Table[H] { return new(Pool[H]).NewTable() }

// inlineHoldCount is the number of keys for which a Grant needs no second allocation.
const inlineHoldCount = 4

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
	claim, grant := holder.GetClaim(), t.freeGrants.Take()
	grant.keyHolds = grant.inlineHolds[:0]
	for _, key := range claim.ReadKeys {
		grant.keyHolds = append(grant.keyHolds, holdNode[H]{Value: hold[H]{holder: holder, lock: t.keys.findOrInsert(key), mode: shared}})
	}
	for mutation := range claim.Mutations.All() {
		h := hold[H]{holder: holder, lock: t.keys.findOrInsert(mutation.Key), mode: getMode(mutation)}
		if h.mode == additive {
			h.operand = mutation.Operand()
		}
		grant.keyHolds = append(grant.keyHolds, holdNode[H]{Value: h})
	}
	// The holds are linked only now, because append moves them.
	for index := range grant.keyHolds {
		node := &grant.keyHolds[index]
		node.Value.lock.updateSummary(&node.Value, +1)
		node.Value.lock.holds.PushBack(node)
	}
	for _, keys := range claim.ReadRanges {
		grant.ranges = append(grant.ranges, t.ranges.insert(span{Range: keys}, 0, holder))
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
	l.modeCounts[h.mode] += sign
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
	for _, key := range claim.ReadKeys {
		if holder, found = t.findKeyConflict(key, shared); found {
			return holder, key, true
		}
	}
	if len(claim.ReadRanges) > 0 {
		if holder, found = t.FindRangeWriter(claim.ReadRanges, kv.MaxTimestamp); found {
			return holder, nil, true
		}
	}
	for mutation := range claim.Mutations.All() {
		if holder, found = t.findKeyConflict(mutation.Key, getMode(mutation)); found {
			return holder, mutation.Key, true
		}
		if holder, found = t.ranges.find(newKeySpan(mutation.Key), math.MaxUint64, 0); found {
			return holder, mutation.Key, true
		}
	}
	return holder, nil, false
}

func (t *Table[H]) findKeyConflict(key []byte, requested mode) (holder H, found bool) {
	lock := t.keys.find(key)
	if lock == nil || requested != exclusive && lock.modeCounts[requested] == lock.holds.Len() {
		return holder, false
	}
	// The newest holder is likely to finish last.
	for node := range lock.holds.Backward {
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
