// Package memlog is a deterministic in-memory wal.Log for the simulator and for
// unit tests. It has no goroutines and no clocks: a batch becomes durable only when
// the caller syncs it, and entries disappear only when the caller compacts.
package memlog

import (
	"slices"
	"sync"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// defaultFreeBytes lets a node accept deletes when a test sets LowSpace.
const defaultFreeBytes = 1 << 30

// Log implements wal.Log in memory. An invalid batch, which would fail a
// wal.FileLog, panics in Append.
type Log struct {
	// Stats is the base of what GetStats returns. Tests set SyncStall, LowSpace,
	// FreeBytes and PinningGroups here, while no other goroutine uses the log.
	Stats wal.Stats

	mutex   sync.Mutex
	table   *wal.Table
	queue   *wal.Queue
	entries map[kv.ShardID][]wal.Entry
}

var _ wal.Log = (*Log)(nil)

// New returns an empty log.
func New() *Log { return newLog(wal.NewTable()) }

func newLog(table *wal.Table) *Log {
	return &Log{Stats: wal.Stats{FreeBytes: defaultFreeBytes}, table: table, queue: wal.NewQueue(table), entries: map[kv.ShardID][]wal.Entry{}}
}

// Append implements wal.Log. done runs inside Sync or SyncFirst.
func (l *Log) Append(batch wal.Batch, done func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.queue.Push(batch, done); err != nil {
		panic(err)
	}
}

// PendingCount returns the number of batches that are not yet durable.
func (l *Log) PendingCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.queue.GetRequests())
}

// Sync makes all queued batches durable and runs their callbacks. Batches that the
// callbacks append stay queued.
func (l *Log) Sync() { l.SyncFirst(l.PendingCount()) }

// SyncFirst makes up to count of the oldest queued batches durable and then runs
// their callbacks in order.
func (l *Log) SyncFirst(count int) {
	for _, request := range l.applyFirst(count) {
		if request.Done != nil {
			request.Done()
		}
	}
}

func (l *Log) applyFirst(count int) []wal.Request {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	requests := l.queue.GetRequests()
	requests = slices.Clone(requests[:min(count, len(requests))])
	l.queue.RemoveFirst(len(requests))
	if len(requests) > 0 {
		l.Stats.SyncCount++
	}
	for _, request := range requests {
		l.table.Apply(request.Batch)
		for _, update := range request.Batch.Updates {
			l.storeEntries(update)
		}
	}
	return requests
}

func (l *Log) storeEntries(update wal.Update) {
	if update.Delete || update.Reset != nil {
		delete(l.entries, update.Group)
	}
	if len(update.Entries) == 0 {
		return
	}
	stored := l.entries[update.Group]
	if len(stored) > 0 {
		stored = stored[:update.Entries[0].Index-stored[0].Index]
	}
	l.entries[update.Group] = append(stored, update.Entries...)
}

// Clone returns an independent log with the durable state of l, as a copy of the
// disk would have it: nothing is queued or released, and Stats is zero.
func (l *Log) Clone() *Log {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clone := newLog(l.table.Clone())
	for group, entries := range l.entries {
		clone.entries[group] = slices.Clone(entries)
	}
	return clone
}

// Crash discards the queued batches without running their callbacks and returns
// the log that a restart would open. Call SyncFirst beforehand to keep some of them.
func (l *Log) Crash() *Log {
	l.mutex.Lock()
	l.queue = wal.NewQueue(l.table)
	l.mutex.Unlock()
	return l.Clone()
}

// Compact drops all released entries.
func (l *Log) Compact() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	released := l.queue.GetReleasedIndexes()
	for group, entries := range l.entries {
		l.table.Compact(group, released[group])
		l.entries[group] = slices.DeleteFunc(entries, func(entry wal.Entry) bool { return entry.Index <= released[group] })
	}
}

// ReadEntries implements wal.Log.
func (l *Log) ReadEntries(group kv.ShardID, first, last uint64, maxBytes int) ([]wal.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last, err := l.table.ClampRead(group, first, last)
	if err != nil {
		return nil, err
	}
	stored := l.entries[group]
	stored = stored[first-stored[0].Index : last+1-stored[0].Index]
	for i, entry := range stored {
		if maxBytes -= len(entry.Data); maxBytes < 0 && i > 0 {
			return slices.Clone(stored[:i]), nil
		}
	}
	return slices.Clone(stored), nil
}

// Release implements wal.Log. The entries stay readable until Compact.
func (l *Log) Release(group kv.ShardID, index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue.Release(group, index)
}

// GetGroups implements wal.Log.
func (l *Log) GetGroups() []wal.GroupState {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.GetGroups()
}

// GetGroup implements wal.Log.
func (l *Log) GetGroup(group kv.ShardID) (wal.GroupState, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.GetGroup(group)
}

// GetMetadata implements wal.Log.
func (l *Log) GetMetadata(key string) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.GetMetadata(key)
}

// GetStats implements wal.Log.
func (l *Log) GetStats() wal.Stats {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stats := l.Stats
	stats.Position = l.table.GetPosition()
	stats.PendingBytes = l.queue.GetByteCount()
	return stats
}
