package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// While the row cache has room for the whole base, a Load also fetches the rows that
// follow a key. A sequential row costs a twentieth of a lookup, so the leader of a
// small shard is warm within seconds.
const (
	readAheadRowCount = 64
	readAheadBytes    = 32 << 10
	// cachedBytesPerStoredByte allows for compression and the index of the cache.
	cachedBytesPerStoredByte = 3
)

// Load is a job that reads rows from the base.
type Load struct {
	view *sharedView
	keys [][]byte
	rows []rowState
	// lookup is nil unless RunStep has started one.
	lookup Lookup

	// maxValueBytes applies to the keys that are not in raisedLimits.
	maxValueBytes int
	raisedLimits  map[string]int
	skippedRows   map[string]SkippedRow

	readsAhead bool
	// extra is nil unless Run has read ahead.
	extra *readAheadRows
}

// readAheadRows holds the rows that follow a key, until the row cache has copied them.
type readAheadRows struct {
	copier rowCopier
	keys   [][]byte
	rows   []rowState
}

var readAheadPool = sync.Pool{New: func() any { return &readAheadRows{copier: rowCopier{buffer: make([]byte, 0, readAheadBytes)}} }}

// NewLoad prepares a read of keys, which it copies. They may repeat and be in
// any order. The caller must call Run once and, if it succeeds, FinishLoad.
func (s *Store) NewLoad(keys [][]byte) *Load {
	buffer := bytes.Join(keys, nil)
	load := &Load{view: s.view.acquire(), keys: make([][]byte, len(keys))}
	load.readsAhead = int64(s.options.RowCacheBytes-s.RowCacheBytes()-readAheadBytes) > cachedBytesPerStoredByte*s.view.estimatedBytes
	for index, key := range keys {
		load.keys[index], buffer = buffer[:len(key)], buffer[len(key):]
	}
	return load
}

// Run reads the rows. It blocks.
func (load *Load) Run() error {
	defer load.view.release()
	load.sortKeys()
	load.rows = make([]rowState, len(load.keys))
	err := load.view.Get(load.keys, load.setRow)
	load.removeSkippedKeys()
	// Only one key is followed, which bounds the latency that read-ahead adds.
	if index := slices.IndexFunc(load.rows, func(row rowState) bool { return row.exists }); err == nil && load.readsAhead && index >= 0 {
		err = load.readAhead(load.keys[index])
	}
	if err != nil {
		return fmt.Errorf("load %d keys: %w", len(load.keys), err)
	}
	return nil
}

func (load *Load) sortKeys() {
	slices.SortFunc(load.keys, bytes.Compare)
	load.keys = slices.CompactFunc(load.keys, bytes.Equal)
}

func (load *Load) setRow(keyIndex int, row kv.Row) {
	if !load.maybeSkip(load.keys[keyIndex], row) {
		load.rows[keyIndex] = rowState{exists: true, value: bytes.Clone(row.Value), version: row.Version}
	}
}

func (load *Load) readAhead(key []byte) error {
	extra := readAheadPool.Get().(*readAheadRows)
	load.extra, extra.copier.buffer, extra.keys, extra.rows = extra, extra.copier.buffer[:0], extra.keys[:0], extra.rows[:0]
	return load.view.Scan(kv.Range{Start: kv.GetSuccessor(key)}, func(row kv.Row) bool {
		if len(extra.copier.buffer)+len(row.Key)+len(row.Value) > readAheadBytes {
			return false
		}
		row = extra.copier.copyRow(row)
		extra.keys = append(extra.keys, row.Key)
		extra.rows = append(extra.rows, rowState{exists: true, value: row.Value, version: row.Version})
		return len(extra.keys) < readAheadRowCount
	})
}

// FinishLoad adds the rows of load to the row cache. Reads that pass load succeed
// for its keys until the next checkpoint finishes, whatever the cache evicts.
func (s *Store) FinishLoad(load *Load) {
	if load.view != s.view {
		return
	}
	if s.checkpointTimestamp == s.view.timestamp {
		s.cache.add(load.keys, load.rows)
		if load.extra != nil {
			s.cache.add(load.extra.keys, load.extra.rows)
			readAheadPool.Put(load.extra)
			load.extra = nil
		}
		return
	}
	// The running checkpoint may have passed these keys in the cache already.
	states := make([]rowState, len(load.keys))
	for index, key := range load.keys {
		states[index], _ = s.read(key, s.checkpointTimestamp, load)
	}
	s.cache.add(load.keys, states)
}
