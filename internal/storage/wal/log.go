package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Entry is one Raft log entry. The log does not interpret Type or Data.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// HardState is the persistent Raft state of one replica.
type HardState struct {
	Term, Vote, Commit uint64
}

// Update changes one group. Its parts are applied in this order: Delete, Reset,
// Entries, HardState. Entries and HardState require a group that a Reset created.
type Update struct {
	Group kv.ShardID
	// Delete forgets the group entirely.
	Delete bool
	// Reset drops all entries and creates the group if necessary. It keeps the
	// HardState only if the ReplicaID is unchanged.
	Reset *Reset
	// Entries are consecutive and replace any existing entries at or above
	// Entries[0].Index, which must not exceed the group's last index plus one.
	Entries   []Entry
	HardState *HardState
}

// Reset restarts a group's log after the entry (Index, Term).
type Reset struct {
	ReplicaID, Index, Term uint64
}

// Batch is the unit of atomicity: after a crash, all of it is in the log or none.
type Batch struct {
	Updates  []Update
	Metadata []Metadata
	// IsDeferrable lets the batch wait up to MaxDeferral for one that is not, and share its sync.
	IsDeferrable bool
}

// MaxDeferral covers the time in which the periodic entries of a node and its peers arrive.
const MaxDeferral = 2 * time.Millisecond

// Metadata is a small node-level value. The last write of a Key wins and survives
// segment deletion. A nil Value deletes the Key.
type Metadata struct {
	Key   string
	Value []byte
}

// TermStart begins a run of entries with the same Term at Index.
type TermStart struct {
	Index, Term uint64
}

// GroupState is the durable state of one group.
type GroupState struct {
	Group     kv.ShardID
	ReplicaID uint64
	HardState HardState
	// FirstIndex and LastIndex bound the retained entries, inclusive. LastIndex is
	// FirstIndex-1 when there are none.
	FirstIndex, LastIndex uint64
	// Terms holds ascending runs that cover FirstIndex-1 to LastIndex.
	Terms []TermStart
}

// Stats describes a log at one instant.
type Stats struct {
	// Position counts the durable batches over the lifetime of the log, across
	// restarts. A batch without updates and metadata does not count.
	Position uint64
	// SyncCount and BytesWritten count from the time the log was opened.
	SyncCount, BytesWritten uint64
	// DiskBytes is the size of the segment files.
	DiskBytes uint64
	// PendingBytes is the approximate size of the batches that are not yet durable.
	PendingBytes uint64
	// SyncStall is how long the write in progress has been running, or zero.
	SyncStall time.Duration
	// FreeBytes is the latest sample of the file system's available space.
	FreeBytes uint64
	// SpareBytes is the part of FreeBytes above the minimum.
	SpareBytes uint64
	// LowSpace reports that the node should refuse new writes.
	LowSpace bool
	// CriticalSpace reports that less than half of the minimum is free, or that a write has found the disk full.
	CriticalSpace bool
	// PinningGroups lists the groups whose unreleased entries keep the log over
	// its budget. Callers must not modify it.
	PinningGroups []kv.ShardID
}

// Log is the write-ahead log that all Raft groups of a node share. Its methods may
// be called from any goroutine.
type Log interface {
	// Append queues batch and never blocks. Batches become durable in call order.
	// done, which may be nil, runs on the writer goroutine after the fsync, in call
	// order, and must not block. The log owns batch and its slices, and Data must
	// never change. Callers bound what is outstanding. An empty batch is an
	// ordering barrier.
	Append(batch Batch, done func())
	// ReadEntries returns durable entries from first to last, inclusive, up to
	// maxBytes of Data but at least one. It blocks on disk reads. It returns
	// ErrCompacted if first is no longer retained and ErrUnavailable if first is
	// above the last durable index; a larger last is clamped.
	ReadEntries(group kv.ShardID, first, last uint64, maxBytes int) ([]Entry, error)
	// Release allows the log to delete the group's entries up to index, inclusive.
	// It is not durable and never blocks: after a restart nothing is released.
	Release(group kv.ShardID, index uint64)
	// GetGroups returns the durable state of all groups, ascending by Group. It
	// never waits for disk I/O.
	GetGroups() []GroupState
	// GetGroup returns the durable state of one group, if it exists.
	GetGroup(group kv.ShardID) (GroupState, bool)
	// GetMetadata returns the durable value of key, or nil. Callers must not modify it.
	GetMetadata(key string) []byte
	// GetStats never blocks.
	GetStats() Stats
}

var (
	// ErrCompacted reports that the first requested entry is no longer retained.
	ErrCompacted = errors.New("wal: entry is no longer retained")
	// ErrUnavailable reports that the group or the first requested entry is not durable.
	ErrUnavailable = errors.New("wal: entry is not in the log")
	// ErrClosed reports a read from a closed log.
	ErrClosed = errors.New("wal: log is closed")
)

// CorruptionError reports that data which had been synced is damaged or missing.
type CorruptionError struct {
	File   string
	Offset int64
	Reason string
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("wal: %s is corrupt at offset %d: %s", e.File, e.Offset, e.Reason)
}
