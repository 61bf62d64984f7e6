// Package keybloom provides an in-memory Bloom filter of keys.
//
// It sets five bits of one word per key, so that a lookup is one cache miss. Its hash
// is fixed, because false positives must be the same in every run of a simulation.
package keybloom

import (
	"math/bits"
	"runtime"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const (
	// keysPerWord is the load of a full filter. Its false positive rate is then about 1%.
	keysPerWord = 5
	wordBytes   = 8
)

// Filter is a set of keys with false positives. It is safe for concurrent use.
type Filter struct {
	words []atomic.Uint64
	// keyCount counts the additions that changed a word.
	keyCount atomic.Int64
}

// ComputeCapacity returns the number of keys that a Filter of byteCount bytes holds.
func ComputeCapacity(byteCount int) int { return byteCount / wordBytes * keysPerWord }

// HashKey returns the form of key that Add takes.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// New returns an empty Filter for about capacity keys.
func New(capacity int) *Filter {
	return &Filter{words: make([]atomic.Uint64, max(capacity/keysPerWord, 1))}
}

// GetCapacity returns the number of keys above which false positives exceed about 1%.
func (filter *Filter) GetCapacity() int { return len(filter.words) * keysPerWord }

// GetBytes returns the memory that filter uses.
func (filter *Filter) GetBytes() int { return len(filter.words) * wordBytes }

// IsOverfull reports whether filter holds more keys than its capacity.
func (filter *Filter) IsOverfull() bool { return filter.keyCount.Load() > int64(filter.GetCapacity()) }

// MayContain returns false only if key was never added.
func (filter *Filter) MayContain(key []byte) bool {
	word, mask := filter.locate(HashKey(key))
	return word.Load()&mask == mask
}

// Add inserts the keys that have hashes. A few dozen at a time are fastest.
func (filter *Filter) Add(hashes []uint64) {
	// The first pass overlaps the cache misses, which atomic writes would serialize.
	var sum uint64
	for _, hash := range hashes {
		word, _ := filter.locate(hash)
		sum += word.Load()
	}
	runtime.KeepAlive(sum)
	var addedCount int64
	for _, hash := range hashes {
		if word, mask := filter.locate(hash); word.Load()&mask != mask {
			word.Or(mask)
			addedCount++
		}
	}
	filter.keyCount.Add(addedCount)
}

func (filter *Filter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(filter.words)))
	// The keys of one shard may agree in the lowest 10 bits of this hash.
	for shift := 10; shift < 40; shift += 6 {
		mask |= 1 << (hash >> shift & 63)
	}
	return &filter.words[index], mask
}
