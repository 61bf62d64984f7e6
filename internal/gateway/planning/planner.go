// Package planning validates requests, and turns a commit request into the prepares of its shards.
// Every write takes this path, whichever client, protocol or job has sent it. The package has
// no state and does no I/O, so it runs outside the gateway's loop. It keeps these invariants:
//
//   - A transaction's participants, its late participants and its fingerprint follow from the request
//     alone. Several gateways may plan one request, and Resolve has nothing else: a participant
//     that it did not know of could abort a transaction that it has reported as committed.
//   - Mutations that depend on stored rows stay on the shard of those rows, whose prepare validates them. See Expansion.
//   - A prepare has one mutation per key, in key order.
package planning

import (
	"bytes"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Planner has what planning needs beside the request.
type Planner struct {
	ShardCount int
	// IsInternal permits system keys, reserved IDs and requests beyond the transaction limits.
	IsInternal bool
	// Arena may be nil.
	Arena *Arena
}

func newError(code pb.Error_Code, format string, arguments ...any) *pb.Error {
	return newKeyError(code, nil, format, arguments...)
}

func newKeyError(code pb.Error_Code, key []byte, format string, arguments ...any) *pb.Error {
	return &pb.Error{Code: code, Key: key, Message: fmt.Sprintf(format, arguments...)}
}

// CheckKey refuses a key that is empty or too long.
func CheckKey(key []byte) *pb.Error {
	if len(key) == 0 || len(key) > kv.MaxKeyBytes {
		return newKeyLengthError(key)
	}
	return nil
}

func newKeyLengthError(key []byte) *pb.Error {
	if len(key) == 0 {
		return newError(pb.Error_INVALID_ARGUMENT, "a key is empty")
	}
	return newKeyError(pb.Error_LIMIT_EXCEEDED, key[:kv.MaxKeyBytes], "a key has %d bytes, and the limit is %d", len(key), kv.MaxKeyBytes)
}

func checkValue(key, value []byte) *pb.Error {
	if len(value) > kv.MaxValueBytes {
		return newKeyError(pb.Error_LIMIT_EXCEEDED, key, "a value has %d bytes, and the limit is %d", len(value), kv.MaxValueBytes)
	}
	return nil
}

// CheckRequestSize refuses a request beyond the transaction limits.
func CheckRequestSize(keyCount, byteCount int) *pb.Error {
	if keyCount > kv.MaxTransactionKeys {
		return newError(pb.Error_LIMIT_EXCEEDED, "the request has %d keys, and the limit is %d", keyCount, kv.MaxTransactionKeys)
	}
	if byteCount > kv.MaxTransactionBytes {
		return newError(pb.Error_LIMIT_EXCEEDED,
			"the request has %d bytes of keys and values, and the limit is %d", byteCount, kv.MaxTransactionBytes)
	}
	return nil
}

// ShardRange is a validated key range with the shards that it covers, [FirstShard, EndShard).
type ShardRange struct {
	Bounds               *pb.KeyRange
	FirstShard, EndShard kv.ShardID
}

func (r ShardRange) getKeys() kv.Range { return kv.Range{Start: r.Bounds.Start, End: r.Bounds.End} }

// PlanRange ends requested before the system keys, unless it starts among them or the call is internal.
func (p Planner) PlanRange(requested *pb.KeyRange) (ShardRange, *pb.Error) {
	bounds := kv.Range{Start: requested.GetStart(), End: requested.GetEnd()}
	// The bound just above a key is one byte longer than the key.
	if length := max(len(bounds.Start), len(bounds.End)); length > kv.MaxKeyBytes+1 {
		return ShardRange{}, newError(pb.Error_LIMIT_EXCEEDED, "a range bound has %d bytes, and the key limit is %d", length, kv.MaxKeyBytes)
	}
	if len(bounds.End) > 0 && bytes.Compare(bounds.Start, bounds.End) > 0 {
		return ShardRange{}, newKeyError(pb.Error_INVALID_ARGUMENT, bounds.Start, "the range's start is above its end")
	}
	if !p.IsInternal && !kv.IsSystemKey(bounds.Start) && (len(bounds.End) == 0 || kv.IsSystemKey(bounds.End)) {
		bounds.End = []byte(kv.SystemKeyPrefix)
	}
	result := ShardRange{Bounds: &pb.KeyRange{Start: bounds.Start, End: bounds.End}, EndShard: kv.ShardID(p.ShardCount)}
	if requested != nil && requested.Shard != nil {
		if int64(*requested.Shard) >= int64(p.ShardCount) {
			return ShardRange{}, newError(pb.Error_INVALID_ARGUMENT, "range.shard is %d, and the shard count is %d", *requested.Shard, p.ShardCount)
		}
		result.FirstShard, result.EndShard = kv.ShardID(*requested.Shard), kv.ShardID(*requested.Shard+1)
	} else if shard, isOneShard := kv.ShardOfRange(bounds, p.ShardCount); isOneShard {
		result.FirstShard, result.EndShard = shard, shard+1
	}
	return result, nil
}
