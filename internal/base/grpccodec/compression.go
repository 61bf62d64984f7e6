package grpccodec

import (
	"fmt"
	"slices"

	"github.com/minio/minlz"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	batchCompressedField = 30
	// A smaller batch is one packet anyway.
	minCompressedBatchBytes = 1500
	// MaxCompressedBatchBytes bounds the original size of a compressed BatchRequest.
	MaxCompressedBatchBytes = 512 << 10
)

// BatchCompressor compresses the BatchRequests of one stream. The zero value is ready for use.
type BatchCompressor struct{ block []byte }

// Compress overwrites encoded with its compressed form, if that saves at least an eighth.
func (c *BatchCompressor) Compress(encoded []byte) []byte {
	if len(encoded) < minCompressedBatchBytes || len(encoded) > MaxCompressedBatchBytes {
		return encoded
	}
	c.block = slices.Grow(c.block[:0], minlz.MaxEncodedLen(len(encoded)))
	block, err := minlz.Encode(c.block[:cap(c.block)], encoded, minlz.LevelFastest)
	if err != nil || len(block) > len(encoded)*7/8 {
		return encoded
	}
	return protowire.AppendBytes(protowire.AppendTag(encoded[:0], batchCompressedField, protowire.BytesType), block)
}

// DecompressBatch returns encoded, a BatchRequest, unless that has been compressed.
func DecompressBatch(encoded []byte) ([]byte, error) {
	if number, _, _ := protowire.ConsumeTag(encoded); number != batchCompressedField {
		return encoded, nil
	}
	field, rest, err := CutField(encoded)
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
	return minlz.Decode(nil, field.Bytes)
}
