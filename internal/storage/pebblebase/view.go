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

	mutex sync.Mutex
	// snapshot is nil once the view is released.
	snapshot *pebble.Snapshot
	// idleIterator keeps its tables open between Gets. It does not outlive the next
	// commit, because an iterator prevents the deletion of compacted tables.
	idleIterator *pebble.Iterator
}

func (v *view) Timestamp() kv.Timestamp { return v.state.Timestamp }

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

// newIterator requires the view's mutex.
func (v *view) newIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	if v.snapshot == nil {
		return nil, storage.ErrClosed
	}
	return v.snapshot.NewIter(options)
}

func (v *view) takePointIterator() (*pebble.Iterator, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if iterator := v.idleIterator; iterator != nil {
		v.idleIterator = nil
		return iterator, nil
	}
	return v.newIterator(&pebble.IterOptions{UseL6Filters: v.base.usesLastLevelFilters.Load()})
}

func (v *view) returnPointIterator(iterator *pebble.Iterator, stateBeforeTake *state) error {
	v.mutex.Lock()
	if v.snapshot != nil && v.idleIterator == nil && stateBeforeTake == v.base.state.Load() {
		v.idleIterator, iterator = iterator, nil
	}
	v.mutex.Unlock()
	if iterator == nil {
		return nil
	}
	return iterator.Close()
}

func (v *view) closeIdleIterator() {
	v.mutex.Lock()
	iterator := v.idleIterator
	v.idleIterator = nil
	v.mutex.Unlock()
	if iterator != nil {
		// Close repeats the last read error, and an idle iterator has none.
		_ = iterator.Close()
	}
}

func (v *view) Get(keys [][]byte, visit func(keyIndex int, row kv.Row)) error {
	if !v.base.beginUse() {
		return storage.ErrClosed
	}
	defer v.base.endUse()
	stateBeforeTake := v.base.state.Load()
	iterator, err := v.takePointIterator()
	if err != nil {
		return err
	}
	rowKey := make([]byte, 0, 64)
	for keyIndex, key := range keys {
		if rowKey = appendRowKey(rowKey[:0], key); iterator.SeekPrefixGE(rowKey) {
			var row kv.Row
			if row, err = readRow(iterator); err == nil {
				visit(keyIndex, row)
			}
		}
		if err != nil || iterator.Error() != nil {
			return errors.Join(err, iterator.Close())
		}
	}
	return v.returnPointIterator(iterator, stateBeforeTake)
}

func readRow(iterator *pebble.Iterator) (kv.Row, error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return kv.Row{}, err
	}
	return decodeRow(iterator.Key()[1:], stored)
}

func (v *view) Scan(r kv.Range, visit func(row kv.Row) bool) (err error) {
	if !v.base.beginUse() {
		return storage.ErrClosed
	}
	defer v.base.endUse()
	options := &pebble.IterOptions{LowerBound: appendRowKey(nil, r.Start), UpperBound: markerKey}
	if len(r.End) > 0 {
		options.UpperBound = appendRowKey(nil, r.End)
	}
	v.mutex.Lock()
	iterator, err := v.newIterator(options)
	v.mutex.Unlock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if v.base.closing.Load() {
			return storage.ErrClosed
		}
		if row, err := readRow(iterator); err != nil || !visit(row) {
			return err
		}
	}
	return nil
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
	v.mutex.Lock()
	snapshot := v.snapshot
	v.snapshot = nil
	v.mutex.Unlock()
	if snapshot == nil {
		return nil
	}
	v.closeIdleIterator()
	v.base.viewMutex.Lock()
	delete(v.base.views, v)
	v.base.viewMutex.Unlock()
	return snapshot.Close()
}
