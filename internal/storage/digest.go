package storage

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// rowHasher hashes a sequence of rows. The result is compared between nodes, so
// the encoding is part of the wire format.
type rowHasher struct {
	digest   *xxhash.Digest
	header   []byte
	rowCount uint64
}

func newRowHasher() *rowHasher { return &rowHasher{digest: xxhash.New()} }

func (hasher *rowHasher) add(row kv.Row) {
	header := binary.AppendUvarint(kv.AppendField(hasher.header[:0], row.Key), uint64(row.Version))
	hasher.header = binary.AppendUvarint(header, uint64(len(row.Value)))
	// Writes to a hash do not fail.
	_, _ = hasher.digest.Write(hasher.header)
	_, _ = hasher.digest.Write(row.Value)
	hasher.rowCount++
}

// PageDigest is the result of Snapshot.DigestPage.
type PageDigest struct {
	// Digest covers the keys, values and versions of this page and all earlier ones.
	Digest []byte
	// RowCount counts the rows of this page.
	RowCount uint64
	// NextKey starts the next page. It is nil after the last.
	NextKey []byte
}

// DigestPage hashes the rows from start until their keys and values reach byteLimit,
// continuing previousDigest. Replicas with equal rows have equal pages and digests,
// wherever their checkpoints are.
func (snapshot *Snapshot) DigestPage(start, previousDigest []byte, byteLimit int) (page PageDigest, err error) {
	snapshot.delta.sortInBackground()
	hasher := newRowHasher()
	_, _ = hasher.digest.Write(previousDigest) // Writes to a hash do not fail.
	err = snapshot.visitRows(kv.Range{Start: start}, func(row kv.Row) bool {
		if byteLimit <= 0 {
			page.NextKey = bytes.Clone(row.Key)
			return false
		}
		hasher.add(row)
		byteLimit -= len(row.Key) + len(row.Value)
		return true
	})
	page.Digest, page.RowCount = hasher.digest.Sum(nil), hasher.rowCount
	return page, err
}

// digestRange hashes the first rowLimit rows of r.
func (snapshot *Snapshot) digestRange(r kv.Range, rowLimit uint64) (digest, rowCount uint64, err error) {
	hasher := newRowHasher()
	err = snapshot.visitRows(r, func(row kv.Row) bool {
		hasher.add(row)
		return hasher.rowCount < rowLimit
	})
	return hasher.digest.Sum64(), hasher.rowCount, err
}

func digestMeta(entry Meta) uint64 {
	hasher := newRowHasher()
	hasher.add(kv.Row{Key: []byte(entry.Key), Value: entry.Value})
	return hasher.digest.Sum64()
}
