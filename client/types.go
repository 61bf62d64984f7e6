package client

import (
	"bytes"
	"encoding/hex"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Timestamp is a position in the commit order of one timeline. It is not a wall-clock time.
type Timestamp uint64

// TimelineID identifies the history between two site promotions.
type TimelineID uint64

// TransactionID identifies one attempt of a transaction.
type TransactionID [kv.TxnIDBytes]byte

// String returns id in hexadecimal, as the reconciliation log prints it.
func (id TransactionID) String() string { return hex.EncodeToString(id[:]) }

// Value is the result of reading one key.
type Value struct {
	Data  []byte
	Found bool
	// Version is the commit timestamp of the last write. It is zero if the key
	// is absent or was written by the transaction that reads it.
	Version Timestamp
}

// Row is one result of a scan. Retaining its slices retains the page that it was part of.
type Row struct {
	Key, Value []byte
	// Version has the same meaning as Value.Version.
	Version Timestamp
}

// Range selects the keys in [Start, End). An empty End means no upper bound.
type Range struct {
	Start, End []byte
	// Limit is the maximum row count. Zero means no limit.
	Limit int
	// Reverse iterates in descending key order, so that Limit selects the last rows. End stays exclusive.
	Reverse bool

	shard *uint32
}

// PrefixRange returns the range of all keys that start with prefix.
func PrefixRange(prefix []byte) Range {
	bounds := kv.PrefixRange(bytes.Clone(prefix))
	return Range{Start: bounds.Start, End: bounds.End}
}

// InShard returns r restricted to one shard, in [0, Client.ShardCount()).
func (r Range) InShard(shard int) Range {
	r.shard = new(uint32(shard))
	return r
}

func (r Range) getDirection() kv.Direction { return kv.Direction(r.Reverse) }

func (r Range) isEmpty() bool { return len(r.End) > 0 && bytes.Equal(r.Start, r.End) }

// toProto copies the bounds, because the caller may reuse them during a scan.
func (r Range) toProto() *pb.KeyRange {
	return &pb.KeyRange{Start: bytes.Clone(r.Start), End: bytes.Clone(r.End), Shard: r.shard}
}

// splitKeyRange returns the parts of keyRange that a scan in direction reads before and after bound.
func splitKeyRange(keyRange *pb.KeyRange, direction kv.Direction, bound []byte) (before, after *pb.KeyRange) {
	first, second := direction.SplitRange(kv.Range{Start: keyRange.Start, End: keyRange.End}, bound)
	return &pb.KeyRange{Start: first.Start, End: first.End, Shard: keyRange.Shard}, &pb.KeyRange{Start: second.Start, End: second.End, Shard: keyRange.Shard}
}

// ReadPoint identifies the snapshot that a read observed.
type ReadPoint struct {
	Timestamp Timestamp
	Timeline  TimelineID
	// Age is the approximate age of a standby snapshot. It is zero on the primary, and if it is unknown, which needs AnyAge.
	Age time.Duration
}

// Result describes the last attempt of a transaction. It is also returned with
// an error, with the fields that are known.
type Result struct {
	// CommitTimestamp is zero if nothing was committed.
	CommitTimestamp Timestamp
	// ReadTimestamp is zero if the attempt read nothing. After a single read it is only a bound,
	// as Txn.ReadPoint describes, and may be below an earlier commit to other keys.
	ReadTimestamp Timestamp
	// TransactionID is zero if the attempt sent no commit request.
	TransactionID TransactionID
	Timeline      TimelineID
	AttemptCount  int
	// Durability is what the transaction has got, if it or a policy has asked for DurabilityStandby.
	Durability Durability
}
