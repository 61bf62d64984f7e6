package diskbase

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// levelsWriter is the rowWriter of format version 1. It streams rows to tables beside the database.
type levelsWriter struct {
	base *base
	// levels is set by the first row.
	levels     *levels
	tablePaths []string
	// table is the last of tablePaths while that is being written, and tableRowBytes its uncompressed size.
	table         *sstable.Writer
	tableRowBytes int
	// key and value are buffers.
	key, value []byte
}

func (w *levelsWriter) Add(change storage.Change) error {
	if err := w.prepareTable(); err != nil {
		return err
	}
	w.levels.filter.add(change.Key)
	w.key = appendRowKey(w.key[:0], change.Key)
	w.tableRowBytes += len(w.key) + len(change.Value)
	switch change.Kind {
	case kv.Put:
		w.value = append(appendVersion(w.value[:0], change.Version), change.Value...)
		return w.table.Set(w.key, w.value)
	case kv.Add:
		w.value = appendSum(w.value[:0], change.Version, change.Amount)
		return w.table.Merge(w.key, w.value)
	case kv.Delete:
		return w.table.Delete(w.key)
	default:
		return fmt.Errorf("change of key %q has the unknown kind %d", change.Key, change.Kind)
	}
}

// prepareTable makes sure that there is a table with room.
func (w *levelsWriter) prepareTable() (err error) {
	if w.table != nil && int64(w.tableRowBytes) < w.base.engine.environment.ScaleSize(2*tableBytes) {
		return nil
	}
	if err := w.finishTable(); err != nil {
		return err
	}
	if w.levels, err = w.base.ensureLevels(); err != nil {
		return err
	}
	file, path, err := w.base.createTemporaryFile()
	if err != nil {
		return err
	}
	w.tablePaths = append(w.tablePaths, path)
	w.table, w.tableRowBytes = sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.levels.writerOptions), 0
	return nil
}

// finishTable syncs and closes the open table, if there is one.
func (w *levelsWriter) finishTable() error {
	table := w.table
	if table == nil {
		return nil
	}
	w.table = nil
	return table.Close()
}

// commit takes effect when the tables are ingested. They include a marker row with
// the batch's sequence number, and recovery picks the state file that names the same number.
func (w *levelsWriter) commit(update func(next *state) error) error {
	return w.base.changeState(func(next *state) error {
		next.RowsSequence++
		if err := w.table.Set(markerKey, binary.AppendUvarint(nil, next.RowsSequence)); err != nil {
			return err
		}
		if err := w.finishTable(); err != nil {
			return err
		}
		if err := update(next); err != nil {
			return err
		}
		if err := w.base.writeNextState(next, true); err != nil {
			return err
		}
		return w.levels.ingestTables(w.tablePaths)
	})
}

// deleteRowsBelow ingests a deletion of all rows below key. Pebble then drops their tables once no snapshot needs them.
func (w *levelsWriter) deleteRowsBelow(key []byte) error {
	if err := w.prepareTable(); err != nil {
		return err
	}
	if err := w.table.DeleteRange(appendRowKey(nil, nil), appendRowKey(nil, key)); err != nil {
		return err
	}
	if err := w.finishTable(); err != nil {
		return err
	}
	return w.levels.ingestTables(w.tablePaths)
}

// Abort may follow a commit, since ingestion has moved the tables by then.
func (w *levelsWriter) Abort() {
	_ = w.finishTable()
	for _, path := range w.tablePaths {
		_ = w.base.fs.Remove(path)
	}
	w.tablePaths = nil
}
