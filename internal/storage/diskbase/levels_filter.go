package diskbase

import (
	"cmp"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// A levelsFilter takes a base's share of the cache divided by levelsFilterDivisor, up to maxLevelsFilterBytes.
	levelsFilterDivisor  = 8
	maxLevelsFilterBytes = 8 << 20
	// typicalBaseCount keeps the bases that open first from taking large shares.
	typicalBaseCount = 32
	// Levels with more than maxTableBytesPerFilterByte get no filter, since it would pass most keys.
	maxTableBytesPerFilterByte = 64
)

// levelsFilter is a Bloom filter of every key that small levels have had since they were opened. Pebble's own filters
// cannot be probed without blocking, so each insert-if-absent would otherwise wait for a job. It is safe for concurrent use.
type levelsFilter struct {
	// words is empty if there is no filter.
	words []atomic.Uint64
	// Batches add their keys from the start. The older keys are scanned only for a replica that serves reads.
	isScanStarted, isComplete atomic.Bool
}

func newLevelsFilter(cacheBytes, tableBytes int64) *levelsFilter {
	byteCount := min(cacheBytes/levelsFilterDivisor, maxLevelsFilterBytes)
	if tableBytes > byteCount*maxTableBytesPerFilterByte {
		byteCount = 0
	}
	return &levelsFilter{words: make([]atomic.Uint64, byteCount/8)}
}

func (f *levelsFilter) findBits(key []byte) (word *atomic.Uint64, mask uint64) {
	// The keys of a shard may agree in the low bits of their hashes.
	hash := xxhash.Sum64(key)
	return &f.words[(hash>>40)%uint64(len(f.words))], 1<<(hash>>16%64) | 1<<(hash>>22%64) | 1<<(hash>>28%64) | 1<<(hash>>34%64)
}

func (f *levelsFilter) add(key []byte) {
	if len(f.words) > 0 {
		word, mask := f.findBits(key)
		word.Or(mask)
	}
}

// levelsMayContain returns false only if the levels of v lack key. It does not block.
func (v *view) levelsMayContain(key []byte) bool {
	filter := v.levels.filter
	if filter.isComplete.Load() {
		word, mask := filter.findBits(key)
		return word.Load()&mask == mask
	}
	if len(filter.words) > 0 && !filter.isScanStarted.Swap(true) {
		go v.base.runInBackground("build the key filter of", v.base.completeLevelsFilter)
	}
	return true
}

func (b *base) completeLevelsFilter() error {
	opened, err := b.NewView()
	if err != nil {
		return err
	}
	defer opened.Close()
	snapshot, poll := opened.(*view).levels, b.newPoll()
	if snapshot == nil {
		return nil
	}
	var pollErr error
	err = snapshot.scan(kv.Range{}, kv.Ascending, func(row kv.Row) bool {
		snapshot.filter.add(row.Key)
		pollErr = poll()
		return pollErr == nil
	})
	err = cmp.Or(err, pollErr)
	// The migration deletes keys that earlier views still have.
	snapshot.filter.isComplete.Store(err == nil && b.state.Load().FormatVersion == levelsFormatVersion)
	return err
}
