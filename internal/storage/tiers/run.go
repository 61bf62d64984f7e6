package tiers

import (
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

const (
	// maxCheckedRunBytes is more than two ordinary blocks. The index overestimates a smaller run, so that is read.
	maxCheckedRunBytes = 32 << 10
	// With these overheads, the size of a checked run is at least its share of the blocks.
	entryOverheadBytes = 16
	runOverheadBytes   = 64
)

// run is the part of a table that lies in one partition.
type run struct {
	*file
	byteCount int64
	// seekCount counts the seeks of short scans. Versions share it.
	seekCount *atomic.Int64
	// deletionSample is that of the partition with this run as the newest, or nil. Versions share it.
	deletionSample *atomic.Pointer[deletionSample]
}

func newRun(f *file, byteCount int64) run {
	return run{f, byteCount, new(atomic.Int64), new(atomic.Pointer[deletionSample])}
}

func (r run) mayHaveDeletions() bool { return r.DeletionCount > 0 }

func sumBytes(runs []run) (total int64) {
	for _, r := range runs {
		total += r.byteCount
	}
	return total
}

// runMeter measures the runs of one table in ascending ranges. They share an iterator, which reads ahead for neighbouring ones.
type runMeter struct {
	file     *file
	iterator *table.Iterator
}

func newRunMeter(f *file) runMeter { return runMeter{f, f.NewIterator(nil, table.RandomAccess)} }

func (meter runMeter) close() { meter.iterator.Close() }

// measureRun returns the part of the table in keys. Its size is zero only if it has no entry.
func (meter runMeter) measureRun(keys kv.Range) (run, error) {
	f, iterator := meter.file, meter.iterator
	if err := f.LoadIndex(); err != nil {
		return run{}, err
	}
	measured := newRun(f, f.EstimateBytes(keys))
	if firstKey, lastKey := f.GetBounds(); measured.byteCount == 0 || measured.byteCount > maxCheckedRunBytes || keys.Contains(firstKey) && keys.Contains(lastKey) {
		return measured, nil
	}
	var batch table.Batch
	batch.Add(iterator, keys.Start)
	if err := batch.Read(); err != nil {
		return run{}, err
	}
	var entryBytes int64
	for isValid := iterator.Seek(keys.Start); isValid && keys.Contains(iterator.GetKey()) && entryBytes < measured.byteCount; isValid = iterator.Next() {
		entryBytes += int64(len(iterator.GetKey()) + len(iterator.GetChange().Value) + entryOverheadBytes)
	}
	if measured.byteCount = min(measured.byteCount, entryBytes+runOverheadBytes); entryBytes == 0 {
		measured.byteCount = 0
	}
	return measured, iterator.Err()
}
