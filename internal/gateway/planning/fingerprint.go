package planning

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// ComputeFingerprint hashes the fields of request that determine its participants, its
// validation and its writes (C7). Fingerprints are stored and every gateway must compute the
// same, so this does not hash the protobuf encoding, which may change with the library.
func ComputeFingerprint(request *pb.CommitRequest) kv.Fingerprint {
	var hasher fieldHasher
	hasher.Reset()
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
	return kv.Fingerprint(hasher.Sum64())
}

// fieldHasher hashes a sequence of fields in an unambiguous encoding.
type fieldHasher struct{ xxhash.Digest }

func (h *fieldHasher) writeIntegers(values ...uint64) {
	encoded := make([]byte, 0, 64)
	for _, value := range values {
		encoded = binary.AppendUvarint(encoded, value)
	}
	_, _ = h.Write(encoded) // A hash never fails.
}

func (h *fieldHasher) writeBytes(first, second []byte) {
	h.writeIntegers(uint64(len(first)), uint64(len(second)))
	_, _ = h.Write(first)
	_, _ = h.Write(second)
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
