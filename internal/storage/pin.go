package storage

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// PinnedSnapshot keeps the state at one timestamp readable at the cost of disk space, not
// memory. Each checkpoint up to its timestamp rebases it, so it shares the Store's delta
// until a checkpoint at exactly that timestamp leaves it with only a view of the base.
// It is safe for concurrent use. See journal/pinned-snapshots.md.
type PinnedSnapshot struct {
	timestamp   kv.Timestamp
	holderCount atomic.Int32

	mutex   sync.Mutex
	current *Snapshot

	// The other fields belong to the Store's event loop.

	// name is for Base.Pin. It is empty if the snapshot need not survive a restart.
	name      string
	isDurable bool
	// isDetached means that the Store no longer has the history that leads to the snapshot.
	isDetached bool
}

// Timestamp returns the timestamp that the snapshot reads at.
func (pinned *PinnedSnapshot) Timestamp() kv.Timestamp { return pinned.timestamp }

// Share adds a holder, which must call Close. The caller must be a holder.
func (pinned *PinnedSnapshot) Share() *PinnedSnapshot {
	pinned.holderCount.Add(1)
	return pinned
}

// Close removes a holder. Store.CollectUnpinned frees a snapshot without any.
func (pinned *PinnedSnapshot) Close() { pinned.holderCount.Add(-1) }

// OpenSnapshot returns a Snapshot for one job. The caller must close it.
func (pinned *PinnedSnapshot) OpenSnapshot() *Snapshot {
	pinned.mutex.Lock()
	defer pinned.mutex.Unlock()
	return pinned.current.clone()
}

// NewExport returns a source for the pinned state.
func (pinned *PinnedSnapshot) NewExport() *Export { return &Export{openSnapshot: pinned.OpenSnapshot} }

func (pinned *PinnedSnapshot) replaceSnapshot(next *Snapshot) {
	pinned.mutex.Lock()
	defer pinned.mutex.Unlock()
	pinned.current.Close()
	pinned.current = next
}

// needsBasePin reports whether a checkpoint at timestamp must pin its view in the base.
func (pinned *PinnedSnapshot) needsBasePin(timestamp kv.Timestamp) bool {
	return pinned.timestamp == timestamp && timestamp > 0 && pinned.name != "" && pinned.isPending()
}

func (pinned *PinnedSnapshot) isPending() bool {
	return !pinned.isDurable && !pinned.isDetached && pinned.holderCount.Load() > 0
}

// openDurablePins returns the snapshots that an earlier process has pinned. They have no holders.
func openDurablePins(base Base) (pins []*PinnedSnapshot, err error) {
	views, err := base.OpenPins()
	for _, name := range slices.Sorted(maps.Keys(views)) {
		pins = append(pins, &PinnedSnapshot{timestamp: views[name].Timestamp(), current: newViewSnapshot(views[name]), name: name, isDurable: true})
	}
	return pins, err
}

// Pin returns a new holder's PinnedSnapshot at a timestamp, or nil if that is below the
// checkpoint timestamp. No commit at or below at may arrive later. With a name, which FindPin
// must not know, the snapshot survives restarts from the checkpoint at that timestamp on.
func (s *Store) Pin(at kv.Timestamp, name string) *PinnedSnapshot {
	snapshot, ok := s.NewSnapshot(at)
	if !ok {
		return nil
	}
	pinned := &PinnedSnapshot{timestamp: at, current: snapshot, name: name}
	s.pins = append(s.pins, pinned)
	return pinned.Share()
}

// FindPin adds a holder to the snapshot with name and returns it, or returns nil.
func (s *Store) FindPin(name string) *PinnedSnapshot {
	for _, pinned := range s.pins {
		if pinned.name == name {
			return pinned.Share()
		}
	}
	return nil
}

// ListPendingPins returns, in ascending order, the timestamps up to upTo at which pinned snapshots
// need a checkpoint. A snapshot that a checkpoint passes instead keeps its commits in memory.
func (s *Store) ListPendingPins(upTo kv.Timestamp) (timestamps []kv.Timestamp) {
	for _, pinned := range s.pins {
		isAboveBase := pinned.isPending() && pinned.timestamp > s.view.timestamp
		if pinned.timestamp <= upTo && (isAboveBase || pinned.needsBasePin(s.view.timestamp)) {
			timestamps = append(timestamps, pinned.timestamp)
		}
	}
	slices.Sort(timestamps)
	return timestamps
}

// StorePendingPins makes the named snapshots that no checkpoint has stopped at survive the closing of the Store.
// It blocks, and nothing else may use the Store meanwhile. An Import needs it, because it replaces their commits.
func (s *Store) StorePendingPins() error {
	for _, pinned := range s.pins {
		if pinned.name == "" || !pinned.isPending() {
			continue
		}
		view, delta := pinned.current.view.View, pinned.current.delta
		if _, isEmpty := view.(emptyView); isEmpty {
			view = nil
		}
		delta.sortInBackground()
		err := s.base.PinWithChanges(pinned.name, view, pinned.timestamp, func(yield func(Change) bool) {
			cursor := delta.newCursor(kv.Range{})
			for change, ok := cursor.next(); ok && yield(change); {
				change, ok = cursor.next()
			}
		})
		if err != nil {
			return fmt.Errorf("store the snapshot pinned at %v: %w", pinned.timestamp, err)
		}
		pinned.isDurable = true
	}
	return nil
}

// MovePinsToBase is StorePendingPins for a Store that stays open. The snapshots that the base has stored then no longer refer to the delta.
func (s *Store) MovePinsToBase() error {
	if err := s.StorePendingPins(); err != nil {
		return err
	}
	storedPins, err := openDurablePins(s.base)
	for _, stored := range storedPins {
		if index := slices.IndexFunc(s.pins, func(pinned *PinnedSnapshot) bool { return pinned.name == stored.name }); index >= 0 {
			s.pins[index].replaceSnapshot(stored.current)
		} else {
			stored.current.Close()
		}
	}
	return err
}

// rebasePins moves the snapshots that the base has not passed to its current view.
func (s *Store) rebasePins() {
	for _, pinned := range s.pins {
		if pinned.isDetached || pinned.current.view.timestamp == pinned.timestamp {
			continue
		}
		if snapshot, ok := s.NewSnapshot(pinned.timestamp); ok {
			pinned.replaceSnapshot(snapshot)
		}
	}
}

// detachPins makes the snapshots at or above timestamp keep their present state.
func (s *Store) detachPins(timestamp kv.Timestamp) {
	for _, pinned := range s.pins {
		pinned.isDetached = pinned.isDetached || pinned.timestamp >= timestamp
	}
}

// CollectUnpinned frees the snapshots that have no holder. It returns a job that unpins them
// in the base, or nil. No checkpoint may run from this call until that job has finished.
func (s *Store) CollectUnpinned() (job func() error) {
	var names []string
	s.pins = slices.DeleteFunc(s.pins, func(pinned *PinnedSnapshot) bool {
		if pinned.holderCount.Load() > 0 {
			return false
		}
		if pinned.current.Close(); pinned.isDurable {
			names = append(names, pinned.name)
		}
		return true
	})
	if len(names) == 0 {
		return nil
	}
	base := s.base
	return func() (err error) {
		for _, name := range names {
			err = errors.Join(err, base.Unpin(name))
		}
		return err
	}
}

// MeasurePinnedBytes returns the size of the commits that pinned snapshots hold and the delta has dropped.
func (s *Store) MeasurePinnedBytes() (byteCount int) {
	if len(s.pins) == 0 {
		return 0
	}
	// Every segment has its own keyOrder, which identifies its copies.
	isCounted := map[*keyOrder]bool{}
	for _, live := range s.delta.segments {
		isCounted[live.keyOrder] = true
	}
	for _, pinned := range s.pins {
		for _, held := range pinned.current.delta.segments {
			if !isCounted[held.keyOrder] {
				isCounted[held.keyOrder], byteCount = true, byteCount+held.measureBytes()
			}
		}
	}
	return byteCount
}
