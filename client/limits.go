package client

import (
	"bytes"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Limits on keys, values and transactions. Larger input fails with
// ErrLimitExceeded before anything is sent.
const (
	MaxKeyBytes         = kv.MaxKeyBytes
	MaxValueBytes       = kv.MaxValueBytes
	MaxTransactionBytes = kv.MaxTransactionBytes
	MaxTransactionKeys  = kv.MaxTransactionKeys
)

func checkKey(key []byte) *Error {
	if len(key) > MaxKeyBytes {
		return newError(ErrLimitExceeded, "the key has %d bytes, the limit is %d (4 KiB)", len(key), MaxKeyBytes)
	}
	return nil
}

func checkKeyAndValue(key, value []byte) *Error {
	if failure := checkKey(key); failure != nil {
		return failure
	}
	if len(value) > MaxValueBytes {
		failure := newError(ErrLimitExceeded, "the value has %d bytes, the limit is %d (4 MiB)", len(value), MaxValueBytes)
		failure.Key = bytes.Clone(key)
		return failure
	}
	return nil
}

func checkTransactionSize(keyCount, byteCount int) *Error {
	switch {
	case keyCount > MaxTransactionKeys:
		return newError(ErrLimitExceeded, "the transaction has more than the limit of %d keys", MaxTransactionKeys)
	case byteCount > MaxTransactionBytes:
		return newError(ErrLimitExceeded, "the transaction has more than the limit of %d bytes (16 MiB)", MaxTransactionBytes)
	}
	return nil
}

func (c *Client) checkRange(keyRange Range) *Error {
	// A bound may be the successor of a key of the maximum length.
	switch length := max(len(keyRange.Start), len(keyRange.End)); {
	case length > MaxKeyBytes+1:
		return newError(ErrLimitExceeded, "a range bound has %d bytes, the key limit is %d (4 KiB)", length, MaxKeyBytes)
	case keyRange.Limit < 0:
		return newError(ErrInvalidArgument, "Range.Limit is negative: %d", keyRange.Limit)
	case len(keyRange.End) > 0 && bytes.Compare(keyRange.Start, keyRange.End) > 0:
		return newError(ErrInvalidArgument, "the range start %q is after its end %q", keyRange.Start, keyRange.End)
	case keyRange.shard != nil && *keyRange.shard >= uint32(c.shardCount):
		return newError(ErrInvalidArgument, "shard %d is not in [0, %d)", int32(*keyRange.shard), c.shardCount)
	}
	return nil
}
