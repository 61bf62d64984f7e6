package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A frame is a header followed by a payload. The header holds the payload's
// length and its CRC-32C, each as a little-endian uint32. With compressedFlag in
// the length, that is the compressed length, and the CRC is of the original payload.
const (
	frameHeaderBytes = 8
	compressedFlag   = 1 << 31
)

var (
	crcTable = crc32.MakeTable(crc32.Castagnoli)
	// errProtocol marks errors that a correct peer on an intact link does not cause.
	errProtocol = errors.New("peer protocol violation")
)

// startFrame appends space for a header to buffer.
func startFrame(buffer []byte) []byte { return append(buffer, make([]byte, frameHeaderBytes)...) }

// finishFrame fills in the header of a frame that startFrame began.
func finishFrame(frame []byte) {
	payload := frame[frameHeaderBytes:]
	putFrameHeader(frame, uint32(len(payload)), payload)
}

func putFrameHeader(frame []byte, length uint32, payload []byte) {
	binary.LittleEndian.PutUint32(frame, length)
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(payload, crcTable))
}

func decodeFrameLength(header []byte) (length uint32, isCompressed bool) {
	length = binary.LittleEndian.Uint32(header)
	return length &^ compressedFlag, length&compressedFlag != 0
}

// frameReader reads frames from a stream. After a temporary error of source, the next call continues the frame.
type frameReader struct {
	source     io.Reader
	header     [frameHeaderBytes]byte
	dictionary dictionary
	// payload is nil until header is complete. filledBytes applies to whichever is being read.
	payload     []byte
	filledBytes int
}

func (r *frameReader) fillBuffer(buffer []byte) error {
	count, err := io.ReadFull(r.source, buffer[r.filledBytes:])
	if r.filledBytes += count; err == nil {
		r.filledBytes = 0
	}
	return err
}

// readPayload returns the next payload in a new buffer, which decoded messages may alias.
func (r *frameReader) readPayload(maxBytes uint32) ([]byte, error) {
	if r.payload == nil {
		if err := r.fillBuffer(r.header[:]); err != nil {
			return nil, err
		}
	}
	length, isCompressed := decodeFrameLength(r.header[:])
	if length > maxBytes {
		return nil, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", errProtocol, length, maxBytes)
	}
	if r.payload == nil {
		r.payload = make([]byte, length)
	}
	if err := r.fillBuffer(r.payload); err != nil {
		return nil, err
	}
	payload := r.payload
	r.payload = nil
	if isCompressed {
		var err error
		if payload, err = r.dictionary.decompressPayload(payload); err != nil {
			return nil, fmt.Errorf("%w: compressed frame of %d bytes: %w", errProtocol, length, err)
		}
	}
	if crc32.Checksum(payload, crcTable) != binary.LittleEndian.Uint32(r.header[4:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in a frame of %d bytes", errProtocol, length)
	}
	return payload, nil
}

// readMessages appends the messages of the next frame to delivery and returns the frame's length.
func (r *frameReader) readMessages(delivery *Delivery) (int, error) {
	payload, err := r.readPayload(kv.MaxMessageBytes)
	if err != nil {
		return 0, err
	}
	for remaining := payload; len(remaining) > 0; {
		message, rest, err := wire.CutMessage(remaining)
		if err != nil {
			return 0, fmt.Errorf("%w: %w", errProtocol, err)
		}
		delivery.Messages = append(delivery.Messages, message)
		delivery.Sizes = append(delivery.Sizes, len(remaining)-len(rest))
		remaining = rest
	}
	length, _ := decodeFrameLength(r.header[:])
	return frameHeaderBytes + int(length), nil
}

// isFrameBuffered reports whether the next frame can be read without blocking.
func isFrameBuffered(reader *bufio.Reader) bool {
	if reader.Buffered() < frameHeaderBytes {
		return false
	}
	header, _ := reader.Peek(frameHeaderBytes) // Buffered bytes cannot fail.
	length, _ := decodeFrameLength(header)
	return int(length) <= reader.Buffered()-frameHeaderBytes
}
