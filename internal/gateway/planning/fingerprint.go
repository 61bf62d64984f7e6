package planning

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ComputeFingerprint hashes the fields of request that determine its participants, its
// validation and its writes (C7). Fingerprints are stored and every gateway must compute the
// same, so this does not hash the protobuf encoding, which may change with the library.
func ComputeFingerprint(request *pb.CommitRequest) kv.Fingerprint {
	hasher := hasherPool.Get().(*fieldHasher)
	defer hasherPool.Put(hasher)
	hasher.writeIntegers(request.ReadPoint.GetTimestamp(), request.ReadPoint.GetBinding().GetLeaderToken(),
		uint64(len(request.ReadKeys)), uint64(len(request.ReadRanges)), uint64(len(request.Conditions)))
	for _, key := range request.ReadKeys {
		hasher.writeBytes(key, nil)
	}
	for _, keyRange := range request.ReadRanges {
		hasher.writeRange(keyRange)
	}
	for _, condition := range request.Conditions {
		hasher.writeIntegers(uint64(condition.Kind), condition.Version)
		hasher.writeBytes(condition.Key, condition.Value)
	}
	for _, mutation := range request.Mutations {
		hasher.writeIntegers(uint64(mutation.Kind), uint64(mutation.Amount),
			encodeBool(mutation.Minimum != nil), uint64(mutation.GetMinimum()), encodeBool(mutation.Maximum != nil), uint64(mutation.GetMaximum()))
		hasher.writeBytes(mutation.Key, mutation.Value)
		if isRangeDelete(mutation) {
			hasher.writeRange(mutation.Range)
		}
	}
	if fetch := request.ReadPoint.GetBinding().GetPendingFetch(); fetch != 0 {
		hasher.writeIntegers(fetch)
	}
	return kv.Fingerprint(hasher.finish())
}

// fieldHasher hashes a sequence of fields in an unambiguous encoding. It collects small fields, because a call of the hash costs more than their copy.
type fieldHasher struct {
	buffer [2048]byte
	length int
	// digest has the fields before those in buffer, if hasOverflowed.
	digest        xxhash.Digest
	hasOverflowed bool
}

var hasherPool = sync.Pool{New: func() any { return new(fieldHasher) }}

// reserve makes room for byteCount bytes, if the buffer can have that many.
func (h *fieldHasher) reserve(byteCount int) bool {
	if h.length+byteCount > len(h.buffer) {
		h.flush()
	}
	return byteCount <= len(h.buffer)
}

func (h *fieldHasher) flush() {
	if !h.hasOverflowed {
		h.digest.Reset()
	}
	_, _ = h.digest.Write(h.buffer[:h.length]) // A hash never fails.
	h.length, h.hasOverflowed = 0, true
}

// finish returns the hash, and empties h.
func (h *fieldHasher) finish() (hash uint64) {
	if h.hasOverflowed {
		h.flush()
		hash = h.digest.Sum64()
	} else {
		hash = xxhash.Sum64(h.buffer[:h.length])
	}
	h.length, h.hasOverflowed = 0, false
	return hash
}

func (h *fieldHasher) writeIntegers(values ...uint64) {
	h.reserve(len(values) * binary.MaxVarintLen64)
	length := h.length
	for _, value := range values {
		for ; value >= 0x80; value, length = value>>7, length+1 {
			h.buffer[length] = byte(value) | 0x80
		}
		h.buffer[length], length = byte(value), length+1
	}
	h.length = length
}

func (h *fieldHasher) writeBytes(first, second []byte) {
	if h.writeIntegers(uint64(len(first)), uint64(len(second))); h.reserve(len(first) + len(second)) {
		h.length += copy(h.buffer[h.length:], first)
		h.length += copy(h.buffer[h.length:], second)
		return
	}
	_, _ = h.digest.Write(first)
	_, _ = h.digest.Write(second)
}

func (h *fieldHasher) writeRange(keyRange *pb.KeyRange) {
	h.writeIntegers(encodeBool(keyRange != nil && keyRange.Shard != nil), uint64(keyRange.GetShard()))
	h.writeBytes(keyRange.GetStart(), keyRange.GetEnd())
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}
