package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/minio/minlz"

	"github.com/jinhai-freight/plimsoll/internal/base/blockcodec"
)

// A frame stores one block, index or filter:
//
//	checksum  uint32  CRC-32C of the uncompressed content, seeded with the frame's offset
//	length    uint32  twice the length of the payload, plus one if that is compressed
//	payload
//	zeros up to a multiple of frameUnit
//
// The seed exposes a read or write at the wrong offset.
const (
	frameHeaderBytes = 8
	// frameUnit lets the index store the size of a typical block in one byte.
	frameUnit = 64
)

// ErrCorrupt reports a table whose bytes are not those that were written.
var ErrCorrupt = errors.New("table is corrupt")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(content []byte, offset int64) uint32 {
	// The seed is never zero, so zeroed bytes are no valid frame.
	return crc32.Update(uint32(offset/frameUnit)+1, castagnoliTable, content)
}

// compressor compresses blocks, and proves that each can be decompressed.
type compressor struct {
	// encode is nil except in tests.
	encode  func(destination, source []byte, level int) ([]byte, error)
	buffers blockcodec.Buffers
}

// compress returns nil if content should be stored as it is. The result is valid until the next call.
func (c *compressor) compress(content []byte) []byte {
	// The source of content is deleted once the table is durable, so a reader would find a fault too late.
	if !c.buffers.EncodeVerified(c.encode, content) || len(c.buffers.Encoded) > len(content)/8*7 {
		return nil
	}
	return c.buffers.Encoded
}

// appendFrame appends the frame of content that starts at offset in its file. compressed may be empty.
func appendFrame(buffer []byte, offset int64, content, compressed []byte) []byte {
	payload, length := content, 2*len(content)
	if len(compressed) > 0 {
		payload, length = compressed, 2*len(compressed)+1
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(content, offset))
	buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(length)), payload...)
	return append(buffer, make([]byte, -(frameHeaderBytes+len(payload))&(frameUnit-1))...)
}

// getFrameBytes returns the size of the frame that starts with header.
func getFrameBytes(header []byte) int {
	return (frameHeaderBytes + int(binary.LittleEndian.Uint32(header[4:])/2) + frameUnit - 1) / frameUnit * frameUnit
}

// estimateContentBytes returns about the length of the content of frame, which need not be valid.
func estimateContentBytes(frame []byte) int {
	if len(frame) < frameUnit || binary.LittleEndian.Uint32(frame[4:])%2 == 0 {
		return len(frame)
	}
	decodedBytes, _ := minlz.DecodedLen(frame[frameHeaderBytes:]) // decodeFrame reports the error.
	return decodedBytes
}

// decodeFrame returns the verified content of frame, which lies either in frame or in *buffer.
func decodeFrame(frame []byte, offset int64, buffer *[]byte) ([]byte, error) {
	if len(frame) < frameUnit || getFrameBytes(frame) != len(frame) {
		return nil, fmt.Errorf("%w: the frame at offset %d does not have the expected %d bytes", ErrCorrupt, offset, len(frame))
	}
	length := binary.LittleEndian.Uint32(frame[4:])
	content := frame[frameHeaderBytes:][:length/2]
	if length%2 == 1 {
		decodedBytes, err := minlz.DecodedLen(content)
		if err == nil && decodedBytes > minlz.MaxBlockSize {
			err = minlz.ErrTooLarge
		}
		if err == nil {
			*buffer = slices.Grow((*buffer)[:0], decodedBytes)
			content, err = minlz.Decode((*buffer)[:decodedBytes], content)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: decompress the frame at offset %d: %w", ErrCorrupt, offset, err)
		}
	}
	if computeChecksum(content, offset) != binary.LittleEndian.Uint32(frame) {
		return nil, fmt.Errorf("%w: checksum mismatch in the frame at offset %d", ErrCorrupt, offset)
	}
	return content, nil
}
