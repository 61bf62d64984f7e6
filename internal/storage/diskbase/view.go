package diskbase

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"syscall"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

// view implements storage.View. Its rows are the changes in tables, applied to the rows of levels from state.LevelsStart on.
type view struct {
	base   *base
	state  *state
	tables *tiers.Version
	// levels is nil unless state has levels.
	levels *levelsSnapshot

	// releaseMutex is held for reading during a read of rows.
	releaseMutex sync.RWMutex
	isReleased   bool
}

func (v *view) Timestamp() kv.Timestamp { return v.state.Timestamp }

func (v *view) EstimateBytes() int64 {
	stats := v.tables.GetStats()
	if v.levels != nil {
		stats.BottomBytes += v.base.levels.Load().getMetrics().diskBytes
	}
	return stats.BottomBytes + stats.UpperBytes
}

func (v *view) ReadMeta() ([]storage.Meta, error) {
	if !v.base.beginUse() {
		return nil, storage.ErrClosed
	}
	defer v.base.endUse()
	var meta []storage.Meta
	for _, entry := range v.state.Meta {
		value := append([]byte{}, entry.Value...)
		if entry.File != "" {
			var err error
			if value, err = readFile(v.base.fs, v.base.getPath(entry.File)); err != nil {
				return nil, err
			}
			if computeChecksum(value) != entry.Checksum {
				return nil, v.base.reportReadFailure(fmt.Errorf("%s is corrupt: checksum mismatch", v.base.getPath(entry.File)))
			}
		}
		meta = append(meta, storage.Meta{Key: string(entry.Key), Value: value})
	}
	return meta, nil
}

// withRows calls read while neither the base nor the view can close.
func (v *view) withRows(read func() error) error {
	return v.base.withUse(func() error {
		v.releaseMutex.RLock()
		defer v.releaseMutex.RUnlock()
		if v.isReleased {
			return storage.ErrClosed
		}
		return v.base.reportReadFailure(read())
	})
}

// reportReadFailure returns err, which may be nil. If that means unreadable data, it also reports it
// to the engine, because a caller that only retries, as a row diff does, would never succeed.
func (b *base) reportReadFailure(err error) error {
	if err != nil && !errors.Is(err, storage.ErrClosed) && !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
		b.engine.reportFailure(fmt.Errorf("read %s: %w", b.directory, err))
	}
	return err
}

func (v *view) isInLevels(key []byte) bool {
	return v.levels != nil && bytes.Compare(key, v.state.LevelsStart) >= 0
}

func (v *view) MayContain(key []byte) bool {
	return v.isInLevels(key) && v.levelsMayContain(key) || v.tables.MayContain(key)
}

func (v *view) Get(keys [][]byte, visit func(keyIndex int, row kv.Row)) error {
	return v.getRows(keys, table.RandomAccess, (*levelsSnapshot).get, visit)
}

func (v *view) GetRecent(key []byte, visit func(row kv.Row)) error {
	return v.getRows([][]byte{key}, table.ClusteredAccess, (*levelsSnapshot).getRecent, func(_ int, row kv.Row) { visit(row) })
}

func (v *view) PrefetchRecent(keys [][]byte) {
	if v.base.engine.environment.Reader.UsesQueue() {
		// GetRecent reports a closed view.
		_ = v.withRows(func() error {
			v.tables.Prefetch(keys)
			return nil
		})
	}
}

type levelsLookup func(snapshot *levelsSnapshot, key []byte, visit func(row kv.Row)) error

func (v *view) getRows(keys [][]byte, access table.Access, getFromLevels levelsLookup, visit func(keyIndex int, row kv.Row)) error {
	return v.withRows(func() error {
		return v.tables.Get(keys, access, func(keyIndex int, change storage.Change) error {
			if !tiers.IsFinal(change) && v.isInLevels(change.Key) {
				isFound := false
				err := getFromLevels(v.levels, change.Key, func(row kv.Row) {
					if isFound = true; change.Kind == kv.Add {
						row, _ = change.ApplyTo(row.Value)
					}
					visit(keyIndex, row)
				})
				if isFound || err != nil {
					return err
				}
			}
			if row, exists := toRow(change); exists {
				visit(keyIndex, row)
			}
			return nil
		})
	})
}

func (v *view) Scan(r kv.Range, visit func(row kv.Row) bool) error {
	return v.scanRows(r, kv.Ascending, nil, visit)
}

func (v *view) ScanCountingDeletions(r kv.Range, direction kv.Direction, deletionCount *int, visit func(row kv.Row) bool) error {
	return v.scanRows(r, direction, deletionCount, visit)
}

func (v *view) ScanReverse(r kv.Range, visit func(row kv.Row) bool) error {
	return v.scanRows(r, kv.Descending, nil, visit)
}

// scanRows adds to deletionCount, unless that is nil.
func (v *view) scanRows(r kv.Range, direction kv.Direction, deletionCount *int, visit func(row kv.Row) bool) error {
	return v.withRows(func() (err error) {
		tables := v.tables.AcquireMerged()
		defer tables.Release()
		s := scanner{changes: tables.NewIterator(r, direction), direction: direction, poll: v.base.newPoll(), visit: visit, deletionCount: deletionCount}
		s.change = s.changes.Next()
		if v.levels != nil {
			if !v.isInLevels(r.Start) {
				r.Start = v.state.LevelsStart
			}
			if r.Contains(r.Start) {
				err = v.levels.scan(r, direction, s.visitLevelsRow)
			}
		}
		for err == nil && !s.isStopped && s.change != nil {
			s.visitChange(nil)
		}
		if needsCompaction := s.changes.Close(); needsCompaction {
			v.base.compactor.requestStep()
		}
		return cmp.Or(err, s.pollErr, s.changes.Err())
	})
}

// scanner merges the changes of the tiers with the rows of the levels.
type scanner struct {
	changes   *tiers.Iterator
	direction kv.Direction
	poll      func() error
	visit     func(row kv.Row) bool

	// change is the first that has not been visited, or nil.
	change    *storage.Change
	isStopped bool
	pollErr   error
	// deletionCount may be nil.
	deletionCount *int
}

// canContinue precedes each row.
func (s *scanner) canContinue() bool {
	s.pollErr = s.poll()
	return s.pollErr == nil && s.changes.Err() == nil
}

// visitChange applies the pending change to the previous value of its key. The copies of ApplyTo's result would take a fifth of a scan's time.
func (s *scanner) visitChange(previous []byte) {
	change := s.change
	if change.Kind == kv.Delete && s.deletionCount != nil {
		*s.deletionCount++
	}
	s.isStopped = !s.canContinue() || change.Kind != kv.Delete && !s.visit(kv.Row{Key: change.Key, Value: change.ComputeValue(previous), Version: change.Version})
	if !s.isStopped {
		s.change = s.changes.Next()
	}
}

func (s *scanner) visitLevelsRow(row kv.Row) bool {
	for !s.isStopped && s.change != nil && s.direction.Compare(s.change.Key, row.Key) < 0 {
		s.visitChange(nil)
	}
	switch {
	case s.isStopped:
	case s.change != nil && bytes.Equal(s.change.Key, row.Key):
		s.visitChange(row.Value)
	default:
		s.isStopped = !s.canContinue() || !s.visit(row)
	}
	return !s.isStopped
}

func (v *view) GetKeyHistoryStart() kv.Timestamp { return v.state.HistoryStart }

func (v *view) OpenKeyLists(since kv.Timestamp) ([]storage.KeyList, error) {
	if since < v.state.HistoryStart {
		return nil, storage.ErrNoKeyHistory
	}
	var lists []storage.KeyList
	for _, list := range v.state.keyLists {
		if list.timestamp > since {
			lists = append(lists, &keyListReader{fs: v.base.fs, name: v.base.getPath(list.getName()), timestamp: list.timestamp})
		}
	}
	return lists, nil
}

// Close is asynchronous because it may delete files, and the caller may be an
// event loop. A base that is closing releases its views itself.
func (v *view) Close() { go v.base.runInBackground("close a view of", v.release) }

func (v *view) release() (err error) {
	v.releaseMutex.Lock()
	defer v.releaseMutex.Unlock()
	if v.isReleased {
		return nil
	}
	v.isReleased = true
	v.tables.Release()
	if v.levels != nil {
		err = v.levels.close()
		// The migration may be waiting for this view.
		defer v.base.compactor.requestStep()
	}
	v.base.viewMutex.Lock()
	delete(v.base.views, v)
	v.base.viewMutex.Unlock()
	return err
}
