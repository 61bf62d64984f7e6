// Package locks holds a shard leader's in-memory locks.
//
// Table has the locks of transactions that have voted. A transaction takes all
// of its locks on a shard at once, so one that waits holds none there. Advisory
// has the expiring locks of GetForUpdate, on which no guarantee depends.
package locks

import (
	"slices"
	"unsafe"

	"github.com/jinhai-freight/plimsoll/internal/kv"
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
	holds      holdList[H]
	modeCounts [3]int
	adds       pendingAdds
}

// Table maps keys and ranges to the transactions that hold them.
type Table[H Holder] struct {
	keys map[string]*keyLock[H]
	// holders has one hold, without a mode, for each holder.
	holders      holdList[H]
	rangeHolders []H
	free         []*keyLock[H]
}

// NewTable returns an empty table.
func NewTable[H Holder]() *Table[H] { return &Table[H]{keys: map[string]*keyLock[H]{}} }

// Acquire takes the locks of holder's claim, which must not conflict.
func (t *Table[H]) Acquire(holder H) {
	claim := holder.GetClaim()
	for _, key := range claim.ReadKeys {
		t.addHold(key, hold[H]{holder: holder, mode: shared})
	}
	for mutation := range claim.Mutations.All() {
		h := hold[H]{holder: holder, mode: getMode(mutation)}
		if h.mode == additive {
			h.operand = mutation.Operand()
		}
		t.addHold(mutation.Key, h)
	}
	if len(claim.ReadRanges) > 0 {
		t.rangeHolders = append(t.rangeHolders, holder)
	}
	t.holders.add(hold[H]{holder: holder})
}

func (t *Table[H]) addHold(key []byte, h hold[H]) {
	lock := t.keys[string(key)]
	if lock == nil {
		if count := len(t.free); count > 0 {
			lock, t.free = t.free[count-1], t.free[:count-1]
		} else {
			lock = &keyLock[H]{}
		}
		// Claims are immutable, so the map can share the key's bytes.
		t.keys[unsafe.String(unsafe.SliceData(key), len(key))] = lock
	}
	lock.holds.add(h)
	lock.modeCounts[h.mode]++
	if h.mode == additive {
		lock.adds.update(h.operand, +1)
	}
}

// Release frees the locks that Acquire took for holder.
func (t *Table[H]) Release(holder H) {
	claim := holder.GetClaim()
	for _, key := range claim.ReadKeys {
		t.removeHold(key, holder)
	}
	for mutation := range claim.Mutations.All() {
		t.removeHold(mutation.Key, holder)
	}
	if len(claim.ReadRanges) > 0 {
		t.rangeHolders = slices.DeleteFunc(t.rangeHolders, func(other H) bool { return other == holder })
	}
	t.holders.remove(holder)
}

func (t *Table[H]) removeHold(key []byte, holder H) {
	const maxFreeCount = 1024
	lock := t.keys[string(key)]
	h := lock.holds.remove(holder)
	lock.modeCounts[h.mode]--
	if h.mode == additive {
		lock.adds.update(h.operand, -1)
	}
	if lock.holds.count == 0 {
		delete(t.keys, string(key))
		if len(t.free) < maxFreeCount {
			t.free = append(t.free, lock)
		}
	}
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
		if holder, found = t.findRangeReader(mutation.Key); found {
			return holder, mutation.Key, true
		}
	}
	return holder, nil, false
}

func (t *Table[H]) findKeyConflict(key []byte, requested mode) (holder H, found bool) {
	lock := t.keys[string(key)]
	if lock == nil || requested != exclusive && lock.modeCounts[requested] == lock.holds.count {
		return holder, false
	}
	// The newest holder is likely to finish last.
	for h := range lock.holds.iterateBackward {
		if requested == exclusive || h.mode != requested {
			return h.holder, true
		}
	}
	return holder, false
}

func (t *Table[H]) findRangeReader(key []byte) (holder H, found bool) {
	for _, reader := range t.rangeHolders {
		if reader.GetClaim().ReadRanges.Contains(key) {
			return reader, true
		}
	}
	return holder, false
}

// FindWriter returns a holder that writes key and may commit at or below at.
func (t *Table[H]) FindWriter(key []byte, at kv.Timestamp) (holder H, found bool) {
	if lock := t.keys[string(key)]; lock != nil {
		for h := range lock.holds.iterateBackward {
			if h.mode != shared && h.holder.GetVote() <= at {
				return h.holder, true
			}
		}
	}
	return holder, false
}

// FindRangeWriter returns a holder that writes into ranges and may commit at or below at.
func (t *Table[H]) FindRangeWriter(ranges kv.RangeSet, at kv.Timestamp) (holder H, found bool) {
	for h := range t.holders.iterateBackward {
		writer := h.holder
		if writer.GetVote() > at {
			continue
		}
		for mutation := range writer.GetClaim().Mutations.All() {
			if ranges.Contains(mutation.Key) {
				return writer, true
			}
		}
	}
	return holder, false
}
