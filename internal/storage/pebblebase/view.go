package pebblebase

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// view implements storage.View.
type view struct {
	base  *base
	state *state

	// releaseMutex is held for reading during a lookup.
	releaseMutex sync.RWMutex
	// snapshot is nil once the view is released.
	snapshot *pebble.Snapshot
	// iterators is cleared by every commit.
	iterators iteratorPool
}

func newView(b *base) *view {
	snapshot := b.db.NewSnapshot()
	openIterator := func() (*pebble.Iterator, error) { return snapshot.NewIter(b.getIteratorOptions()) }
	return &view{base: b, state: b.state.Load(), snapshot: snapshot, iterators: iteratorPool{open: openIterator}}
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

// withSnapshot calls read while neither the base nor the view can close.
func (v *view) withSnapshot(read func() error) error {
	if !v.base.beginUse() {
		return storage.ErrClosed
	}
	defer v.base.endUse()
	v.releaseMutex.RLock()
	defer v.releaseMutex.RUnlock()
	if v.snapshot == nil {
		return storage.ErrClosed
	}
	return read()
}

func (v *view) Get(keys [][]byte, visit func(keyIndex int, row kv.Row)) error {
	v.base.lookups.keyCount.Add(int64(len(keys)))
	return v.withSnapshot(func() error {
		if shallow := v.base.lookups.snapshot.Load(); shallow != nil && shallow.rowsSequence <= v.state.RowsSequence {
			err := shallow.iterators.withIterator(func(iterator *pebble.Iterator) error {
				return v.seekKeys(iterator, shallow, keys, visit)
			})
			// A batch may have dropped the shallow snapshot in the meantime.
			if !errors.Is(err, storage.ErrClosed) {
				return err
			}
		}
		return v.iterators.withIterator(func(iterator *pebble.Iterator) error { return v.seekKeys(iterator, nil, keys, visit) })
	})
}

// seekKeys reads keys with an iterator of shallow, or of the view if shallow is nil.
func (v *view) seekKeys(iterator *pebble.Iterator, shallow *shallowSnapshot, keys [][]byte, visit func(keyIndex int, row kv.Row)) error {
	rowKey := make([]byte, 0, 64)
	for keyIndex, key := range keys {
		var err error
		rowKey = appendRowKey(rowKey[:0], key)
		visitRow := func(row kv.Row) { visit(keyIndex, row) }
		switch {
		case shallow != nil && shallow.changedKeys.MayContain(key):
			err = v.readNewestRow(rowKey, visitRow)
		case shallow != nil && v.base.lookUpDirectly(shallow, rowKey, visitRow):
		case iterator.SeekPrefixGE(rowKey):
			var row kv.Row
			if row, err = readRow(iterator); err == nil {
				visitRow(row)
			}
		default:
			err = iterator.Error()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *view) GetRecent(key []byte, visit func(row kv.Row)) error {
	return v.withSnapshot(func() error { return v.readNewestRow(appendRowKey(make([]byte, 0, 1+len(key)), key), visit) })
}

// readNewestRow stops at the newest table that has rowKey. An iterator would also read a
// block of the last level, which for a large base is a random disk read per changed row.
func (v *view) readNewestRow(rowKey []byte, visit func(row kv.Row)) error {
	stored, closer, err := v.snapshot.Get(rowKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	row, err := decodeRow(rowKey[1:], stored)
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
	if !v.base.beginUse() {
		return storage.ErrClosed
	}
	defer v.base.endUse()
	return v.iterators.withIterator(func(iterator *pebble.Iterator) error {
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
	snapshot := v.snapshot
	v.snapshot = nil
	if snapshot == nil {
		return nil
	}
	v.iterators.close()
	v.base.viewMutex.Lock()
	delete(v.base.views, v)
	v.base.viewMutex.Unlock()
	return snapshot.Close()
}
