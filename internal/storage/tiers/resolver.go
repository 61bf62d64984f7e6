package tiers

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// A merge waits for each read of its resolver, so their number is in proportion to its input.
// That suffices for counters that lie close together, which the iterators read ahead for.
const (
	minResolverReadCount      = 16
	inputBytesPerResolverRead = 32 << 10
)

// resolver looks up the Adds and deletions of a merge in the runs below it. It turns an Add into a Put,
// so that a lookup of a counter reads one run and not all, and drops a deletion that hides nothing.
type resolver struct {
	// isComplete is set if a key that is in none of runs has no older entry.
	isComplete bool
	readBudget int64

	runs []run
	// iterators has one for each of runs.
	iterators []*table.Iterator
	batch     table.Batch
}

// open prepares for ascending keys below end.
func (r *resolver) open(runs []run, end []byte) {
	r.runs, r.iterators = runs, r.iterators[:0]
	for _, older := range runs {
		r.iterators = append(r.iterators, older.NewIterator(end, table.RandomAccess))
	}
}

func (r *resolver) close() {
	for _, iterator := range r.iterators {
		iterator.Close()
	}
}

// resolve returns a change with the same effect, or false if change has none.
func (r *resolver) resolve(change storage.Change) (_ storage.Change, isNeeded bool, _ error) {
	hash := table.HashKey(change.Key)
	// previous is the net change of the runs so far.
	var previous storage.Change
	for index := 0; index < len(r.runs) && !IsFinal(previous); index++ {
		if r.readBudget <= 0 {
			return change, true, nil
		}
		if !r.runs[index].PassesFilter(hash) || !r.runs[index].Spans(change.Key) {
			continue
		}
		iterator := r.iterators[index]
		if r.batch.Add(iterator, change.Key) {
			r.readBudget--
		}
		if err := r.batch.Read(); err != nil {
			return change, true, err
		}
		if iterator.Find(change.Key) {
			previous = foldChanges(previous, iterator.GetChange())
		} else if err := iterator.Err(); err != nil {
			return change, true, err
		}
	}
	if !IsFinal(previous) {
		if !r.isComplete {
			return change, true, nil
		}
		previous = foldChanges(previous, storage.Change{Kind: kv.Delete})
	}
	if change.Kind == kv.Delete {
		return change, previous.Kind == kv.Put, nil
	}
	return foldChanges(change, previous), true, nil
}
