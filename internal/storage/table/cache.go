package table

import "sync/atomic"

const (
	// maxCachedBlockBytes keeps the blocks of large values out of the cache.
	maxCachedBlockBytes = 2 * targetBlockBytes
	// minBlockShareDivisor leaves a part of the capacity to blocks, however large the indexes are.
	minBlockShareDivisor = 8
	// slotsPerBlock keeps most blocks from competing for a slot before the cache is full.
	slotsPerBlock                = 4
	capacityBytesPerKeyBlockSlot = 1 << 10
)

// Cache accounts for the resident indexes and filters of a node's tables, and keeps
// decompressed blocks in the rest of its capacity. It is safe for concurrent use, and takes no lock.
//
// A block has one possible slot, and enters it only at its second consecutive miss there.
// So blocks that are read once, as most are, cost no allocation and evict nothing.
type Cache struct {
	capacityBytes     int64
	blocks, keyBlocks blockSet
	tableCount        atomic.Uint64

	indexBytes, filterBytes atomic.Int64
	hitCount, missCount     atomic.Uint64
}

// NewCache returns an empty Cache.
func NewCache(capacityBytes int64) *Cache {
	cache := &Cache{capacityBytes: capacityBytes}
	cache.blocks.slots = make([]cacheSlot, slotsPerBlock*capacityBytes/targetBlockBytes+1)
	cache.keyBlocks.slots = make([]cacheSlot, capacityBytes/capacityBytesPerKeyBlockSlot+1)
	return cache
}

// get returns the cached block. Otherwise it reports whether the block missed recently, and should be added.
func (cache *Cache) get(id blockID) (block *cachedBlock, isRepeatedMiss bool) {
	if block = cache.blocks.get(id); block != nil {
		cache.hitCount.Add(1)
		return block, false
	}
	slot, fingerprint := cache.blocks.findSlot(id)
	miss := fingerprint | uint64(uint32(cache.missCount.Add(1)))
	// With equal fingerprints, the difference is the number of misses in between. If that
	// exceeds the blocks that fit, the block would have been evicted anyway.
	return nil, miss-slot.lastMiss.Swap(miss) <= uint64(cache.getBlockCapacity()/targetBlockBytes)
}

// getBlockCapacity returns the memory for blocks and key blocks together.
func (cache *Cache) getBlockCapacity() int64 {
	return max(cache.capacityBytes-cache.indexBytes.Load()-cache.filterBytes.Load(), cache.capacityBytes/minBlockShareDivisor)
}

// add copies data into the cache.
func (cache *Cache) add(id blockID, frameBytes int, data []byte) {
	if len(data) <= maxCachedBlockBytes {
		cache.blocks.add(id, frameBytes, data, cache.getBlockCapacity()-cache.keyBlocks.byteCount.Load())
	}
}

// addKeyBlock copies data into the cache. Key blocks may take three quarters of the capacity from blocks.
func (cache *Cache) addKeyBlock(id blockID, frameBytes int, data []byte) {
	capacityBytes := cache.getBlockCapacity()
	cache.keyBlocks.add(id, frameBytes, data, capacityBytes/4*3)
	cache.blocks.evict(capacityBytes - cache.keyBlocks.byteCount.Load())
}

// GetSpareFilterBytes returns the memory that is left for filters which lookups can do without. It may be negative.
func (cache *Cache) GetSpareFilterBytes() int64 {
	return cache.capacityBytes/2 - cache.indexBytes.Load() - cache.filterBytes.Load()
}

// CacheStats describes a Cache.
type CacheStats struct {
	IndexBytes, FilterBytes, BlockBytes int64
	HitCount, MissCount                 uint64
}

// GetStats returns the current statistics.
func (cache *Cache) GetStats() CacheStats {
	return CacheStats{
		IndexBytes: cache.indexBytes.Load(), FilterBytes: cache.filterBytes.Load(), BlockBytes: cache.blocks.byteCount.Load() + cache.keyBlocks.byteCount.Load(),
		HitCount: cache.hitCount.Load(), MissCount: cache.missCount.Load(),
	}
}
