package diskbase

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// levelsSnapshot reads one state of the levels. It is safe for concurrent use until close.
type levelsSnapshot struct {
	snapshot *pebble.Snapshot
	filter   *levelsFilter
	// iterators is cleared by every commit.
	iterators iteratorPool
}

func (l *levels) newSnapshot() *levelsSnapshot {
	snapshot := l.db.NewSnapshot()
	return &levelsSnapshot{snapshot: snapshot, filter: l.filter, iterators: iteratorPool{open: func() (*pebble.Iterator, error) {
		return snapshot.NewIter(&pebble.IterOptions{UseL6Filters: l.getMetrics().usesLastLevelFilters})
	}}}
}

func (s *levelsSnapshot) close() error {
	s.iterators.close()
	return s.snapshot.Close()
}

// get visits key if it exists.
func (s *levelsSnapshot) get(key []byte, visit func(row kv.Row)) error {
	return s.iterators.withIterator(func(iterator *pebble.Iterator) error {
		if !iterator.SeekPrefixGE(appendRowKey(nil, key)) {
			return iterator.Error()
		}
		row, err := readRow(iterator)
		if err == nil {
			visit(row)
		}
		return err
	})
}

// getRecent is get, but stops at the newest table that has key. An iterator would also read
// a block of the last level, which for a large base is a random disk read per changed row.
func (s *levelsSnapshot) getRecent(key []byte, visit func(row kv.Row)) error {
	stored, closer, err := s.snapshot.Get(appendRowKey(nil, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	row, err := decodeRow(key, stored)
	if err == nil {
		visit(row)
	}
	return errors.Join(err, closer.Close())
}

func (s *levelsSnapshot) scan(r kv.Range, direction kv.Direction, visit func(row kv.Row) bool) error {
	start, end := appendRowKey(nil, r.Start), markerKey
	if len(r.End) > 0 {
		end = appendRowKey(nil, r.End)
	}
	return s.iterators.withIterator(func(iterator *pebble.Iterator) error {
		// The bounds stop the iterator from skipping tombstones beyond r.
		iterator.SetBounds(start, end)
		defer iterator.SetBounds(nil, nil)
		seek, advance := iterator.First, iterator.Next
		if direction == kv.Descending {
			seek, advance = iterator.Last, iterator.Prev
		}
		for valid := seek(); valid; valid = advance() {
			if row, err := readRow(iterator); err != nil || !visit(row) {
				return err
			}
		}
		return iterator.Error()
	})
}

func readRow(iterator *pebble.Iterator) (kv.Row, error) {
	stored, err := iterator.ValueAndErr()
	if err != nil {
		return kv.Row{}, err
	}
	return decodeRow(iterator.Key()[1:], stored)
}
