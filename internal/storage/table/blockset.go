package table

import (
	"bytes"
	"math/bits"
	"sync/atomic"
	"unsafe"
)

// blockSet is a direct-mapped cache with clock eviction. It is safe for concurrent use, and takes no lock.
type blockSet struct {
	slots []cacheSlot
	// clockHand counts the slots that eviction has visited.
	clockHand atomic.Uint64
	byteCount atomic.Int64
}

type cacheSlot struct {
	block atomic.Pointer[cachedBlock]
	// lastMiss is 32 bits of the hash of the block that missed last, and the low 32 bits of Cache.missCount at that time.
	lastMiss atomic.Uint64
}

type blockID struct {
	tableID uint64
	offset  int64
}

type cachedBlock struct {
	id         blockID
	frameBytes int
	data       []byte
	// isReferenced is set by a hit, and protects the block from one visit of the clock hand.
	isReferenced atomic.Bool
}

func (block *cachedBlock) measureBytes() int64 {
	return int64(cap(block.data)) + int64(unsafe.Sizeof(*block))
}

func (set *blockSet) findSlot(id blockID) (slot *cacheSlot, fingerprint uint64) {
	high, low := bits.Mul64(id.tableID*0x9e3779b97f4a7c15+uint64(id.offset), 0xd6e8feb86659fd93)
	slotIndex, _ := bits.Mul64(high^low, uint64(len(set.slots)))
	return &set.slots[slotIndex], (high ^ low) << 32
}

// get returns nil if set lacks the block.
func (set *blockSet) get(id blockID) *cachedBlock {
	slot, _ := set.findSlot(id)
	block := slot.block.Load()
	if block == nil || block.id != id {
		return nil
	}
	block.isReferenced.Store(true)
	return block
}

// add copies data, and evicts other blocks beyond capacityBytes.
func (set *blockSet) add(id blockID, frameBytes int, data []byte, capacityBytes int64) {
	slot, _ := set.findSlot(id)
	block := &cachedBlock{id: id, frameBytes: frameBytes, data: bytes.Clone(data)}
	set.byteCount.Add(block.measureBytes())
	set.evict(capacityBytes)
	set.replace(slot, block)
}

func (set *blockSet) evict(capacityBytes int64) {
	for visitCount := 0; set.byteCount.Load() > max(capacityBytes, 0) && visitCount < 2*len(set.slots); visitCount++ {
		visited := &set.slots[set.clockHand.Add(1)%uint64(len(set.slots))]
		if resident := visited.block.Load(); resident != nil && !resident.isReferenced.Swap(false) {
			set.replace(visited, nil)
		}
	}
}

func (set *blockSet) replace(slot *cacheSlot, block *cachedBlock) {
	if evicted := slot.block.Swap(block); evicted != nil {
		set.byteCount.Add(-evicted.measureBytes())
	}
}
