package pebblebase

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// maxIdleIteratorCount covers the concurrent reads of a shard that reads from disk.
const maxIdleIteratorCount = 8

// view implements storage.View.
type view struct {
	base  *base
	state *state

	// releaseMutex is held for reading during a read of snapshot that has no iterator.
	releaseMutex sync.RWMutex
	mutex        sync.Mutex
	// snapshot is nil once the view is released. Writing it needs both mutexes.
	snapshot *pebble.Snapshot
	// idleIterators keep their tables open between reads. They do not outlive the next
	// commit, because an iterator prevents the deletion of compacted tables.
	idleIterators []*pebble.Iterator
}

func (v *view) Timestamp() kv.Timestamp { return v.state.Timestamp }

func (v *view) EstimateBytes() int64 { return v.base.tableBytes.Load() }

func (v *view) ReadMeta() ([]storage.Meta, error) {
	if !v.base.beginUse() {
		return nil, storage.ErrClosed
	}
	defer v.base.endUse()
	var meta []storage.Meta
	for _, entry := range v.state.Meta {
		value := append([]byte{}, entry.Value...)
		if entry.File != "" {
			var err error
			if value, err = readFile(v.base.fs, v.base.getPath(entry.File)); err != nil {
				return nil, err
			}
			if computeChecksum(value) != entry.Checksum {
				return nil, fmt.Errorf("%s is corrupt: checksum mismatch", v.base.getPath(entry.File))
			}
		}
		meta = append(meta, storage.Meta{Key: string(entry.Key), Value: value})
	}
	return meta, nil
}

// withIterator calls read with an iterator without bounds, which it must leave so.
func (v *view) withIterator(read func(iterator *pebble.Iterator) error) error {
	if !v.base.beginUse() {
		return storage.ErrClosed
	}
	defer v.base.endUse()
	tableVersion := v.base.tableVersion.Load()
	iterator, err := v.takeIterator()
	if err != nil {
		return err
	}
	if err = read(iterator); err == nil && v.keepIterator(iterator, tableVersion) {
		return nil
	}
	return cmp.Or(err, iterator.Close())
}

func (v *view) takeIterator() (*pebble.Iterator, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.snapshot == nil {
		return nil, storage.ErrClosed
	}
	if count := len(v.idleIterators); count > 0 {
		iterator := v.idleIterators[count-1]
		v.idleIterators = slices.Delete(v.idleIterators, count-1, count)
		return iterator, nil
	}
	return v.snapshot.NewIter(&pebble.IterOptions{UseL6Filters: v.base.usesLastLevelFilters.Load()})
}

// keepIterator makes iterator an idle one, unless there are enough already or the tables
// have changed since tableVersion.
func (v *view) keepIterator(iterator *pebble.Iterator, tableVersion uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.snapshot == nil || len(v.idleIterators) >= maxIdleIteratorCount || tableVersion != v.base.tableVersion.Load() {
		return false
	}
	v.idleIterators = append(v.idleIterators, iterator)
	return true
}

func (v *view) closeIdleIterators() {
	v.mutex.Lock()
	iterators := v.idleIterators
	v.idleIterators = nil
	v.mutex.Unlock()
	for _, iterator := range iterators {
		// Close repeats the last read error, and an idle iterator has none.
		_ = iterator.Close()
	}
}

func (v *view) Get(keys [][]byte, visit func(keyIndex int, row kv.Row)) error {
	return v.withIterator(func(iterator *pebble.Iterator) error {
		rowKey := make([]byte, 0, 64)
		for keyIndex, key := range keys {
			if rowKey = appendRowKey(rowKey[:0], key); iterator.SeekPrefixGE(rowKey) {
				row, err := readRow(iterator)
				if err != nil {
					return err
				}
				visit(keyIndex, row)
			} else if err := iterator.Error(); err != nil {
				return err
			}
		}
		return nil
	})
}

// GetRecent stops at the newest table that has the key. An iterator would also read a
// block of the last level, which for a large base is a random disk read per changed row.
func (v *view) GetRecent(key []byte, visit func(row kv.Row)) error {
	if !v.base.beginUse() {
		return storage.ErrClosed
	}
	defer v.base.endUse()
	v.releaseMutex.RLock()
	defer v.releaseMutex.RUnlock()
	if v.snapshot == nil {
		return storage.ErrClosed
	}
	stored, closer, err := v.snapshot.Get(appendRowKey(make([]byte, 0, 1+len(key)), key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	row, err := decodeRow(key, stored)
	if err == nil {
		visit(row)
	}
	return errors.Join(err, closer.Close())
}

func readRow(iterator *pebble.Iterator) (kv.Row, error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return kv.Row{}, err
	}
	return decodeRow(iterator.Key()[1:], stored)
}

func (v *view) Scan(r kv.Range, visit func(row kv.Row) bool) error {
	start, end := appendRowKey(nil, r.Start), markerKey
	if len(r.End) > 0 {
		end = appendRowKey(nil, r.End)
	}
	v.base.recordScan()
	return v.withIterator(func(iterator *pebble.Iterator) error {
		// The upper bound stops the iterator from skipping tombstones beyond r.
		iterator.SetBounds(nil, end)
		defer iterator.SetBounds(nil, nil)
		var yielder yielder
		for valid := iterator.SeekGE(start); valid; valid = iterator.Next() {
			yielder.countRow()
			if v.base.closing.Load() {
				return storage.ErrClosed
			}
			if row, err := readRow(iterator); err != nil || !visit(row) {
				return err
			}
		}
		return iterator.Error()
	})
}

func (v *view) OpenKeyLists(since kv.Timestamp) ([]storage.KeyList, error) {
	if since < v.state.HistoryStart {
		return nil, storage.ErrNoKeyHistory
	}
	var lists []storage.KeyList
	for _, list := range v.state.keyLists {
		if list.timestamp > since {
			lists = append(lists, &keyListReader{fs: v.base.fs, name: v.base.getPath(list.getName())})
		}
	}
	return lists, nil
}

// Close is asynchronous because closing a Pebble snapshot can wait for a manifest
// fsync, and the caller may be an event loop.
func (v *view) Close() {
	go func() {
		// A base that is closing releases its views itself.
		if !v.base.beginUse() {
			return
		}
		defer v.base.endUse()
		if err := v.release(); err != nil {
			v.base.engine.reportFailure(err)
		}
	}()
}

func (v *view) release() error {
	v.releaseMutex.Lock()
	defer v.releaseMutex.Unlock()
	v.mutex.Lock()
	snapshot := v.snapshot
	v.snapshot = nil
	v.mutex.Unlock()
	if snapshot == nil {
		return nil
	}
	v.closeIdleIterators()
	v.base.viewMutex.Lock()
	delete(v.base.views, v)
	v.base.viewMutex.Unlock()
	return snapshot.Close()
}
