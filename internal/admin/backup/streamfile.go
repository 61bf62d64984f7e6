package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// In format versions 1 and 2, a shard is one stream file: a Zstandard stream of rows in
// key order. A row is its key and its value, each prefixed with a uvarint length.

func (m *manifest) hasStreamFiles() bool { return m.FormatVersion <= 2 }

// nameStreamFiles sets the fields that those versions leave implicit.
func (m *manifest) nameStreamFiles() {
	for shard := range m.Files {
		m.Files[shard].Name, m.Files[shard].Shard = fmt.Sprintf("shard-%04d.zst", shard), shard
	}
	if file := m.ReconciliationLog; file != nil {
		file.Name = "reconciliation.zst"
		m.ReconciliationFiles = []dataFile{*file}
	}
}

// readStreamFile reports a mismatch with expected only after the last row.
func (s *Snapshot) readStreamFile(ctx context.Context, expected dataFile, filter recordfile.Filter, consume func(recordfile.Record) error) error {
	checksum, path := sha256.New(), s.store.Join(expected.Name)
	decompressor, err := zstd.NewReader(io.TeeReader(objectstore.NewReader(ctx, s.store, expected.Name), checksum), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := rowDecoder{input: bufio.NewReader(decompressor)}
	var counts bulk.Counts
	for {
		if err := decoder.decodeRow(); errors.As(err, new(*fs.PathError)) || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s is damaged after row %d: %w", path, counts.RowCount, err)
		}
		if filter.Contains(decoder.key) {
			if err := consume(newRowRecord(decoder.key, decoder.value)); err != nil {
				return err
			}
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
