package storage

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/jinhai-freight/plimsoll/internal/kv"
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

// Digest returns a hash of all keys, values and versions, and the number of rows.
// Replicas with equal rows have equal digests, wherever their checkpoints are.
func (snapshot *Snapshot) Digest() (digest, rowCount uint64, err error) {
	return snapshot.digestRange(kv.Range{}, math.MaxUint64)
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
