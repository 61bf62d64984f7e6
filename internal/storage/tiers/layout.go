package tiers

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// partition is a key range and its runs, newest first.
type partition struct {
	kv.Range
	runs []run
	// seekCount counts the seeks of short scans in upper runs since the last full merge. Versions share it.
	seekCount *atomic.Int64
	// passedDeletionCount counts the deletions of the scans that have found more of them than rows, in the same way.
	passedDeletionCount *atomic.Int64
}

func newPartition(keys kv.Range) partition {
	return partition{Range: keys, seekCount: new(atomic.Int64), passedDeletionCount: new(atomic.Int64)}
}

// findRun returns the index of the run of f, or -1.
func (p *partition) findRun(f *file) int {
	return slices.IndexFunc(p.runs, func(r run) bool { return r.file == f })
}

func (p *partition) getUpperRuns() []run { return p.runs[:max(len(p.runs)-1, 0)] }

// load makes the indexes of all runs and the filters of upper runs resident.
func (p *partition) load() error {
	var loads errgroup.Group
	for index, r := range p.runs {
		isUpper := index < len(p.runs)-1
		if r.HasIndex() && (!isUpper || r.GetMissingFilterBytes() == 0) {
			continue
		}
		loads.Go(func() error {
			if err := r.LoadIndex(); err != nil || !isUpper {
				return err
			}
			return r.LoadFilter()
		})
	}
	return loads.Wait()
}

// insertTable adds the run of f to each of the ascending partitions, unless that is empty or listed already.
func insertTable(partitions []partition, f *file) error {
	meter := newRunMeter(f)
	defer meter.close()
	for index := range partitions {
		p := &partitions[index]
		if p.findRun(f) >= 0 {
			continue
		}
		inserted, err := meter.measureRun(p.Range)
		if err != nil {
			return err
		}
		if inserted.byteCount > 0 {
			p.runs = slices.Insert(p.runs, p.findOlderRuns(f), inserted)
		}
	}
	return nil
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

// findPartitionBefore returns the last partition that starts below end, which may be empty for no bound.
func (l *layout) findPartitionBefore(end []byte) *partition {
	return &l.partitions[sort.Search(len(l.partitions)-1, func(index int) bool {
		return len(end) > 0 && bytes.Compare(l.partitions[index].End, end) >= 0
	})]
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
		created = append(created, newPartition(keys))
		for _, source := range l.partitions[start:end] {
			for _, r := range source.runs {
				if err := insertTable(created[len(created)-1:], r.file); err != nil {
					return err
				}
			}
		}
	}
	l.partitions = slices.Replace(l.partitions, start, end, created...)
	return nil
}

// removeRuns removes the tables of removed from the partitions of keys, whose bounds must be those of partitions.
func (l *layout) removeRuns(keys kv.Range, removed []run, isForDeletions bool) {
	start, end := l.findPartitions(keys)
	for index := start; index < end; index++ {
		p := &l.partitions[index]
		for _, r := range removed {
			if runIndex := p.findRun(r.file); runIndex >= 0 {
				if isForDeletions {
					r.deletedBytes.Add(p.runs[runIndex].byteCount)
				}
				p.runs = slices.Delete(p.runs, runIndex, runIndex+1)
			}
		}
	}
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
		if err := insertTable(l.partitions[l.findPartition(firstKey):lastIndex+1], f); err != nil {
			return err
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
