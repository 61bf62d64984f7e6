package storage

import (
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

const (
	// scannedKeysPerAbsentLoad is the most keys that are scanned to build a filter,
	// per load that it would have saved so far. A load costs about as much as 50.
	scannedKeysPerAbsentLoad = 500
	// keysPerFilterWord is the load at which a filter is replaced. Its false positive
	// rate is then about 1%.
	keysPerFilterWord = 5
	// filterGrowthFactor is the capacity of a new filter relative to its keys.
	filterGrowthFactor = 4
	filterWordBytes    = 8
	// maxFilterBytes and storedBytesPerKey bound the scan that builds a filter, and so
	// the delay of its checkpoint, to a few seconds. A larger base is not scanned at all.
	maxFilterBytes    = 16 << 20
	storedBytesPerKey = 160
)

// keyFilter answers reads of absent keys, such as the condition of every insert,
// without a Load. It is a Bloom filter of all keys of the base, so it exists only
// while that fits in its budget. Checkpoints build and maintain it off the event
// loop, each on its own copy of this struct.
type keyFilter struct {
	// bloom is nil if there is no filter.
	bloom *bloomFilter
	// absentLoadCount counts the loads that a filter would have saved.
	absentLoadCount int
	// minKeyCount is a lower bound on the keys of the base, from an abandoned build.
	minKeyCount int
	// maxKeyCount is the number of keys that the budget allows.
	maxKeyCount int
}

// excludes reports whether the base certainly does not have key.
func (filter *keyFilter) excludes(key []byte) bool {
	if filter.bloom == nil {
		return false
	}
	word, mask := filter.bloom.locate(xxhash.Sum64(key))
	return word.Load()&mask != mask
}

// beginCheckpoint returns the copy for a checkpoint, which later replaces filter.
func (filter *keyFilter) beginCheckpoint(budgetBytes int) keyFilter {
	next := *filter
	next.maxKeyCount = min(budgetBytes, maxFilterBytes) / filterWordBytes * keysPerFilterWord
	return next
}

// update adds the keys of changes before the checkpoint finishes.
func (filter *keyFilter) update(changes []Change) {
	if filter.bloom == nil {
		return
	}
	hashes := make([]uint64, 0, changeBatchCount)
	for _, change := range changes {
		if change.Kind != kv.Delete {
			hashes = append(hashes, xxhash.Sum64(change.Key))
		}
	}
	filter.bloom.add(hashes)
}

// rebuildIfNeeded replaces a filter that is missing, full or over its budget.
func (filter *keyFilter) rebuildIfNeeded(view View) error {
	// Half of the budget is left for growth.
	keyLimit := filter.maxKeyCount / 2
	if filter.bloom != nil {
		if capacity := len(filter.bloom.words) * keysPerFilterWord; filter.bloom.keyCount <= capacity && capacity <= filter.maxKeyCount {
			return nil
		}
	} else {
		keyLimit = min(keyLimit, filter.absentLoadCount*scannedKeysPerAbsentLoad)
	}
	filter.bloom = nil
	// An abandoned scan is repeated only with twice its limit.
	if keyLimit <= 2*filter.minKeyCount || view.EstimateBytes() > int64(keyLimit)*storedBytesPerKey {
		return nil
	}
	var hashes []uint64
	err := view.Scan(kv.Range{}, func(row kv.Row) bool {
		hashes = append(hashes, xxhash.Sum64(row.Key))
		return len(hashes) <= keyLimit
	})
	if err != nil || len(hashes) > keyLimit {
		filter.minKeyCount = keyLimit
		return err
	}
	capacity := min(filterGrowthFactor*len(hashes), filter.maxKeyCount)
	filter.bloom = &bloomFilter{words: make([]atomic.Uint64, max(capacity/keysPerFilterWord, 1))}
	for batch := range slices.Chunk(hashes, changeBatchCount) {
		filter.bloom.add(batch)
	}
	filter.absentLoadCount, filter.minKeyCount = 0, 0
	return nil
}

// bloomFilter sets five bits of one word per key, so that a lookup is one cache
// miss. It allows one writer and any readers. Its hash is fixed, because false
// positives must be the same in every run of a simulation.
type bloomFilter struct {
	words []atomic.Uint64
	// keyCount counts the additions that changed a word.
	keyCount int
}

func (bloom *bloomFilter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(bloom.words)))
	// The keys of one shard may agree in the lowest 10 bits of this hash.
	for shift := 10; shift < 40; shift += 6 {
		mask |= 1 << (hash >> shift & 63)
	}
	return &bloom.words[index], mask
}

func (bloom *bloomFilter) add(hashes []uint64) {
	// The first pass overlaps the cache misses, which atomic writes would serialize.
	var sum uint64
	for _, hash := range hashes {
		word, _ := bloom.locate(hash)
		sum += word.Load()
	}
	runtime.KeepAlive(sum)
	for _, hash := range hashes {
		if word, mask := bloom.locate(hash); word.Load()&mask != mask {
			word.Or(mask)
			bloom.keyCount++
		}
	}
}
