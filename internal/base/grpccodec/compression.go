package grpccodec

import (
	"fmt"

	"github.com/minio/minlz"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/jinhai-freight/plimsoll/internal/base/blockcodec"
)

const (
	// BatchCompressedField is the number of BatchRequest.compressed.
	BatchCompressedField = 30
	batchChecksumField   = 31
	// A smaller batch is one packet anyway.
	minCompressedBatchBytes = 1500
	// MaxCompressedBatchBytes bounds the original size of a compressed BatchRequest.
	MaxCompressedBatchBytes = 512 << 10
)

// BatchCompressor compresses the BatchRequests of one stream. The zero value is ready for use.
type BatchCompressor struct {
	buffers blockcodec.Buffers
	// encode, unless it is nil, replaces minlz.Encode.
	encode func(buffer, data []byte, level int) ([]byte, error)
}

// Compress overwrites encoded with its compressed form, if that saves at least an eighth.
func (c *BatchCompressor) Compress(encoded []byte) []byte {
	if len(encoded) < minCompressedBatchBytes || len(encoded) > MaxCompressedBatchBytes {
		return encoded
	}
	if !c.buffers.EncodeVerified(c.encode, encoded) || len(c.buffers.Encoded) > len(encoded)*7/8 {
		return encoded
	}
	checksum := blockcodec.ComputeChecksum(encoded)
	encoded = protowire.AppendBytes(protowire.AppendTag(encoded[:0], BatchCompressedField, protowire.BytesType), c.buffers.Encoded)
	return protowire.AppendVarint(protowire.AppendTag(encoded, batchChecksumField, protowire.VarintType), uint64(checksum))
}

// IsCompressedBatch reports whether encoded, a BatchRequest, has been compressed.
func IsCompressedBatch(encoded []byte) bool {
	number, _, _ := protowire.ConsumeTag(encoded)
	return number == BatchCompressedField
}

// DecompressBatch returns encoded, a BatchRequest, unless that has been compressed. The result uses buffer if that has enough capacity.
func DecompressBatch(buffer, encoded []byte) ([]byte, error) {
	if !IsCompressedBatch(encoded) {
		return encoded, nil
	}
	field, rest, err := CutField(encoded)
	var checksum Field
	if number, wireType, _ := protowire.ConsumeTag(rest); number == batchChecksumField && wireType == protowire.VarintType {
		checksum, rest, err = CutField(rest)
	}
	if err != nil {
		return nil, err
	}
	switch length, err := minlz.DecodedLen(field.Bytes); {
	case err != nil:
		return nil, err
	case len(rest) > 0:
		return nil, fmt.Errorf("%d bytes of other fields follow it", len(rest))
	case length > MaxCompressedBatchBytes:
		return nil, fmt.Errorf("it expands to %d bytes, and the limit is %d", length, MaxCompressedBatchBytes)
	}
	decoded, err := minlz.Decode(buffer, field.Bytes)
	if err == nil && checksum.Varint != 0 {
		err = blockcodec.VerifyChecksum(decoded, uint32(checksum.Varint))
	}
	return decoded, err
}

// MeasureExpandedBatch returns the size of the result of DecompressBatch for a compressed batch, or zero if that is invalid.
func MeasureExpandedBatch(encoded []byte) int {
	field, _, err := CutField(encoded)
	if err != nil {
		return 0
	}
	if length, err := minlz.DecodedLen(field.Bytes); err == nil && length <= MaxCompressedBatchBytes {
		return length
	}
	return 0
}
