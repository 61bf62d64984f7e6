package storage

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"unsafe"
)

// hashSeed is random so that clients cannot choose colliding keys. No result
// depends on it.
var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

const (
	emptyReference   = 0
	removedReference = 1
	// firstReference is the lowest valid reference.
	firstReference = 2

	minSlotCount = 64
)

type hashSlot struct{ hash, reference uint64 }

// hashIndex maps keys to increasing references into storage that holds the keys.
// Raising floor removes all older entries in constant time; their slots are
// reused by insertions and dropped when the table is rebuilt.
type hashIndex struct {
	slots     []hashSlot
	shift     int
	usedCount int
	floor     uint64
	// hasKey reports whether a reference at or above floor holds key.
	hasKey func(reference uint64, key []byte) bool
}

func newHashIndex(expectedCount int, hasKey func(reference uint64, key []byte) bool) *hashIndex {
	index := &hashIndex{floor: firstReference, hasKey: hasKey}
	index.allocate(expectedCount)
	return index
}

func (index *hashIndex) allocate(entryCount int) {
	exponent := bits.Len(uint(max(2*entryCount, minSlotCount) - 1))
	index.slots, index.shift, index.usedCount = make([]hashSlot, 1<<exponent), 64-exponent, 0
}

func (index *hashIndex) measureBytes() int { return len(index.slots) * int(unsafe.Sizeof(hashSlot{})) }

// probe returns the slot of key and true, or a free slot for it and false.
func (index *hashIndex) probe(hash uint64, key []byte) (*hashSlot, bool) {
	var free *hashSlot
	for position := hash >> index.shift; ; position = (position + 1) & uint64(len(index.slots)-1) {
		slot := &index.slots[position]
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

// prefetch reads the slots of hashes, so that their cache misses overlap instead
// of each stalling one later lookup.
func (index *hashIndex) prefetch(hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		sum += index.slots[hash>>index.shift].hash
	}
	runtime.KeepAlive(sum)
}

// get returns the reference of key.
func (index *hashIndex) get(key []byte) (reference uint64, ok bool) {
	slot, ok := index.probe(hashKey(key), key)
	return slot.reference, ok
}

// swap sets the reference of key and returns the previous one, or emptyReference.
func (index *hashIndex) swap(key []byte, reference uint64) (previous uint64) {
	if index.usedCount*4 >= len(index.slots)*3 {
		index.rebuild()
	}
	hash := hashKey(key)
	slot, ok := index.probe(hash, key)
	if ok {
		previous = slot.reference
	} else if slot.reference == emptyReference {
		index.usedCount++
	}
	*slot = hashSlot{hash, reference}
	return previous
}

// rebuild copies the live entries to a new table. Positions come from the top
// bits of the hash, so it reads and writes both tables sequentially.
func (index *hashIndex) rebuild() {
	oldSlots, liveCount := index.slots, 0
	for _, slot := range oldSlots {
		if slot.reference >= index.floor {
			liveCount++
		}
	}
	index.allocate(liveCount)
	for _, slot := range oldSlots {
		if slot.reference < index.floor {
			continue
		}
		position := slot.hash >> index.shift
		for index.slots[position].reference != emptyReference {
			position = (position + 1) & uint64(len(index.slots)-1)
		}
		index.slots[position] = slot
	}
	index.usedCount = liveCount
}
