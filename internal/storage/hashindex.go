package storage

import (
	"hash/maphash"
	"math/bits"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/sys/prefetch"
)

var (
	// hashSeed is random so that clients cannot choose colliding keys. The size of an
	// index depends on it, and so does the time at which memory makes a checkpoint due.
	hashSeed    = maphash.MakeSeed()
	isHashFixed bool
)

// UseFixedHash gives indexes the same size in every process, as the simulator requires. It must precede the first Store.
func UseFixedHash() { isHashFixed = true }

func hashKey(key []byte) uint64 {
	if isHashFixed {
		return xxhash.Sum64(key)
	}
	return maphash.Bytes(hashSeed, key)
}

const (
	emptyReference   = 0
	removedReference = 1
	// firstReference is the lowest valid reference.
	firstReference = 2

	// The low bits of a hash select one of the index's tables. Each is rebuilt
	// by itself, so an index of a million keys never stalls its caller for a millisecond.
	hashTableCount = 64
	minSlotCount   = 4
)

type hashSlot struct{ hash, reference uint64 }

// hashTable uses linear probing from the position that the top bits of a hash select.
type hashTable struct {
	// slots is empty before the first insertion.
	slots            []hashSlot
	shift, usedCount int32
}

func newHashTable(entryCount int) hashTable {
	exponent := bits.Len(uint(max(2*entryCount, minSlotCount) - 1))
	return hashTable{slots: make([]hashSlot, 1<<exponent), shift: int32(64 - exponent)}
}

// hashIndex maps keys to increasing references into storage that holds the keys.
// Raising floor removes all older entries in constant time; their slots are
// reused by insertions and dropped when their table is rebuilt.
type hashIndex struct {
	tables    [hashTableCount]hashTable
	slotCount int
	floor     uint64
	// hasKey reports whether a reference at or above floor holds key.
	hasKey func(reference uint64, key []byte) bool
}

func newHashIndex(expectedCount int, hasKey func(reference uint64, key []byte) bool) *hashIndex {
	index := &hashIndex{floor: firstReference, hasKey: hasKey}
	for position := 0; position < hashTableCount && expectedCount > hashTableCount; position++ {
		index.tables[position] = newHashTable(expectedCount / hashTableCount)
		index.slotCount += len(index.tables[position].slots)
	}
	return index
}

func (index *hashIndex) measureBytes() int { return index.slotCount * int(unsafe.Sizeof(hashSlot{})) }

// probe returns the slot of key and true, or a free slot for it, if there is one, and false.
func (index *hashIndex) probe(hash uint64, key []byte) (*hashSlot, bool) {
	table := &index.tables[hash%hashTableCount]
	if len(table.slots) == 0 {
		return nil, false
	}
	var free *hashSlot
	for position := hash >> table.shift; ; position = (position + 1) & uint64(len(table.slots)-1) {
		slot := &table.slots[position]
		if slot.reference >= index.floor {
			if slot.hash == hash && index.hasKey(slot.reference, key) {
				return slot, true
			}
			continue
		}
		if free == nil {
			free = slot
		}
		if slot.reference == emptyReference {
			return free, false
		}
	}
}

// prefetch precedes the lookups of hashes.
func (index *hashIndex) prefetch(hashes []uint64) {
	for _, hash := range hashes {
		index.prefetchSlot(hash)
	}
}

func (index *hashIndex) prefetchSlot(hash uint64) {
	prefetch.Slice(index.getFirstSlots(hash))
}

// getFirstSlots returns the slots in which most probes for hash end.
func (index *hashIndex) getFirstSlots(hash uint64) []hashSlot {
	const slotCount = 5
	table := &index.tables[hash%hashTableCount]
	if len(table.slots) == 0 {
		return nil
	}
	slots := table.slots[hash>>table.shift:]
	return slots[:min(len(slots), slotCount)]
}

// guessReference is a get that compares no key, and may miss.
func (index *hashIndex) guessReference(hash uint64) uint64 {
	for _, slot := range index.getFirstSlots(hash) {
		if slot.hash == hash {
			return slot.reference
		}
	}
	return emptyReference
}

// get returns the reference of key.
func (index *hashIndex) get(key []byte) (reference uint64, ok bool) {
	if slot, ok := index.probe(hashKey(key), key); ok {
		return slot.reference, true
	}
	return emptyReference, false
}

// swap sets the reference of key and returns the previous one, or emptyReference.
func (index *hashIndex) swap(key []byte, reference uint64) (previous uint64) {
	return index.swapHashed(hashKey(key), key, reference)
}

func (index *hashIndex) swapHashed(hash uint64, key []byte, reference uint64) (previous uint64) {
	table := &index.tables[hash%hashTableCount]
	if int(table.usedCount)*4 >= len(table.slots)*3 {
		index.rebuild(table)
	}
	slot, ok := index.probe(hash, key)
	if ok {
		previous = slot.reference
	} else if slot.reference == emptyReference {
		table.usedCount++
	}
	*slot = hashSlot{hash, reference}
	return previous
}

// shrink rebuilds all tables, and frees those without a live entry.
func (index *hashIndex) shrink() {
	for position := range index.tables {
		table := &index.tables[position]
		if index.rebuild(table); table.usedCount == 0 {
			index.slotCount -= len(table.slots)
			*table = hashTable{}
		}
	}
}

// rebuild copies the live entries to a new table. It reads and writes both sequentially.
func (index *hashIndex) rebuild(table *hashTable) {
	oldSlots, liveCount := table.slots, 0
	for _, slot := range oldSlots {
		if slot.reference >= index.floor {
			liveCount++
		}
	}
	*table = newHashTable(liveCount)
	for _, slot := range oldSlots {
		if slot.reference < index.floor {
			continue
		}
		position := slot.hash >> table.shift
		for table.slots[position].reference != emptyReference {
			position = (position + 1) & uint64(len(table.slots)-1)
		}
		table.slots[position] = slot
	}
	table.usedCount = int32(liveCount)
	index.slotCount += len(table.slots) - len(oldSlots)
}
