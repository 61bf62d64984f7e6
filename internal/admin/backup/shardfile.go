package backup

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A shard file is one Zstandard stream of rows in key order. A row is its key and
// its value, each prefixed with a uvarint length.

func writeShardFile(path string, rows iter.Seq2[client.Row, error], progress *bulk.Progress) (description shardFile, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return shardFile{}, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	checksum := sha256.New()
	compressor, err := zstd.NewWriter(io.MultiWriter(file, checksum), zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithZeroFrames(true), zstd.WithEncoderCRC(true))
	if err != nil {
		return shardFile{}, err
	}
	var encoded []byte
	for row, err := range rows {
		if err != nil {
			return shardFile{}, err
		}
		encoded = kv.AppendField(kv.AppendField(encoded[:0], row.Key), row.Value)
		if _, err := compressor.Write(encoded); err != nil {
			return shardFile{}, err
		}
		counts := bulk.CountRow(row.Key, row.Value)
		description.Counts = description.Add(counts)
		progress.Add(counts)
	}
	if err := errors.Join(compressor.Close(), file.Sync()); err != nil {
		return shardFile{}, err
	}
	description.SHA256 = hex.EncodeToString(checksum.Sum(nil))
	if description.CompressedBytes, err = file.Seek(0, io.SeekCurrent); err != nil {
		return shardFile{}, err
	}
	// The stream has a checksum of the uncompressed bytes. An encoder fault must fail the backup, not its restore.
	return description, readShardFile(path, description, func(_, _ []byte) error { return nil })
}

// readShardFile passes each row to consume, which must not retain the slices. It
// reports a mismatch with expected only after the last row.
func readShardFile(path string, expected shardFile, consume func(key, value []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	checksum := sha256.New()
	decompressor, err := zstd.NewReader(io.TeeReader(file, checksum), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := rowDecoder{input: bufio.NewReader(decompressor)}
	var counts bulk.Counts
	for {
		if err := decoder.decodeRow(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s is damaged after row %d: %w", path, counts.RowCount, err)
		}
		if err := consume(decoder.key, decoder.value); err != nil {
			return err
		}
		counts = counts.Add(bulk.CountRow(decoder.key, decoder.value))
	}
	if actual := hex.EncodeToString(checksum.Sum(nil)); actual != expected.SHA256 || counts != expected.Counts {
		return fmt.Errorf("%s is damaged: it has %d rows and SHA-256 %s, expected %d rows and %s",
			path, counts.RowCount, actual, expected.RowCount, expected.SHA256)
	}
	return nil
}

type rowDecoder struct {
	input      *bufio.Reader
	key, value []byte
}

// decodeRow returns io.EOF at the end. A truncated row is left to the comparison with the manifest.
func (d *rowDecoder) decodeRow() (err error) {
	if d.key, err = d.readField(d.key, client.MaxKeyBytes); err == nil {
		d.value, err = d.readField(d.value, client.MaxValueBytes)
	}
	return err
}

func (d *rowDecoder) readField(buffer []byte, maxLength uint64) ([]byte, error) {
	length, err := binary.ReadUvarint(d.input)
	if err != nil {
		return nil, err
	}
	if length > maxLength {
		return nil, fmt.Errorf("a field has %d bytes, the limit is %d", length, maxLength)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err = io.ReadFull(d.input, buffer)
	return buffer, err
}
