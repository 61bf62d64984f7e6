package storage

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

const (
	// minCacheSegmentCount bounds the share of the cache that one eviction drops.
	minCacheSegmentCount = 16
	maxCacheSegmentBytes = 256 << 10
	// cacheIndexBytesPerRow is the charge for a row's share of the hash index.
	cacheIndexBytesPerRow = 40
	// cacheRowOverheadBytes bounds the version and the two length prefixes.
	cacheRowOverheadBytes = 8 + 2*binary.MaxVarintLen32
)

type cacheSegment struct {
	data        []byte
	chargeBytes int
}

// rowCache holds base rows, and the absence of rows, in an append-only log whose
// oldest segment is evicted first. A hit in the older half is appended again,
// which approximates LRU without any per-row pointers.
//
// Every entry is the row as of the base timestamp or as of the running
// checkpoint. Checkpoint.Run updates entries off the event loop, hence the mutex.
type rowCache struct {
	mutex              sync.Mutex
	capacityBytes      int
	chargeBytes        int
	segments           []cacheSegment
	firstSegmentNumber int
	index              *hashIndex
}

func newRowCache(capacityBytes int) *rowCache {
	cache := &rowCache{
		capacityBytes: capacityBytes,
		// Locations in segment zero would collide with the reserved references.
		firstSegmentNumber: 1,
	}
	cache.index = newHashIndex(0, func(reference uint64, key []byte) bool {
		storedKey, _, _ := kv.CutField(cache.bytesAt(location(reference)))
		return bytes.Equal(storedKey, key)
	})
	return cache
}

func (cache *rowCache) getSegmentBytes() int {
	return min(cache.capacityBytes/minCacheSegmentCount, maxCacheSegmentBytes)
}

func (cache *rowCache) setCapacity(capacityBytes int) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.capacityBytes = capacityBytes
	if cache.evict(); len(cache.segments) == 0 {
		cache.index.allocate(0)
	}
}

// getSpareBytes returns how much may be added before the cache is half full.
func (cache *rowCache) getSpareBytes() int {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.capacityBytes/2 - cache.chargeBytes
}

func (cache *rowCache) getChargeBytes() int {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.chargeBytes
}

func (cache *rowCache) isEmpty() bool {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return len(cache.segments) == 0
}

func (cache *rowCache) get(key []byte) (rowState, bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	reference, ok := cache.index.get(key)
	if !ok {
		return rowState{}, false
	}
	state := cache.decode(location(reference))
	age := cache.firstSegmentNumber + len(cache.segments) - location(reference).segmentNumber()
	if age*cache.getSegmentBytes() > cache.capacityBytes/2 {
		cache.append(key, state)
	}
	return state, true
}

// add caches the rows of keys. It keeps the entries that exist, which are current.
func (cache *rowCache) add(keys [][]byte, states []rowState) {
	hashes := make([]uint64, 0, 2*readAheadRowCount)
	for _, key := range keys {
		hashes = append(hashes, hashKey(key))
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.index.prefetch(hashes)
	for index, key := range keys {
		if _, exists := cache.index.get(key); !exists {
			cache.append(key, states[index])
		}
	}
}

// update applies some changes of a checkpoint.
func (cache *rowCache) update(changes []Change) {
	hashes := make([]uint64, 0, changeBatchCount)
	for _, change := range changes {
		hashes = append(hashes, hashKey(change.Key))
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.index.prefetch(hashes)
	for _, change := range changes {
		cache.updateRow(change)
	}
}

// updateRow applies change to the entry of its key, if there is one and it does
// not include the change yet.
func (cache *rowCache) updateRow(change Change) {
	reference, ok := cache.index.get(change.Key)
	if !ok {
		return
	}
	state := cache.decode(location(reference))
	switch {
	case !state.exists:
		// An insert-if-absent does not predict a read of the new row.
		cache.index.swap(change.Key, removedReference)
	case state.version < change.Version:
		row, exists := change.ApplyTo(state.value)
		cache.append(change.Key, rowState{exists: exists, value: row.Value, version: row.Version})
	}
}

func (cache *rowCache) bytesAt(l location) []byte {
	return cache.segments[l.segmentNumber()-cache.firstSegmentNumber].data[l.offset():]
}

// decode reverses append. Version zero marks an absent row.
func (cache *rowCache) decode(l location) rowState {
	_, rest, _ := kv.CutField(cache.bytesAt(l))
	version := kv.Timestamp(binary.LittleEndian.Uint64(rest))
	value, _, _ := kv.CutField(rest[8:])
	return rowState{exists: version != 0, value: value, version: version}
}

func (cache *rowCache) append(key []byte, state rowState) {
	if !state.exists {
		state = rowState{}
	}
	value := state.getValue()
	byteCount := cacheRowOverheadBytes + len(key) + len(value)
	if byteCount > cache.capacityBytes/minCacheSegmentCount {
		cache.index.swap(key, removedReference)
		return
	}
	tail := cache.reserve(byteCount)
	start := newLocation(cache.firstSegmentNumber+len(cache.segments)-1, len(tail.data))
	data := binary.LittleEndian.AppendUint64(kv.AppendField(tail.data, key), uint64(state.version))
	tail.data = kv.AppendField(data, value)
	tail.chargeBytes += cacheIndexBytesPerRow
	cache.chargeBytes += cacheIndexBytesPerRow
	cache.index.swap(key, uint64(start))
	cache.evict()
}

// reserve returns the last segment, with room for byteCount more bytes.
func (cache *rowCache) reserve(byteCount int) *cacheSegment {
	previousCapacity := 0
	if len(cache.segments) > 0 {
		tail := &cache.segments[len(cache.segments)-1]
		if previousCapacity = cap(tail.data); previousCapacity-len(tail.data) >= byteCount {
			return tail
		}
	}
	capacity := max(byteCount, min(max(2*previousCapacity, minSegmentBytes), cache.getSegmentBytes()))
	cache.segments = append(cache.segments, cacheSegment{data: make([]byte, 0, capacity), chargeBytes: capacity})
	cache.chargeBytes += capacity
	return &cache.segments[len(cache.segments)-1]
}

// evict leaves segments to the garbage collector, because replies may still
// refer to their values.
func (cache *rowCache) evict() {
	for cache.chargeBytes > cache.capacityBytes {
		cache.chargeBytes -= cache.segments[0].chargeBytes
		cache.segments[0] = cacheSegment{}
		cache.segments = cache.segments[1:]
		cache.firstSegmentNumber++
		cache.index.floor = uint64(newLocation(cache.firstSegmentNumber, 0))
	}
}
