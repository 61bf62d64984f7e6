package diskbase

import (
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// levelsCache holds Pebble's caches while any base has levels, so that their memory is freed
// after the migration. It is safe for concurrent use.
type levelsCache struct {
	capacityBytes     int64
	maxOpenTableCount int

	mutex     sync.Mutex
	userCount int
	blocks    *pebble.Cache
	files     *pebble.FileCache
}

func (cache *levelsCache) acquire() (*pebble.Cache, *pebble.FileCache) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.userCount++; cache.userCount == 1 {
		cache.blocks = pebble.NewCache(cache.capacityBytes)
		cache.files = pebble.NewFileCache(min(runtime.GOMAXPROCS(0), 8), cache.maxOpenTableCount)
	}
	return cache.blocks, cache.files
}

func (cache *levelsCache) release() {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.userCount--; cache.userCount == 0 {
		cache.files.Unref()
		cache.blocks.Unref()
		cache.blocks, cache.files = nil, nil
	}
}

func (cache *levelsCache) getMetrics() pebble.CacheMetrics {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.blocks == nil {
		return pebble.CacheMetrics{}
	}
	return cache.blocks.Metrics()
}
