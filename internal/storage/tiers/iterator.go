package tiers

import (
	"bytes"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// Iterator yields the net change of each key of a range. It is not safe for concurrent use.
type Iterator struct {
	version *Version
	// unread is the part of the range after the partition that merger reads, unless that is the last.
	unread    kv.Range
	direction kv.Direction
	isLast    bool
	merger    merger
	// readRuns are those of partition that merger has opened.
	partition *partition
	readRuns  []run

	needsCompaction bool
}

// NewIterator returns an Iterator of keys, which the caller must close before it releases version.
func (version *Version) NewIterator(keys kv.Range, direction kv.Direction) *Iterator {
	return &Iterator{version: version, unread: keys, direction: direction, isLast: !keys.Contains(keys.Start)}
}

// Next returns the next change, which is valid until the following call. It returns nil at the end or after an error.
func (it *Iterator) Next() *storage.Change {
	for {
		if change := it.merger.next(); change != nil || it.isLast || it.merger.err != nil {
			return change
		}
		it.openNextPartition()
	}
}

func (it *Iterator) openNextPartition() {
	it.finishPartition()
	keys, partitionKey := it.unread, it.unread.Start
	if it.direction == kv.Descending {
		partitionKey = it.version.findPartitionBefore(keys.End).Start
	}
	p, err := it.version.loadPartition(partitionKey)
	if it.merger.err = err; err != nil {
		return
	}
	bound := p.End
	if it.direction == kv.Descending {
		bound = p.Start
	}
	if it.isLast = bytes.Compare(bound, keys.Start) <= 0 || !keys.Contains(bound); !it.isLast {
		keys, it.unread = it.direction.SplitRange(keys, bound)
	}
	it.partition, it.readRuns, it.merger.entryCount = p, selectRuns(p.runs, keys), 0
	if it.direction == kv.Descending {
		it.merger.openReverse(it.readRuns, keys)
	} else {
		it.merger.open(it.readRuns, keys, table.RandomAccess)
	}
}

// selectRuns returns the runs that may have one of keys.
func selectRuns(runs []run, keys kv.Range) []run {
	prefix, hasPrefix := table.HashTagPrefix(keys)
	return slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return hasPrefix && !r.PassesPrefixFilter(prefix) || !r.Overlaps(keys) })
}

// Err returns the error that made Next return false, if any.
func (it *Iterator) Err() error { return it.merger.err }

// Close releases the memory of the Iterator, and reports whether scans have made a merge worthwhile.
func (it *Iterator) Close() (needsCompaction bool) {
	it.finishPartition()
	return it.needsCompaction
}

func (it *Iterator) finishPartition() {
	if it.merger.close(); len(it.readRuns) > 1 && it.merger.entryCount <= maxShortScanEntryCount {
		it.partition.recordSeeks(it.readRuns)
		it.needsCompaction = it.needsCompaction || it.version.countCostlyRuns(it.partition) > 0
	}
	it.readRuns = nil
}
