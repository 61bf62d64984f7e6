package diskbase

import (
	"encoding/binary"
	"fmt"
	"io"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A row is stored under rowPrefix and its key, as its version and its value.
const (
	rowPrefix    = 'r'
	versionBytes = 8
)

// markerKey holds the sequence number of the last ingested batch. It sorts after
// all rows, so a table of ascending new keys overlaps little older data.
var markerKey = []byte{rowPrefix + 1}

func appendRowKey(buffer, key []byte) []byte { return append(append(buffer, rowPrefix), key...) }

func appendVersion(buffer []byte, version kv.Timestamp) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(version))
}

// appendSum encodes both a merge operand and a row that results from Adds.
func appendSum(buffer []byte, version kv.Timestamp, sum int64) []byte {
	return strconv.AppendInt(appendVersion(buffer, version), sum, 10)
}

func decodeRow(key, stored []byte) (kv.Row, error) {
	if len(stored) < versionBytes {
		return kv.Row{}, fmt.Errorf("stored row %q has %d bytes, expected at least %d", key, len(stored), versionBytes)
	}
	return kv.Row{Key: key, Value: stored[versionBytes:], Version: kv.Timestamp(binary.LittleEndian.Uint64(stored))}, nil
}

// sumMerger folds Adds during reads and compactions, so that a checkpoint never
// reads the base. It must agree with storage.Change.ApplyTo.
var sumMerger = &pebble.Merger{
	Name: "plimsoll.sum.v1",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		merger := new(sumValueMerger)
		return merger, merger.MergeNewer(value)
	},
}

type sumValueMerger struct {
	version kv.Timestamp
	sum     int64
}

func (merger *sumValueMerger) MergeNewer(value []byte) error {
	row, err := decodeRow(nil, value)
	merger.version = max(merger.version, row.Version)
	merger.sum += storage.IntegerOrZero(row.Value)
	return err
}

func (merger *sumValueMerger) MergeOlder(value []byte) error { return merger.MergeNewer(value) }

func (merger *sumValueMerger) Finish(bool) ([]byte, io.Closer, error) {
	return appendSum(make([]byte, 0, 32), merger.version, merger.sum), nil, nil
}
