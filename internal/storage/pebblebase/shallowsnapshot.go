package pebblebase

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/storage/keybloom"
)

const (
	// filteredRowsPerLookup is the number of rows that can be added to a filter in the CPU
	// time that a shallowSnapshot saves one lookup.
	filteredRowsPerLookup = 64
	// A filter has room for filteredBatchCount batches like the last, and at least
	// minFilteredKeyCount keys.
	filteredBatchCount  = behindRunCount
	minFilteredKeyCount = 4096
	// hashBatchCount is the number of keys whose cache misses in the filter overlap.
	hashBatchCount = 32
)

// shallowSnapshot lets a lookup skip the checkpoint tables in L0, each of which costs
// several cache misses although it rarely has the key. It holds the tables as they were
// after the last compaction, when L0 was nearly empty, and one filter of all keys that
// changed since. Any other key has the same row there as in every later view.
type shallowSnapshot struct {
	// rowsSequence is that of the last batch in the snapshot.
	rowsSequence uint64
	// changedKeys has the keys of all later batches, from before they commit.
	changedKeys *keybloom.Filter
	// compactionCount tells when the snapshot starts to keep obsolete tables on disk.
	compactionCount int64
	// origin fixes the set of tables, and the iterators of the pool are its clones.
	origin    *pebble.Iterator
	iterators iteratorPool
	// releaseCache returns the memory of changedKeys to the block cache.
	releaseCache func()
}

// lookupState decides whether a base has a shallowSnapshot. Followers have none.
type lookupState struct {
	// snapshot may be nil. Writing it needs commitMutex, or the exclusive useMutex.
	snapshot atomic.Pointer[shallowSnapshot]
	// keyCount counts the keys looked up since the last batch began.
	keyCount atomic.Int64
	// lastBatchRowCount needs commitMutex.
	lastBatchRowCount int
	directReader      directReader
}

// renewShallowSnapshot returns the snapshot to which a new batch must add its keys, or nil.
func (b *base) renewShallowSnapshot() (*shallowSnapshot, error) {
	b.commitMutex.Lock()
	defer b.commitMutex.Unlock()
	current, rowCount := b.lookups.snapshot.Load(), b.lookups.lastBatchRowCount
	isWorthwhile := b.lookups.keyCount.Swap(0)*filteredRowsPerLookup > int64(rowCount)
	if b.failure != nil || current == nil && !isWorthwhile {
		return nil, nil
	}
	compactionCount := b.db.Metrics().Compact.Count
	if current != nil && current.compactionCount == compactionCount && !current.changedKeys.IsOverfull() {
		return current, nil
	}
	if !isWorthwhile {
		b.dropShallowSnapshot()
		return nil, nil
	}
	origin, levels, err := b.pinTables()
	if err != nil {
		return nil, err
	}
	maxKeyCount := keybloom.ComputeCapacity(int(b.engine.getShare(b.engine.options.CacheBytes) / 2))
	changedKeys := keybloom.New(min(max(filteredBatchCount*rowCount, minFilteredKeyCount), maxKeyCount))
	created := &shallowSnapshot{
		rowsSequence:    b.state.Load().RowsSequence,
		changedKeys:     changedKeys,
		compactionCount: compactionCount,
		origin:          origin,
		iterators:       iteratorPool{open: func() (*pebble.Iterator, error) { return origin.Clone(pebble.CloneOptions{}) }},
		releaseCache:    b.engine.cache.Reserve(changedKeys.GetBytes()),
	}
	b.replaceShallowSnapshot(created, levels)
	return created, nil
}

// pinTables returns an iterator and its tables. levels is nil if their indexes would not
// fit in memory, or if a compaction ended meanwhile.
func (b *base) pinTables() (origin *pebble.Iterator, levels [][]pebble.SSTableInfo, err error) {
	if b.tableBytes.Load()/tableBytesPerIndexByte <= b.engine.getShare(b.engine.options.CacheBytes) {
		if levels, err = b.db.SSTables(); err != nil {
			return nil, nil, err
		}
	}
	if origin, err = b.db.NewIter(b.getIteratorOptions()); err != nil || levels == nil {
		return origin, nil, err
	}
	laterLevels, err := b.db.SSTables()
	if err != nil {
		return nil, nil, errors.Join(err, origin.Close())
	}
	if !slices.EqualFunc(slices.Concat(levels...), slices.Concat(laterLevels...), func(left, right pebble.SSTableInfo) bool { return left.FileNum == right.FileNum }) {
		levels = nil
	}
	return origin, levels, nil
}

// recordBatchForLookups is called under commitMutex, before any view includes written.
func (b *base) recordBatchForLookups(written *batch) {
	b.lookups.lastBatchRowCount = written.rowCount
	if written.shallowSnapshot == b.lookups.snapshot.Load() {
		written.flushKeyHashes()
	} else {
		// A concurrent batch created the snapshot, so its filter lacks the keys of written.
		b.dropShallowSnapshot()
	}
}

func (b *base) dropShallowSnapshot() { b.replaceShallowSnapshot(nil, nil) }

// replaceShallowSnapshot installs next, whose tables are levels. Both may be nil.
func (b *base) replaceShallowSnapshot(next *shallowSnapshot, levels [][]pebble.SSTableInfo) {
	if levels == nil {
		b.setDirectTables(nil, nil)
	} else {
		b.setDirectTables(next, levels)
	}
	if dropped := b.lookups.snapshot.Swap(next); dropped != nil {
		dropped.iterators.close()
		_ = dropped.origin.Close() // It has not read, so it has no error.
		dropped.releaseCache()
	}
}

// recordChangedKey adds key to the filter of the batch's shallowSnapshot.
func (b *batch) recordChangedKey(key []byte) {
	if b.shallowSnapshot == nil {
		return
	}
	if b.keyHashes = append(b.keyHashes, keybloom.HashKey(key)); len(b.keyHashes) == hashBatchCount {
		b.flushKeyHashes()
	}
}

func (b *batch) flushKeyHashes() {
	if len(b.keyHashes) > 0 {
		b.shallowSnapshot.changedKeys.Add(b.keyHashes)
		b.keyHashes = b.keyHashes[:0]
	}
}
