package pebblebase

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	// No compaction merges the tables of a sorted load, so their size and number are bounded.
	// Beyond that number, a load is merged once into large tables, which then move down whole.
	minSortedLoadBytes      = 256 << 10
	maxSortedLoadTableCount = 512
	// maxCarryBytes is how much the common prefix of one range's keys may shrink at
	// once, as it does when a counter carries.
	maxCarryBytes = 2
)

// sortedLoad follows a batch while its rows fill gaps between the existing keys, as those
// of a bulk load of ascending key ranges do. The rows of each range get a table that overlaps
// nothing, so Pebble ingests it into the last level and never has to compact it.
type sortedLoad struct {
	// isOver is set once the rest of the batch is an ordinary checkpoint.
	isOver bool
	// firstKey is the lowest key of the open table.
	firstKey []byte
	// gapEnd is the lowest existing key from firstKey on. It is nil while the table is small.
	gapEnd []byte
}

// followSortedLoad finishes the open table if the next row, which has rowKey, belongs to another range.
func (b *batch) followSortedLoad(kind kv.MutationKind, rowKey []byte) error {
	load := &b.sortedLoad
	if load.isOver = load.isOver || kind != kv.Put; load.isOver {
		return nil
	}
	isComplete, err := b.hasSortedLoadTable()
	if isComplete && (bytes.Compare(rowKey, load.gapEnd) >= 0 || load.startsRange(b.lastKey, rowKey)) {
		err = b.finishTable()
	}
	if b.table == nil {
		*load = sortedLoad{firstKey: bytes.Clone(rowKey)}
	}
	return err
}

// hasSortedLoadTable reports whether the open table is large and overlaps no existing key.
func (b *batch) hasSortedLoadTable() (_ bool, err error) {
	load := &b.sortedLoad
	if load.isOver || b.table == nil || b.tableRowBytes < minSortedLoadBytes {
		return false, nil
	}
	if load.gapEnd == nil {
		load.gapEnd, err = b.base.findNextKey(load.firstKey)
		tableCount := b.base.tableCount.Load() + int64(len(b.tablePaths))
		load.isOver = err != nil || bytes.Compare(b.lastKey, load.gapEnd) >= 0 || tableCount > maxSortedLoadTableCount
	}
	return !load.isOver, err
}

// startsRange separates the ranges of a load that share a gap, as they do in its first
// batch. A table that spanned two would overlap all later rows of the lower one.
func (load *sortedLoad) startsRange(lastKey, nextKey []byte) bool {
	return crbytes.CommonPrefix(lastKey, nextKey)+maxCarryBytes < crbytes.CommonPrefix(load.firstKey, lastKey)
}

// findNextKey returns the lowest stored key that is not below rowKey, or markerKey.
func (b *base) findNextKey(rowKey []byte) ([]byte, error) {
	if !b.beginUse() {
		return nil, storage.ErrClosed
	}
	defer b.endUse()
	iterator, err := b.db.NewIter(&pebble.IterOptions{LowerBound: rowKey})
	if err != nil {
		return nil, err
	}
	nextKey := markerKey
	if iterator.First() {
		nextKey = bytes.Clone(iterator.Key())
	}
	return nextKey, errors.Join(iterator.Error(), iterator.Close())
}
