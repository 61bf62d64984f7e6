package tiers

import (
	"bytes"
	"slices"
	"sort"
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
}

func sumBytes(runs []run) (total int64) {
	for _, r := range runs {
		total += r.byteCount
	}
	return total
}

// measureRun returns the part of f in keys. Its size is zero only if it has no entry.
func measureRun(f *file, keys kv.Range) (run, error) {
	if err := f.LoadIndex(); err != nil {
		return run{}, err
	}
	measured := run{file: f, byteCount: f.EstimateBytes(keys)}
	if firstKey, lastKey := f.GetBounds(); measured.byteCount == 0 || measured.byteCount > maxCheckedRunBytes || keys.Contains(firstKey) && keys.Contains(lastKey) {
		return measured, nil
	}
	iterator := f.NewIterator(keys.End, table.SequentialAccess)
	defer iterator.Close()
	var batch table.Batch
	batch.Add(iterator, keys.Start)
	if err := batch.Read(); err != nil {
		return run{}, err
	}
	var entryBytes int64
	for isValid := iterator.Seek(keys.Start); isValid && entryBytes < measured.byteCount; isValid = iterator.Next() {
		entryBytes += int64(len(iterator.GetKey()) + len(iterator.GetChange().Value) + entryOverheadBytes)
	}
	if measured.byteCount = min(measured.byteCount, entryBytes+runOverheadBytes); entryBytes == 0 {
		measured.byteCount = 0
	}
	return measured, iterator.Err()
}

// partition is a key range and its runs, newest first.
type partition struct {
	kv.Range
	runs []run
	// seekCount counts the seeks of scans in upper runs since the last full merge. Versions share it.
	seekCount *atomic.Int64
}

func newPartition(keys kv.Range) partition {
	return partition{Range: keys, seekCount: new(atomic.Int64)}
}

func (p *partition) getUpperRuns() []run { return p.runs[:max(len(p.runs)-1, 0)] }

// load makes the indexes of all runs and the filters of upper runs resident.
func (p *partition) load() error {
	for index, r := range p.runs {
		err := r.LoadIndex()
		if err == nil && index < len(p.runs)-1 {
			err = r.LoadFilter()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// insertTable adds the run of f, unless that is empty or listed already.
func (p *partition) insertTable(f *file) error {
	if slices.ContainsFunc(p.runs, func(r run) bool { return r.file == f }) {
		return nil
	}
	inserted, err := measureRun(f, p.Range)
	if err == nil && inserted.byteCount > 0 {
		p.runs = slices.Insert(p.runs, p.findOlderRuns(f), inserted)
	}
	return err
}

// layout is the content of a Version. Its partitions are ascending, and cover all keys.
type layout struct {
	sequence   uint64
	partitions []partition
}

func (l *layout) clonePartitions() []partition {
	partitions := slices.Clone(l.partitions)
	for index := range partitions {
		partitions[index].runs = slices.Clone(partitions[index].runs)
	}
	return partitions
}

// findPartition returns the index of the partition of key.
func (l *layout) findPartition(key []byte) int {
	return sort.Search(len(l.partitions)-1, func(index int) bool { return bytes.Compare(l.partitions[index].End, key) > 0 })
}

// findPartitions returns the indexes of the partitions of keys, whose bounds must be those of partitions.
func (l *layout) findPartitions(keys kv.Range) (start, end int) {
	if len(keys.End) == 0 {
		return l.findPartition(keys.Start), len(l.partitions)
	}
	return l.findPartition(keys.Start), l.findPartition(keys.End)
}

// repartition replaces partitions[start:end] with one partition for each of ranges, which cover the same keys.
func (l *layout) repartition(start, end int, ranges ...kv.Range) error {
	var created []partition
	for _, keys := range ranges {
		p := newPartition(keys)
		for _, source := range l.partitions[start:end] {
			for _, r := range source.runs {
				if err := p.insertTable(r.file); err != nil {
					return err
				}
			}
		}
		created = append(created, p)
	}
	l.partitions = slices.Replace(l.partitions, start, end, created...)
	return nil
}

// split makes key the start of a partition.
func (l *layout) split(key []byte) error {
	index := l.findPartition(key)
	whole := l.partitions[index].Range
	if bytes.Equal(whole.Start, key) {
		return nil
	}
	key = bytes.Clone(key) // It may be a slice of an index.
	return l.repartition(index, index+1, kv.Range{Start: whole.Start, End: key}, kv.Range{Start: key, End: whole.End})
}

// insertTables adds ascending tables to their partitions, and splits any that two of them would share. A table
// of minAppendedBytes that follows all older keys of its partition also starts a new one, and so needs no further merge.
func (l *layout) insertTables(files []*file, sequence uint64, minAppendedBytes int64) error {
	lastIndex := -1
	for _, f := range files {
		f.Sequence = sequence
		firstKey, lastKey := f.GetBounds()
		if index := l.findPartition(firstKey); index == lastIndex || f.BlockBytes >= minAppendedBytes && l.partitions[index].isContinuedBy(f) {
			if err := l.split(firstKey); err != nil {
				return err
			}
		}
		lastIndex = l.findPartition(lastKey)
		for index := l.findPartition(firstKey); index <= lastIndex; index++ {
			if err := l.partitions[index].insertTable(f); err != nil {
				return err
			}
		}
	}
	return nil
}

// isContinuedBy reports whether p has runs that are older than f, and they are known to have only lower keys.
func (p *partition) isContinuedBy(f *file) bool {
	firstKey, _ := f.GetBounds()
	older := p.runs[p.findOlderRuns(f):]
	return len(older) > 0 && !slices.ContainsFunc(older, func(r run) bool { return !r.HasIndex() || r.Overlaps(kv.Range{Start: firstKey}) })
}

// findOlderRuns returns the index of the first run that is not newer than f.
func (p *partition) findOlderRuns(f *file) int {
	return sort.Search(len(p.runs), func(index int) bool { return p.runs[index].Sequence <= f.Sequence })
}
