package pebblebase

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// batch implements storage.Batch. It streams rows to tables beside the database,
// so its memory does not depend on its size.
type batch struct {
	base       *base
	recordKeys bool

	tablePaths []string
	// table is the last of tablePaths while that is being written.
	table *sstable.Writer
	// tableRowBytes is the uncompressed size of table.
	tableRowBytes int

	keyListPath string
	keyList     *keyListWriter

	rowCount int
	// shallowSnapshot may be nil. keyHashes are the keys that its filter lacks so far.
	shallowSnapshot *shallowSnapshot
	keyHashes       []uint64

	sortedLoad sortedLoad

	// lastKey is the highest row key so far. key and value are buffers.
	lastKey, key, value []byte
	yielder             yielder
}

func (b *batch) createTemporaryFile() (vfs.File, string, error) {
	if !b.base.beginUse() {
		return nil, "", storage.ErrClosed
	}
	defer b.base.endUse()
	path := b.base.getPath(strconv.FormatUint(b.base.engine.temporaryCount.Add(1), 10) + temporaryExtension)
	file, err := b.base.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, "", err
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncIntervalBytes}), path, nil
}

func (b *batch) Append(change storage.Change) error {
	rowKey := appendRowKey(b.key[:0], change.Key)
	if err := b.followSortedLoad(change.Kind, rowKey); err != nil {
		return err
	}
	b.lastKey, b.key = rowKey, b.lastKey
	if err := b.prepareFiles(); err != nil {
		return err
	}
	b.yielder.countRow()
	b.rowCount++
	b.recordChangedKey(change.Key)
	if b.recordKeys {
		if err := b.keyList.add(change.Key); err != nil {
			return err
		}
	}
	b.tableRowBytes += len(rowKey) + len(change.Value)
	switch change.Kind {
	case kv.Put:
		b.value = append(appendVersion(b.value[:0], change.Version), change.Value...)
		return b.table.Set(rowKey, b.value)
	case kv.Add:
		b.value = appendSum(b.value[:0], change.Version, change.Amount)
		return b.table.Merge(rowKey, b.value)
	case kv.Delete:
		return b.table.Delete(rowKey)
	default:
		return fmt.Errorf("change of key %q has the unknown kind %d", change.Key, change.Kind)
	}
}

// prepareFiles makes sure that there is a table with room, and a key list.
func (b *batch) prepareFiles() error {
	if b.table != nil && b.tableRowBytes < 2*tableBytes {
		return nil
	}
	if err := b.finishTable(); err != nil {
		return err
	}
	file, path, err := b.createTemporaryFile()
	if err != nil {
		return err
	}
	b.tablePaths = append(b.tablePaths, path)
	b.table, b.tableRowBytes = sstable.NewWriter(objstorageprovider.NewFileWritable(file), b.base.writerOptions), 0
	if b.recordKeys && b.keyList == nil {
		if file, b.keyListPath, err = b.createTemporaryFile(); err != nil {
			return err
		}
		b.keyList = newKeyListWriter(file)
	}
	return nil
}

// finishTable syncs and closes the open table, if there is one.
func (b *batch) finishTable() error {
	table := b.table
	if table == nil {
		return nil
	}
	b.table = nil
	return table.Close()
}

// finishFiles completes the tables and the key list of a batch with rows, and
// records them in next.
func (b *batch) finishFiles(next *state) error {
	isSortedLoad, err := b.hasSortedLoadTable()
	if err != nil {
		return err
	}
	// With the marker, the last table would overlap all later rows of a load.
	if isSortedLoad || next.RowsSequence == 0 {
		if err := b.finishTable(); err != nil {
			return err
		}
		if err := b.prepareFiles(); err != nil {
			return err
		}
	}
	next.RowsSequence++
	if err := b.table.Set(markerKey, binary.AppendUvarint(nil, next.RowsSequence)); err != nil {
		return err
	}
	if err := b.finishTable(); err != nil || b.keyList == nil {
		return err
	}
	writer := b.keyList
	b.keyList = nil
	if err := errors.Join(writer.finish(), writer.file.Close()); err != nil {
		return err
	}
	list := keyListFile{number: next.allocateNumber(), timestamp: next.Timestamp, byteCount: writer.byteCount}
	next.keyLists = append(next.keyLists, list)
	return b.base.fs.Rename(b.keyListPath, b.base.getPath(list.getName()))
}

func (b *batch) Commit(timestamp kv.Timestamp, meta []storage.Meta) error {
	defer b.Abort()
	if !b.base.beginUse() {
		return storage.ErrClosed
	}
	defer b.base.endUse()
	if len(b.tablePaths) > 0 {
		if err := b.base.waitForCompactions(); err != nil {
			return err
		}
	}
	if err := b.base.commit(b, timestamp, meta); err != nil {
		return err
	}
	b.tablePaths, b.keyListPath = nil, ""
	return nil
}

// Abort ignores errors: whatever it leaves behind is deleted when the base is
// next opened.
func (b *batch) Abort() {
	_ = b.finishTable()
	if b.keyList != nil {
		_ = b.keyList.file.Close()
	}
	for _, path := range append(b.tablePaths, b.keyListPath) {
		if path != "" {
			_ = b.base.fs.Remove(path)
		}
	}
	b.tablePaths, b.keyListPath, b.keyList = nil, "", nil
}
