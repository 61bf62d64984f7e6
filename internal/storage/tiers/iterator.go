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

	// deletionCount and rowCount describe the changes that partition has yielded.
	deletionCount, rowCount int64
	hints                   hintCollector
	needsCompaction         bool
}

// NewIterator returns an Iterator of keys, which the caller must close before it releases version.
func (version *Version) NewIterator(keys kv.Range, direction kv.Direction) *Iterator {
	return &Iterator{version: version, unread: keys, direction: direction, isLast: !keys.Contains(keys.Start), hints: version.tree.newHintCollector()}
}

// Next returns the next change, which is valid until the following call. It returns nil at the end or after an error.
func (it *Iterator) Next() *storage.Change {
	for {
		if change := it.merger.next(); change != nil {
			if it.hints.addChange(change); change.Kind == kv.Delete {
				it.deletionCount++
			} else {
				it.rowCount++
			}
			return change
		}
		if it.isLast || it.merger.err != nil {
			return nil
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
	if it.finishPartition(); len(it.hints.keys) > 0 {
		it.version.tree.hints.addHints(&it.hints)
		return true
	}
	return it.needsCompaction
}

func (it *Iterator) finishPartition() {
	it.merger.close()
	isShort, isMostlyDeleted := len(it.readRuns) > 1 && it.merger.entryCount <= maxShortScanEntryCount, it.deletionCount > it.rowCount
	if isShort {
		it.partition.recordSeeks(it.readRuns)
	}
	if isMostlyDeleted {
		it.partition.passedDeletionCount.Add(it.deletionCount)
	}
	if isShort || isMostlyDeleted {
		it.needsCompaction = it.needsCompaction || it.version.countCostlyRuns(it.partition) > 0
	}
	it.readRuns, it.deletionCount, it.rowCount = nil, 0, 0
}
