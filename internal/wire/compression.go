package wire

import (
	"errors"

	"github.com/klauspost/compress/s2"
)

const (
	// maxBlockBytes bounds what Decompress allocates for a damaged length field.
	maxBlockBytes = 256 << 20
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

// Scratch is working memory for S2 block compression, shared within one actor.
type Scratch struct{ encoded, decoded []byte }

// Compress returns a new slice with prefix followed by the compressed data.
func (s *Scratch) Compress(prefix, data []byte) []byte {
	encoded := s2.Encode(s.encoded[:cap(s.encoded)], data)
	s.encoded = ReuseBuffer(encoded)
	return append(append(make([]byte, 0, len(prefix)+len(encoded)), prefix...), encoded...)
}

// Decompress reverses Compress. The result is valid until the next call.
func (s *Scratch) Decompress(block []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(block); err != nil || size > maxBlockBytes {
		return nil, errors.New("compressed block has an invalid length")
	}
	decoded, err := s2.Decode(s.decoded[:cap(s.decoded)], block)
	s.decoded = ReuseBuffer(decoded)
	return decoded, err
}
