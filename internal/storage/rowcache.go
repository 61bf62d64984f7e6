package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// minCacheSegmentCount bounds the share of the cache that one eviction drops.
	minCacheSegmentCount = 32
	maxCacheSegmentBytes = 256 << 10
	// maxCachedRowDivisor relates the largest cached row to the capacity.
	maxCachedRowDivisor = 16
)

// cacheClass selects one of the logs of a rowCache.
type cacheClass int

const (
	// counterClass has the rows that hold an integer. They are small, and every Add reads one.
	counterClass cacheClass = iota
	// probationClass has the other rows after a load.
	probationClass
	// protectedClass has the rows that were read again late in their probation.
	protectedClass
	cacheClassCount
)

// cacheSharePercent is the part of the capacity that no other class can take from a class.
var cacheSharePercent = [cacheClassCount]int{counterClass: 50, probationClass: 20, protectedClass: 30}

// rowCache holds base rows, and the absence of rows. Rows that are read once only
// displace each other. See journal/row-cache.md.
//
// Every entry is the row as of the base timestamp or as of the running
// checkpoint. Checkpoint.Run updates entries off the event loop, hence the mutex.
type rowCache struct {
	mutex         sync.Mutex
	capacityBytes int
	// A key is in at most one of the logs. A counter's payload is its 8 bytes.
	logs [cacheClassCount]*rowLog
}

func newRowCache(capacityBytes int) *rowCache {
	return &rowCache{capacityBytes: capacityBytes, logs: [cacheClassCount]*rowLog{newRowLog(), newRowLog(), newRowLog()}}
}

func (cache *rowCache) setCapacity(capacityBytes int) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.capacityBytes = capacityBytes
	cache.evict()
}

func (cache *rowCache) getChargeBytes() int {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.sumCharges()
}

func (cache *rowCache) isEmpty() bool { return cache.getChargeBytes() == 0 }

func (cache *rowCache) sumCharges() (byteCount int) {
	for _, log := range cache.logs {
		byteCount += log.chargeBytes
	}
	return byteCount
}

// cacheHit is an entry that rowCache.find has found.
type cacheHit struct {
	class    cacheClass
	entry    rowEntry
	ageBytes int
}

// decode returns the row. Version zero marks an absent one.
func (hit cacheHit) decode() rowState {
	version, payload := hit.entry.getVersion(), hit.entry.getPayload()
	if hit.class == counterClass {
		return rowState{exists: true, isSum: true, sum: int64(binary.LittleEndian.Uint64(payload)), version: version}
	}
	return rowState{exists: version != 0, value: payload, version: version}
}

func (cache *rowCache) find(hash uint64, key []byte) (cacheHit, bool) {
	for class, log := range cache.logs {
		if entry, ageBytes, found := log.find(hash, key); found {
			return cacheHit{cacheClass(class), entry, ageBytes}, true
		}
	}
	return cacheHit{}, false
}

// get appends an entry again once it is halfway to its eviction, which approximates LRU.
func (cache *rowCache) get(key []byte) (rowState, bool) {
	hash := hashKey(key)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.prefetch([]uint64{hash})
	hit, found := cache.find(hash, key)
	if !found {
		return rowState{}, false
	}
	state, log := hit.decode(), cache.logs[hit.class]
	limitBytes := max(cache.capacityBytes/100*cacheSharePercent[hit.class], cache.capacityBytes-cache.sumCharges()+log.chargeBytes)
	if hit.ageBytes > limitBytes/2 {
		log.remove(key)
		cache.insert(key, state, protectedClass)
	}
	return state, true
}

// add caches the rows of keys. It keeps the entries that exist, which are current.
func (cache *rowCache) add(keys [][]byte, states []rowState) {
	hashes := make([]uint64, 0, changeBatchCount)
	for _, key := range keys {
		hashes = append(hashes, hashKey(key))
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.prefetch(hashes)
	for index, key := range keys {
		if _, found := cache.find(hashes[index], key); !found {
			cache.insert(key, states[index], probationClass)
		}
	}
}

func (cache *rowCache) prefetch(hashes []uint64) {
	for _, log := range cache.logs {
		log.index.prefetch(hashes)
	}
}

// update applies some changes of a checkpoint. It turns each Add to a cached counter into
// a Put of the total, so that a later read of the base need not search for the older operands.
func (cache *rowCache) update(changes []Change) {
	hashes := make([]uint64, 0, changeBatchCount)
	for _, change := range changes {
		hashes = append(hashes, hashKey(change.Key))
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.prefetch(hashes)
	for index := range changes {
		if hit, found := cache.find(hashes[index], changes[index].Key); found {
			cache.updateRow(hit, &changes[index])
		}
	}
}

// updateRow applies change to the entry of its key, unless that includes the change already.
func (cache *rowCache) updateRow(hit cacheHit, change *Change) {
	state := hit.decode()
	switch {
	case state.version >= change.Version:
	case hit.class == counterClass && change.Kind == kv.Add:
		// No reply refers to a counter's payload.
		total := state.sum + change.Amount
		hit.entry.setVersion(change.Version)
		binary.LittleEndian.PutUint64(hit.entry.getPayload(), uint64(total))
		*change = Change{Kind: kv.Put, Key: change.Key, Value: kv.FormatInteger(total), Version: change.Version}
	default:
		cache.logs[hit.class].remove(change.Key)
		// An insert-if-absent does not predict a read of the new row.
		if state.exists {
			row, exists := change.ApplyTo(state.value)
			cache.insert(change.Key, rowState{exists: exists, value: row.Value, version: row.Version}, max(hit.class, probationClass))
		}
	}
}

// insert adds a key that is in no log. It goes to class unless it is a counter.
func (cache *rowCache) insert(key []byte, state rowState, class cacheClass) {
	if !state.exists {
		state = rowState{}
	}
	payload := state.value
	if total, isCounter := state.getCounter(); isCounter {
		class, payload = counterClass, binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(total))
	}
	if cacheRowOverheadBytes+len(key)+len(payload) <= cache.capacityBytes/maxCachedRowDivisor {
		cache.logs[class].append(key, state.version, payload, min(cache.capacityBytes/minCacheSegmentCount, maxCacheSegmentBytes))
		cache.evict()
	}
}

// evict takes from the class that is furthest above its share.
func (cache *rowCache) evict() {
	for cache.sumCharges() > cache.capacityBytes {
		victim := counterClass
		for class, log := range cache.logs {
			if log.chargeBytes*cacheSharePercent[victim] > cache.logs[victim].chargeBytes*cacheSharePercent[class] {
				victim = cacheClass(class)
			}
		}
		cache.logs[victim].evictSegment()
	}
}

// getCounter returns the integer of a row whose value is exactly as an Add would format it.
func (state *rowState) getCounter() (int64, bool) {
	const maxIntegerBytes = len("-9223372036854775808")
	if state.isSum {
		return state.sum, true
	}
	// A failed parse allocates its error.
	isOtherCharacter := func(character byte) bool { return (character < '0' || character > '9') && character != '-' }
	if len(state.value) == 0 || len(state.value) > maxIntegerBytes || slices.ContainsFunc(state.value, isOtherCharacter) {
		return 0, false
	}
	integer, ok := kv.ParseInteger(state.value)
	return integer, ok && bytes.Equal(strconv.AppendInt(make([]byte, 0, maxIntegerBytes), integer, 10), state.value)
}
