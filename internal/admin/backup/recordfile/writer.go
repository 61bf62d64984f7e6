// Package recordfile is the file format of backups: mutations in key order, in compressed
// blocks, with an index that lets a reader fetch only the blocks of some keys.
//
// A file is the magic "PLBK", a version byte, the header's length and CRC-32C as
// big-endian uint32s, the header, and the blocks. The header is JSON. Header and blocks are
// Zstandard frames. A record is a uvarint timestamp and one element of kv.Mutations.
//
// The CRC-32C of version 1 omits the version byte. A later version must cover it, or its files count as damaged.
package recordfile

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	magic         = "PLBK"
	formatVersion = 1
	preambleBytes = len(magic) + 1 + 4 + 4
	// blockBytes is the uncompressed size at which a block ends.
	blockBytes = 128 << 10
	// maxFrameBytes bounds a header or a block.
	maxFrameBytes = 64 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// The constructors fail only for invalid options.
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(2*blockBytes))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxFrameBytes))
		return decoder
	})
)

// Record is a mutation and its commit timestamp. The row of a snapshot is a Put at timestamp zero.
type Record struct {
	Timestamp kv.Timestamp
	kv.Mutation
}

// Append appends the encoding of r to buffer.
func (r Record) Append(buffer []byte) []byte {
	return kv.Mutations(binary.AppendUvarint(buffer, uint64(r.Timestamp))).Append(r.Mutation)
}

// CutRecord reverses Record.Append. It returns false if buffer is empty or malformed.
func CutRecord(buffer []byte) (record Record, rest []byte, ok bool) {
	timestamp, length := binary.Uvarint(buffer)
	if length <= 0 {
		return Record{}, nil, false
	}
	record.Timestamp = kv.Timestamp(timestamp)
	record.Mutation, rest, ok = kv.Mutations(buffer[length:]).Cut()
	return record, rest, ok
}

// Bounds are the lowest and the highest key of a block or a file.
type Bounds struct {
	FirstKey []byte `json:"first_key,omitempty"`
	LastKey  []byte `json:"last_key,omitempty"`
}

type header struct {
	Metadata json.RawMessage `json:"metadata,omitempty"`
	Blocks   []block         `json:"blocks"`
}

type block struct {
	Bounds
	// Offset counts from the end of the header.
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	CRC32C uint32 `json:"crc32c"`
}

// Writer builds one file in memory. The zero value is empty.
type Writer struct {
	blocks []block
	// frames has the contents of blocks, bodyBytes in all. One growing buffer would copy them five times.
	frames    [][]byte
	bodyBytes int64
	// open is the uncompressed last block, and bounds has its keys.
	open             []byte
	bounds           Bounds
	encoded, decoded []byte
	err              error
}

// Add appends record, whose key must not be below the previous one.
func (w *Writer) Add(record Record) {
	if len(w.open) == 0 {
		w.bounds = Bounds{FirstKey: bytes.Clone(record.Key)}
	}
	w.bounds.LastKey = append(w.bounds.LastKey[:0], record.Key...)
	if w.open = record.Append(w.open); len(w.open) >= blockBytes {
		w.closeBlock()
	}
}

func (w *Writer) closeBlock() {
	frame := w.encodeFrame(w.open)
	w.blocks = append(w.blocks, block{w.bounds, w.bodyBytes, int64(len(frame)), crc32.Checksum(frame, castagnoli)})
	w.frames, w.bodyBytes, w.open = append(w.frames, frame), w.bodyBytes+int64(len(frame)), w.open[:0]
}

// encodeFrame decodes its result again, because an encoder fault must fail the backup and not its restore.
func (w *Writer) encodeFrame(data []byte) []byte {
	w.encoded = getEncoder().EncodeAll(data, w.encoded[:0])
	var err error
	if w.decoded, err = getDecoder().DecodeAll(w.encoded, w.decoded[:0]); err != nil || !bytes.Equal(w.decoded, data) {
		w.err = errors.Join(errors.New("a compressed block does not decode to its input"), err)
	}
	return bytes.Clone(w.encoded)
}

// Finish returns the contents of the file and its Checksum, and empties w.
func (w *Writer) Finish(metadata json.RawMessage) (contents []byte, checksum string, err error) {
	if len(w.open) > 0 {
		w.closeBlock()
	}
	encoded, err := json.Marshal(header{metadata, w.blocks})
	frame := w.encodeFrame(encoded)
	preamble := binary.BigEndian.AppendUint32(append([]byte(magic), formatVersion), uint32(len(frame)))
	contents = bytes.Join(slices.Insert(w.frames, 0, binary.BigEndian.AppendUint32(preamble, crc32.Checksum(frame, castagnoli)), frame), nil)
	w.blocks, w.frames, w.bodyBytes = nil, nil, 0
	return contents, hashHeader(frame), errors.Join(err, w.err)
}

func hashHeader(frame []byte) string {
	sum := sha256.Sum256(frame)
	return hex.EncodeToString(sum[:])
}
