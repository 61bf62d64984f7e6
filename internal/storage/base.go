package storage

import (
	"errors"
	"iter"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Errors that a Base returns.
var (
	// ErrClosed reports the use of a View or Batch after its Base was closed.
	ErrClosed = errors.New("storage: base is closed")
	// ErrNoKeyHistory reports that the changed-key lists do not reach back to
	// the requested timestamp.
	ErrNoKeyHistory = errors.New("storage: changed-key lists do not cover the requested timestamp")
)

// Engine holds the bases of one node. Its methods block.
type Engine interface {
	Spool
	OutageLogStore
	// OpenBase opens the base of shard, and creates an empty one if there is none.
	OpenBase(shard kv.ShardID) (Base, error)
	// DestroyBase deletes the base of shard, if there is one.
	DestroyBase(shard kv.ShardID) error
}

// Base is the durable, single-version table of one replica. It is safe for
// concurrent use. Any method of it, its views and its batches may block, except
// View.Timestamp, View.EstimateBytes, View.MayContain and View.Close.
type Base interface {
	SegmentStore
	// NewView returns the state after the last committed Batch.
	NewView() (View, error)
	// NewBatch starts a write. With recordKeys, the keys of the batch become a
	// changed-key list; without, committing it discards all earlier lists.
	NewBatch(recordKeys bool) (Batch, error)
	// TakeRetainedBatch returns the batch that Batch.Retain has kept from before the base was opened, or nil.
	// The caller must commit or abort it before any other batch commits.
	TakeRetainedBatch() *RetainedBatch
	// Pin keeps the rows and the timestamp of view across restarts, until Unpin. It does
	// nothing while the base has a format that cannot record pins.
	Pin(name string, view View) error
	// PinWithChanges is Pin for the rows that result from applying the ascending changes to view, which then
	// have timestamp. A nil view has no rows. It does not change the rows of the base.
	PinWithChanges(name string, view View, timestamp kv.Timestamp, changes iter.Seq[Change]) error
	// Unpin forgets name, if it is known. Open views stay readable.
	Unpin(name string) error
	// OpenPins returns a new View for each pinned name.
	OpenPins() (map[string]View, error)
	// Close releases the base. Its open views and batches then return ErrClosed.
	Close() error
}

// CachingBase is a Base that can keep what it writes in the page cache.
type CachingBase interface {
	// SetServesReads says whether that is worth its cost. It does not block.
	SetServesReads(servesReads bool)
}

// View is an immutable state of a Base. It is safe for concurrent use. Slices
// passed to a visit function are valid only during that call.
type View interface {
	// Timestamp returns the checkpoint timestamp of the view.
	Timestamp() kv.Timestamp
	// EstimateBytes returns about how many stored bytes a scan of all rows reads.
	EstimateBytes() int64
	// ReadMeta returns all metadata, ascending by Key.
	ReadMeta() ([]Meta, error)
	// MayContain returns false only if key does not exist.
	MayContain(key []byte) bool
	// Get visits each of the ascending keys that exists.
	Get(keys [][]byte, visit func(keyIndex int, row kv.Row)) error
	// GetRecent visits key if it exists. It is cheaper than Get for a key that changed recently.
	GetRecent(key []byte, visit func(row kv.Row)) error
	// PrefetchRecent may read the rows of keys at the same time, so that GetRecent need not wait for each.
	PrefetchRecent(keys [][]byte)
	// Scan visits the rows of r in key order until visit returns false.
	Scan(r kv.Range, visit func(row kv.Row) bool) error
	// ScanReverse is Scan in descending key order.
	ScanReverse(r kv.Range, visit func(row kv.Row) bool) error
	// GetKeyHistoryStart returns the lowest since that OpenKeyLists accepts.
	GetKeyHistoryStart() kv.Timestamp
	// OpenKeyLists returns lists whose union includes every key with a change in
	// (since, Timestamp()], or ErrNoKeyHistory.
	OpenKeyLists(since kv.Timestamp) ([]KeyList, error)
	Close()
}

// KeyList reads strictly ascending keys. It holds no resources.
type KeyList interface {
	// Next returns the next key, which is valid until the following call, or
	// false at the end. It returns ErrNoKeyHistory if the list has been discarded.
	Next() (key []byte, ok bool, err error)
	// GetMaxVersion bounds the version of the change to the key that Next has returned.
	// It is exact for a deletion that was recorded with a version, and otherwise the timestamp of the list.
	GetMaxVersion() VersionBound
}

// VersionBound is an upper bound of a version.
type VersionBound struct {
	Version kv.Timestamp
	IsExact bool
}

// Batch is one atomic write of any size. It ends with Commit or Abort.
type Batch interface {
	// Append copies change into the batch. Keys must be strictly ascending.
	Append(change Change) error
	// Retain ends the changes, and keeps them across restarts until Commit or Abort, without changing the base.
	// A base has at most one such batch. It does nothing while the base has a format that cannot record it.
	Retain(timestamp kv.Timestamp, description []byte) error
	// Commit makes the changes, the checkpoint timestamp and the metadata updates
	// durable together. After an error the batch is aborted, unless it is retained.
	Commit(timestamp kv.Timestamp, meta []Meta) error
	// Abort discards the batch. It does nothing after Commit.
	Abort()
}

// RetainedBatch is a Batch with the arguments of its Retain. Committing it discards all changed-key lists.
type RetainedBatch struct {
	Batch
	Timestamp   kv.Timestamp
	Description []byte
}

// Meta is opaque protocol state that is written atomically with a checkpoint.
// In an update, a nil Value deletes the entry.
type Meta struct {
	Key   string
	Value []byte
}

// Change is the net effect of one or more mutations of a key.
type Change struct {
	Kind kv.MutationKind
	// IsVersionUnknown marks a deletion from a ChangeReader whose Version is only an upper bound.
	IsVersionUnknown bool
	Key              []byte
	// Value is set for a Put.
	Value []byte
	// Amount is set for an Add. Sums wrap around, because a partial sum may
	// overflow where the total does not.
	Amount int64
	// Version is the highest commit timestamp of the mutations.
	Version kv.Timestamp
}

// ApplyTo returns the row that results from change, and false if there is none.
// previous is the earlier value of the key, or nil.
func (change *Change) ApplyTo(previous []byte) (kv.Row, bool) {
	return kv.Row{Key: change.Key, Value: change.ComputeValue(previous), Version: change.Version}, change.Kind != kv.Delete
}

// ComputeValue returns the value of the row that ApplyTo returns.
func (change *Change) ComputeValue(previous []byte) []byte {
	if change.Kind == kv.Add {
		return kv.FormatInteger(IntegerOrZero(previous) + change.Amount)
	}
	return change.Value
}

// IntegerOrZero returns the integer that an Add on value starts from.
func IntegerOrZero(value []byte) int64 {
	if len(value) == 0 {
		return 0
	}
	if integer, ok := kv.ParseInteger(value); ok {
		return integer
	}
	return 0
}
