package wire

import (
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minlz"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

const (
	// maxDecompressedBytes bounds what Decompress allocates for damaged input.
	maxDecompressedBytes = 256 << 20
	// maxReusedBytes keeps one large transaction from pinning a large buffer.
	maxReusedBytes = 1 << 20
)

// ReuseBuffer returns buffer emptied, or nil if it is too large to keep.
func ReuseBuffer(buffer []byte) []byte {
	if cap(buffer) > maxReusedBytes {
		return nil
	}
	return buffer[:0]
}

// Scratch is working memory for compression, shared within one actor.
// Compressed data is a sequence of length-prefixed MinLZ blocks.
type Scratch struct{ encoded, decoded []byte }

// Compress returns a new slice with prefix followed by the compressed data.
func (s *Scratch) Compress(prefix, data []byte) []byte {
	result := slices.Clip(prefix)
	for chunk := range slices.Chunk(data, minlz.MaxBlockSize) {
		block, err := minlz.Encode(s.encoded[:cap(s.encoded)], chunk, minlz.LevelFastest)
		if err != nil {
			panic(fmt.Sprintf("compress %d bytes: %v", len(chunk), err))
		}
		const maxLengthBytes = 4
		result, s.encoded = kv.AppendField(slices.Grow(result, maxLengthBytes+len(block)), block), ReuseBuffer(block)
	}
	return result
}

// Decompress reverses Compress. The result is valid until the next call.
func (s *Scratch) Decompress(compressed []byte) ([]byte, error) {
	result := s.decoded
	for len(compressed) > 0 {
		block, rest, ok := kv.CutField(compressed)
		size, err := minlz.DecodedLen(block)
		if !ok || err != nil || size > maxDecompressedBytes-len(result) {
			return nil, errors.New("compressed block has an invalid length")
		}
		result = slices.Grow(result, size)
		decoded, err := minlz.Decode(result[len(result):][:size], block)
		if err != nil {
			return nil, fmt.Errorf("decompress a block: %w", err)
		}

		result, compressed = append(result, decoded...), rest
	}
	s.decoded = ReuseBuffer(result)
	return result, nil
}
