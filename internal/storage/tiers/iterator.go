package tiers

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// Iterator yields the net change of each key of a range. It is not safe for concurrent use.
type Iterator struct {
	version *Version
	// unread is the part of the range after the partition that merger reads, unless that is the last.
	unread kv.Range
	isLast bool
	merger merger

	needsCompaction bool
}

// NewIterator returns an Iterator of keys, which the caller must close before it releases version.
func (version *Version) NewIterator(keys kv.Range) *Iterator {
	return &Iterator{version: version, unread: keys, isLast: !keys.Contains(keys.Start)}
}

// Next returns the next change, whose slices are valid until the following call. It returns false at the end or after an error.
func (it *Iterator) Next() (storage.Change, bool) {
	for {
		if change, ok := it.merger.next(); ok || it.isLast || it.merger.err != nil {
			return change, ok
		}
		it.openNextPartition()
	}
}

func (it *Iterator) openNextPartition() {
	keys := it.unread
	p, err := it.version.loadPartition(keys.Start)
	if it.merger.err = err; err != nil {
		return
	}
	if it.isLast = len(p.End) == 0 || !keys.Contains(p.End); !it.isLast {
		keys.End, it.unread.Start = p.End, p.End
	}
	it.merger.openLazily(p.runs, keys)
	// A deferred run costs about a quarter of a seek.
	p.seekCount.Add(int64(len(p.getUpperRuns()) - len(it.merger.deferred)*3/4))
	it.needsCompaction = it.needsCompaction || p.areScansCostly()
}

// Err returns the error that made Next return false, if any.
func (it *Iterator) Err() error { return it.merger.err }

// NeedsCompaction reports whether scans have made a merge of a partition of this one worthwhile.
func (it *Iterator) NeedsCompaction() bool { return it.needsCompaction }

// Close releases the memory of the Iterator.
func (it *Iterator) Close() { it.merger.close() }
