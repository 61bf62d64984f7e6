package diskbase

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

// rowWriter stages the rows of a batch on disk, in one format.
type rowWriter interface {
	Add(change storage.Change) error
	// commit makes at least one row durable, together with the changes that update makes to the state.
	commit(update func(next *state) error) error
	// Abort deletes what was not committed.
	Abort()
}

// tiersWriter is the rowWriter of format version 2.
type tiersWriter struct {
	*tiers.Builder
	base *base
}

func (w tiersWriter) Add(change storage.Change) error {
	if w.HasOpenTable() && !w.IsTableFull() {
		return w.Builder.Add(&change)
	}
	return w.base.withUse(func() error { return w.Builder.Add(&change) })
}

func (w tiersWriter) commit(update func(next *state) error) error {
	edit, err := w.FinishBatch()
	if err != nil {
		return err
	}
	return w.base.commitEdit(edit, update)
}

// batch implements storage.Batch. Its memory does not depend on its size.
type batch struct {
	base       *base
	recordKeys bool

	rows    rowWriter
	hasRows bool
	// isRetained means that the file retainedName may describe the batch.
	isRetained bool

	keyListPath string
	keyList     *keyListWriter
	yielder     background.Yielder
}

func (b *base) NewBatch(recordKeys bool) (storage.Batch, error) {
	return b.newBatch(recordKeys, tiers.BatchWrites)
}

// NewCopyBatch implements storage.ImageTarget.
func (b *base) NewCopyBatch() (storage.Batch, error) { return b.newBatch(false, tiers.ImageWrites) }

func (b *base) newBatch(recordKeys bool, category vfs.DiskWriteCategory) (storage.Batch, error) {
	if !b.beginUse() {
		return nil, storage.ErrClosed
	}
	defer b.endUse()
	created := &batch{base: b, recordKeys: recordKeys, rows: &levelsWriter{base: b}}
	if b.format.beginBatch(created) {
		created.rows = tiersWriter{b.tree.NewBuilder(category), b}
	}
	return created, nil
}

func (b *batch) Append(change storage.Change) error {
	b.yielder.CountRow()
	if err := b.rows.Add(change); err != nil {
		return err
	}
	if b.hasRows = true; !b.recordKeys {
		return nil
	}
	if b.keyList == nil {
		file, path, err := b.base.createTemporaryFile()
		if err != nil {
			return err
		}
		b.keyList, b.keyListPath = newKeyListWriter(file), path
	}
	if change.Kind == kv.Delete && b.base.format.gate.Allows(version.V4) {
		return b.keyList.add(change.Key, change.Version)
	}
	return b.keyList.add(change.Key, 0)
}

// finishKeyList records the keys of the batch in next, or else that its history starts now.
func (b *batch) finishKeyList(next *state) error {
	if !b.recordKeys {
		next.keyLists, next.HistoryStart = nil, next.Timestamp
	}
	writer := b.keyList
	if writer == nil {
		return nil
	}
	b.keyList = nil
	if err := errors.Join(writer.finish(), writer.file.Close()); err != nil {
		return err
	}
	list := keyListFile{number: next.allocateNumber(), timestamp: next.Timestamp, byteCount: writer.byteCount}
	next.keyLists = append(next.keyLists, list)
	return b.base.fs.Rename(b.keyListPath, b.base.getPath(list.getName()))
}

// updateState records everything about the batch in next, except its rows.
func (b *batch) updateState(next *state, timestamp kv.Timestamp, meta []storage.Meta) error {
	next.Timestamp = timestamp
	err := b.finishKeyList(next)
	for index := 0; index < len(meta) && err == nil; index++ {
		err = b.base.updateMeta(next, meta[index])
	}
	next.trimKeyLists(b.base.getKeyListBudget())
	return err
}

func (b *batch) Commit(timestamp kv.Timestamp, meta []storage.Meta) (err error) {
	defer func() {
		// The next process can repeat the failed commit of a retained batch.
		if err == nil || !b.isRetained {
			b.Abort()
		}
	}()
	if !b.base.beginUse() {
		return storage.ErrClosed
	}
	defer b.base.endUse()
	update := func(next *state) error { return b.updateState(next, timestamp, meta) }
	if !b.hasRows {
		return b.base.commitWithoutRows(update)
	}
	if err := b.base.waitForCompactions(); err != nil {
		return err
	}
	return b.rows.commit(update)
}

// Abort ignores errors: whatever it leaves behind is deleted when the base is
// next opened.
func (b *batch) Abort() {
	if b.releaseRetained() {
		b.rows.Abort()
	}
	if b.keyList != nil {
		_ = b.keyList.file.Close()
	}
	if b.keyListPath != "" {
		_ = b.base.fs.Remove(b.keyListPath)
	}
	b.keyListPath, b.keyList = "", nil
	b.base.format.endBatch(b)
}
