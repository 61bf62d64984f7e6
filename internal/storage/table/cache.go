package table

import (
	"bytes"
	"math/bits"
	"sync/atomic"
)

const (
	// maxCachedBlockBytes keeps the blocks of large values out of the cache.
	maxCachedBlockBytes = 2 * targetBlockBytes
	// MinBlockShare of the capacity is left to blocks, however large the indexes are.
	MinBlockShare = 1.0 / 8
	// slotsPerBlock keeps most blocks from competing for a slot before the cache is full.
	slotsPerBlock = 4
)

// Cache accounts for the resident indexes and filters of a node's tables, and keeps
// decompressed blocks in the rest of its capacity. It is safe for concurrent use, and takes no lock.
//
// A block has one possible slot, and enters it only at its second consecutive miss there.
// So blocks that are read once, as most are, cost no allocation and evict nothing.
type Cache struct {
	capacityBytes int64
	slots         []cacheSlot
	// clockHand counts the slots that eviction has visited.
	clockHand  atomic.Uint64
	tableCount atomic.Uint64

	indexBytes, filterBytes, blockBytes atomic.Int64
	hitCount, missCount                 atomic.Uint64
}

type cacheSlot struct {
	block atomic.Pointer[cachedBlock]
	// lastMiss is 32 bits of the hash of the block that missed last, and the low 32 bits of missCount at that time.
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

// NewCache returns an empty Cache.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{capacityBytes: capacityBytes, slots: make([]cacheSlot, slotsPerBlock*capacityBytes/targetBlockBytes+1)}
}

func (cache *Cache) findSlot(id blockID) (slot *cacheSlot, fingerprint uint64) {
	high, low := bits.Mul64(id.tableID*0x9e3779b97f4a7c15+uint64(id.offset), 0xd6e8feb86659fd93)
	slotIndex, _ := bits.Mul64(high^low, uint64(len(cache.slots)))
	return &cache.slots[slotIndex], (high ^ low) << 32
}

// get returns the cached block. Otherwise it reports whether the block missed recently, and should be added.
func (cache *Cache) get(id blockID) (block *cachedBlock, isRepeatedMiss bool) {
	slot, fingerprint := cache.findSlot(id)
	if block = slot.block.Load(); block != nil && block.id == id {
		cache.hitCount.Add(1)
		block.isReferenced.Store(true)
		return block, false
	}
	miss := fingerprint | uint64(uint32(cache.missCount.Add(1)))
	// With equal fingerprints, the difference is the number of misses in between. If that
	// exceeds the blocks that fit, the block would have been evicted anyway.
	return nil, miss-slot.lastMiss.Swap(miss) <= uint64(cache.getBlockCapacity()/targetBlockBytes)
}

func (cache *Cache) getBlockCapacity() int64 {
	return max(cache.capacityBytes-cache.indexBytes.Load()-cache.filterBytes.Load(), int64(float64(cache.capacityBytes)*MinBlockShare))
}

// add copies data into the cache.
func (cache *Cache) add(id blockID, frameBytes int, data []byte) {
	if len(data) > maxCachedBlockBytes {
		return
	}
	slot, _ := cache.findSlot(id)
	block := &cachedBlock{id: id, frameBytes: frameBytes, data: bytes.Clone(data)}
	cache.blockBytes.Add(int64(cap(block.data)))
	for visitCount := 0; cache.blockBytes.Load() > cache.getBlockCapacity() && visitCount < 2*len(cache.slots); visitCount++ {
		visited := &cache.slots[cache.clockHand.Add(1)%uint64(len(cache.slots))]
		if resident := visited.block.Load(); resident != nil && !resident.isReferenced.Swap(false) {
			cache.replace(visited, nil)
		}
	}
	cache.replace(slot, block)
}

func (cache *Cache) replace(slot *cacheSlot, block *cachedBlock) {
	if evicted := slot.block.Swap(block); evicted != nil {
		cache.blockBytes.Add(-int64(cap(evicted.data)))
	}
}

// GetSpareFilterBytes returns the memory that is left for filters which lookups can do without. It may be negative.
func (cache *Cache) GetSpareFilterBytes() int64 {
	return cache.capacityBytes/2 - cache.indexBytes.Load() - cache.filterBytes.Load()
}

// GetSpareShare returns the share of the capacity that indexes and filters leave. It may be negative.
func (cache *Cache) GetSpareShare() float64 {
	return 1 - float64(cache.indexBytes.Load()+cache.filterBytes.Load())/float64(max(cache.capacityBytes, 1))
}

// CacheStats describes a Cache.
type CacheStats struct {
	IndexBytes, FilterBytes, BlockBytes int64
	HitCount, MissCount                 uint64
}

// GetStats returns the current statistics.
func (cache *Cache) GetStats() CacheStats {
	return CacheStats{
		IndexBytes: cache.indexBytes.Load(), FilterBytes: cache.filterBytes.Load(), BlockBytes: cache.blockBytes.Load(),
		HitCount: cache.hitCount.Load(), MissCount: cache.missCount.Load(),
	}
}
