package storage

import (
	"fmt"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// readThrough reports whether key was cached, and caches it with value if not.
func readThrough(cache *rowCache, key string, value []byte) bool {
	_, isCached := cache.get([]byte(key))
	if !isCached {
		cache.add([][]byte{[]byte(key)}, []rowState{{exists: true, value: value, version: 1}})
	}
	return isCached
}

func TestRowsThatAreReadOnceDisplaceNeitherCountersNorHotRows(t *testing.T) {
	const capacityBytes, counterCount, hotCount = 1 << 20, 4000, 400
	cache, value, coldCount := newRowCache(capacityBytes), make([]byte, 256), 0
	readColdRows := func(count int) {
		for range count {
			coldCount++
			readThrough(cache, fmt.Sprint("cold/", coldCount), value)
		}
	}
	countHits := func(prefix string, count int, value []byte) (hitCount int) {
		for index := range count {
			if readThrough(cache, fmt.Sprint(prefix, index), value) {
				hitCount++
			}
		}
		return hitCount
	}
	countHits("counter/", counterCount, []byte("7"))
	for range 20 {
		countHits("hot/", hotCount, value)
		readColdRows(200)
	}
	readColdRows(20 * capacityBytes / len(value))
	if counters, hot := countHits("counter/", counterCount, nil), countHits("hot/", hotCount, nil); counters != counterCount || hot != hotCount {
		t.Errorf("%d counters and %d hot rows are cached, expected %d and %d", counters, hot, counterCount, hotCount)
	}
	if byteCount := cache.getChargeBytes(); byteCount > capacityBytes {
		t.Errorf("the cache uses %d bytes, expected at most %d", byteCount, capacityBytes)
	}
}

func TestCheckpointWritesTotalOfCachedCounter(t *testing.T) {
	cache := newRowCache(1 << 20)
	readThrough(cache, "cached", []byte("40"))
	changes := []Change{{Kind: kv.Add, Key: []byte("cached"), Amount: 2, Version: 5}, {Kind: kv.Add, Key: []byte("other"), Amount: 2, Version: 5}}
	cache.update(changes)
	if changes[0].Kind != kv.Put || string(changes[0].Value) != "42" || changes[0].Version != 5 || changes[1].Kind != kv.Add {
		t.Errorf("the changes are %+v, expected a Put of 42 and an Add", changes)
	}
}
