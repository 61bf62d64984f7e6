package recordfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

const (
	// firstReadBytes covers most headers, and all of a small file.
	firstReadBytes = 48 << 10
	// maxReadBytes bounds a read of adjacent blocks.
	maxReadBytes = 4 << 20
)

// ErrDamaged matches the errors of a file whose contents are invalid.
var ErrDamaged = objectstore.ErrDamaged

// Reader reads one file. It is safe for concurrent use.
type Reader struct {
	store    objectstore.Store
	name     string
	header   header
	checksum string
	// start holds the first bytes of the file, the header included.
	start      []byte
	bodyOffset int64
}

// Open reads the header of the object name.
func Open(ctx context.Context, store objectstore.Store, name string) (*Reader, error) {
	start, err := store.Read(ctx, name, 0, firstReadBytes)
	if err != nil {
		return nil, err
	}
	r := &Reader{store: store, name: name, start: start}
	if len(start) < preambleBytes || !bytes.HasPrefix(start, []byte(magic)) {
		return nil, r.newDamageError(errors.New("it does not start with " + magic))
	}
	switch version, err := start[len(magic)], r.readHeader(ctx); {
	case version == formatVersion:
		return r, err
	case err == nil:
		return nil, r.newDamageError(fmt.Errorf("its version byte is %d, but its header has the checksum of version %d", version, formatVersion))
	case version > formatVersion && errors.Is(err, ErrDamaged):
		return nil, fmt.Errorf("%s has format version %d, but this binary reads only version %d", store.Join(name), version, formatVersion)
	default:
		return nil, err
	}
}

func (r *Reader) readHeader(ctx context.Context) error {
	length, checksum := int64(binary.BigEndian.Uint32(r.start[len(magic)+1:])), binary.BigEndian.Uint32(r.start[preambleBytes-4:])
	frame, err := r.readBytes(ctx, int64(preambleBytes), min(length, maxFrameBytes))
	if err != nil {
		return err
	}
	encoded, err := r.decodeFrame(nil, frame, checksum)
	if err != nil {
		return err
	}
	r.bodyOffset, r.checksum = int64(preambleBytes)+length, hashHeader(frame)
	return r.newDamageError(json.Unmarshal(encoded, &r.header))
}

// Metadata returns what was passed to Writer.Finish.
func (r *Reader) Metadata() json.RawMessage { return r.header.Metadata }

// GetFileBytes returns the size that the file has according to its header.
func (r *Reader) GetFileBytes() int64 {
	if len(r.header.Blocks) == 0 {
		return r.bodyOffset
	}
	last := r.header.Blocks[len(r.header.Blocks)-1]
	return r.bodyOffset + last.Offset + last.Length
}

// Checksum returns the SHA-256 of the header, which has the checksums of the blocks.
func (r *Reader) Checksum() string { return r.checksum }

// newDamageError returns nil if cause is nil.
func (r *Reader) newDamageError(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%s is %w: %w", r.store.Join(r.name), ErrDamaged, cause)
}

func (r *Reader) readBytes(ctx context.Context, offset, length int64) ([]byte, error) {
	if offset+length <= int64(len(r.start)) {
		return r.start[offset : offset+length], nil
	}
	data, err := r.store.Read(ctx, r.name, offset, length)
	if err == nil && int64(len(data)) < length {
		err = r.newDamageError(fmt.Errorf("it ends before offset %d", offset+length))
	}
	return data, err
}

func (r *Reader) decodeFrame(buffer, frame []byte, expectedChecksum uint32) ([]byte, error) {
	if checksum := crc32.Checksum(frame, castagnoli); checksum != expectedChecksum {
		return nil, r.newDamageError(fmt.Errorf("a frame has the CRC-32C %08x, expected %08x", checksum, expectedChecksum))
	}
	data, err := getDecoder().DecodeAll(frame, buffer[:0])
	return data, r.newDamageError(err)
}

// Read passes the records that filter selects to consume, which must not retain their
// slices. It checks each block before it passes on any of its records.
func (r *Reader) Read(ctx context.Context, filter Filter, consume func(Record) error) error {
	var decoded []byte
	for run, rest := cutRun(r.header.Blocks, filter); len(run) > 0; run, rest = cutRun(rest, filter) {
		first, last := run[0], run[len(run)-1]
		frames, err := r.readBytes(ctx, r.bodyOffset+first.Offset, last.Offset+last.Length-first.Offset)
		if err != nil {
			return err
		}
		for _, block := range run {
			if decoded, err = r.decodeFrame(decoded, frames[block.Offset-first.Offset:][:block.Length], block.CRC32C); err != nil {
				return err
			}
			if err := r.consumeBlock(decoded, filter, consume); err != nil {
				return err
			}
		}
	}
	return nil
}

// cutRun returns the first adjacent blocks that filter selects, and the blocks after them.
func cutRun(blocks []block, filter Filter) (run, rest []block) {
	for len(blocks) > 0 && !filter.Overlaps(blocks[0].Bounds) {
		blocks = blocks[1:]
	}
	count := 0
	for count < len(blocks) && blocks[count].Offset-blocks[0].Offset < maxReadBytes && filter.Overlaps(blocks[count].Bounds) {
		count++
	}
	return blocks[:count], blocks[count:]
}

func (r *Reader) consumeBlock(records []byte, filter Filter, consume func(Record) error) error {
	for len(records) > 0 {
		record, rest, ok := CutRecord(records)
		if !ok {
			return r.newDamageError(errors.New("a record is malformed"))
		}
		if records = rest; filter.Contains(record.Key) {
			if err := consume(record); err != nil {
				return err
			}
		}
	}
	return nil
}
