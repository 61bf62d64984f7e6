// Package kv defines the values that every layer shares: timestamps,
// identifiers, the mapping from keys to shards, limits, and the packed encoding
// of mutations. Of this module, it depends only on package prefetch.
package kv

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Limits on client input.
const (
	MaxKeyBytes         = 4 << 10
	MaxValueBytes       = 4 << 20
	MaxTransactionBytes = 16 << 20
	MaxTransactionKeys  = 100_000
	// MaxTransactionRangeDeletes bounds the round trips of a commit, which lists one range per shard at a time.
	MaxTransactionRangeDeletes = 256
	MaxShardCount              = 1024
	// MaxMessageBytes bounds one gRPC message or peer frame.
	MaxMessageBytes = 64 << 20
)

// NodeID identifies a node across both sites. It is in [1, MaxNodeID]; zero means none.
type NodeID uint32

// MaxNodeID is the highest valid NodeID.
const MaxNodeID NodeID = math.MaxUint16

// ShardID identifies a shard, and its Raft group within a site.
type ShardID uint32

// ControlGroup takes the place of a ShardID for a site's control group.
const ControlGroup ShardID = math.MaxUint16

// Epoch is a 48-bit value issued by the sequencer.
type Epoch uint64

// TimelineEpochGap is the least distance between a timeline's first epoch and its fork.
const TimelineEpochGap Epoch = 1 << 34

// Timestamp is an Epoch followed by a 16-bit counter.
type Timestamp uint64

// MaxTimestamp is above every issued timestamp.
const MaxTimestamp Timestamp = math.MaxUint64

const counterBits = 16

// Timestamp returns the first timestamp of e.
func (e Epoch) Timestamp() Timestamp { return Timestamp(e << counterBits) }

// Epoch returns the epoch that contains t.
func (t Timestamp) Epoch() Epoch { return Epoch(t >> counterBits) }

// Next returns the timestamp after t, and false if that would carry into the epoch.
func (t Timestamp) Next() (Timestamp, bool) { return t + 1, (t + 1).Epoch() == t.Epoch() }

func (t Timestamp) String() string { return fmt.Sprintf("%d.%d", t.Epoch(), uint16(t)) }

// ParseTimestamp accepts the two forms in which timestamps are printed: one decimal integer, and that of Timestamp.String.
func ParseTimestamp(text string) (Timestamp, bool) {
	epochText, counterText, hasCounter := strings.Cut(text, ".")
	if !hasCounter {
		value, err := strconv.ParseUint(text, 10, 64)
		return Timestamp(value), err == nil
	}
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64-counterBits)
	counter, counterErr := strconv.ParseUint(counterText, 10, counterBits)
	return Epoch(epoch).Timestamp() + Timestamp(counter), epochErr == nil && counterErr == nil
}

// TxnID identifies one attempt of a transaction. The upper 48 bits of High are
// an epoch at or below the attempt's start timestamp.
type TxnID struct{ High, Low uint64 }

// TxnIDBytes is the length of an encoded TxnID.
const TxnIDBytes = 16

// NewTxnID combines epoch with 80 bits that must be unique within that epoch.
func NewTxnID(epoch Epoch, uniqueHigh uint16, uniqueLow uint64) TxnID {
	return TxnID{High: uint64(epoch.Timestamp()) | uint64(uniqueHigh), Low: uniqueLow}
}

// DecodeTxnID reverses TxnID.Append. It returns false unless data has TxnIDBytes bytes.
func DecodeTxnID(data []byte) (TxnID, bool) {
	if len(data) != TxnIDBytes {
		return TxnID{}, false
	}
	return TxnID{High: binary.BigEndian.Uint64(data), Low: binary.BigEndian.Uint64(data[8:])}, true
}

// Append appends the big-endian encoding of id to buffer.
func (id TxnID) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.High), id.Low)
}

// Epoch returns the epoch that id contains.
func (id TxnID) Epoch() Epoch { return Timestamp(id.High).Epoch() }

// Compare orders IDs as their encodings are ordered.
func (id TxnID) Compare(other TxnID) int {
	return cmp.Or(cmp.Compare(id.High, other.High), cmp.Compare(id.Low, other.Low))
}

func (id TxnID) String() string { return fmt.Sprintf("%016x%016x", id.High, id.Low) }

// Fingerprint is a hash of a whole commit request. It distinguishes the requests
// of a caller that reuses a TxnID (C7).
type Fingerprint uint64

// Commit is one shard's part of a committed transaction. The commit order is
// (Timestamp, ID).
type Commit struct {
	Timestamp   Timestamp
	ID          TxnID
	Fingerprint Fingerprint
	// Participants has no shards for a one-shard transaction. It also carries the Dependency.
	Participants ShardList
	// Mutations is empty if the transaction only read from this shard.
	Mutations Mutations
}

// Row is a key with its value and the commit timestamp of its last write.
type Row struct {
	Key     []byte
	Value   []byte
	Version Timestamp
}
