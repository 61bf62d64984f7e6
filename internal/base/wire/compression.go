package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"

	"github.com/jinhai-freight/plimsoll/internal/base/blockcodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

const (
	// maxDecompressedBytes bounds what Decompress allocates for damaged input.
	maxDecompressedBytes = 256 << 20
	// maxReusedBytes keeps one large transaction from pinning a large buffer.
	maxReusedBytes = 1 << 20
)

// Compressed data is a sequence of length-prefixed MinLZ blocks. A header precedes them, except in stored data of deployment version 1:
//
//	headerMarker | headerFormat | CRC-32C of the uncompressed bytes, little-endian
const (
	// headerMarker cannot start data without a header, because no block is empty.
	headerMarker byte = 0
	headerFormat byte = 2
	headerBytes       = 2 + crc32.Size
)

// literalBlockPrefix starts a MinLZ block whose remaining bytes are not compressed.
var literalBlockPrefix = []byte{0, 0}

// ReuseBuffer returns buffer emptied, or nil if it is too large to keep.
func ReuseBuffer(buffer []byte) []byte {
	if cap(buffer) > maxReusedBytes {
		return nil
	}
	return buffer[:0]
}

// Scratch is working memory for compression, shared within one actor.
type Scratch struct {
	// Version selects the format that Compress writes. Decompress reads all formats.
	Version version.Deployment
	// Encoder, unless it is nil, replaces minlz.Encode.
	Encoder BlockEncoder
	// MayAliasInput lets Decompress return a part of its input, if that is one uncompressed block.
	MayAliasInput bool

	block   blockcodec.Buffers
	decoded []byte
}

// Clone returns a Scratch that writes the same format and shares no memory with s.
func (s *Scratch) Clone() *Scratch { return &Scratch{Version: s.Version, Encoder: s.Encoder} }

// BlockEncoder has the signature of minlz.Encode.
type BlockEncoder func(buffer, data []byte, level int) ([]byte, error)

// Compress returns a new slice with prefix followed by the compressed data.
func (s *Scratch) Compress(prefix, data []byte) []byte {
	const maxLengthBytes = 4
	result := slices.Clip(prefix)
	for chunk := range slices.Chunk(data, minlz.MaxBlockSize) {
		block := s.encodeBlock(chunk)
		result = slices.Grow(result, headerBytes+maxLengthBytes+len(block))
		if len(result) == len(prefix) {
			result = appendHeader(result, data)
		}
		result = kv.AppendField(result, block)
	}
	return result
}

func appendHeader(buffer, data []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, headerMarker, headerFormat), blockcodec.ComputeChecksum(data))
}

// EncodeLiteral returns a copy of data in the format of Compress, but without compressing it.
func EncodeLiteral(data []byte) []byte {
	parts := [][]byte{appendHeader(nil, data)}
	for chunk := range slices.Chunk(data, minlz.MaxBlockSize) {
		parts = append(parts, binary.AppendUvarint(nil, uint64(len(literalBlockPrefix)+len(chunk))), literalBlockPrefix, chunk)
	}
	return bytes.Join(parts, nil)
}

// encodeBlock returns a block that is known to decode to chunk.
func (s *Scratch) encodeBlock(chunk []byte) []byte {
	isValid := s.block.EncodeVerified(s.Encoder, chunk)
	block := s.block.Encoded
	s.block.Encoded, s.block.Decoded = ReuseBuffer(block), ReuseBuffer(s.block.Decoded)
	if !isValid {
		return slices.Concat(literalBlockPrefix, chunk)
	}
	return block
}

// Decompress reverses Compress. The result is valid until the next call.
func (s *Scratch) Decompress(compressed []byte) ([]byte, error) {
	switch {
	case len(compressed) == 0 || compressed[0] != headerMarker:
		return s.decodeBlocks(compressed)
	case len(compressed) <= headerBytes:
		return nil, fmt.Errorf("compressed data of %d bytes is truncated", len(compressed))
	case compressed[1] != headerFormat:
		return nil, fmt.Errorf("compression format %d is unknown; it was written by a newer version", compressed[1])
	}
	data, err := s.decodeBlocks(compressed[headerBytes:])
	if err != nil {
		return nil, err
	}
	if err := blockcodec.VerifyChecksum(data, binary.LittleEndian.Uint32(compressed[headerBytes-crc32.Size:])); err != nil {
		return nil, err
	}
	return data, nil
}

func (s *Scratch) decodeBlocks(compressed []byte) ([]byte, error) {
	result := s.decoded
	for len(compressed) > 0 {
		block, rest, ok := kv.CutField(compressed)
		size, err := minlz.DecodedLen(block)
		if !ok || err != nil || size > maxDecompressedBytes-len(result) {
			return nil, errors.New("compressed block has an invalid length")
		}
		if literal, isLiteral := bytes.CutPrefix(block, literalBlockPrefix); isLiteral && s.MayAliasInput && len(result) == 0 && len(rest) == 0 {
			return slices.Clip(literal), nil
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
