package recordfile

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// memoryObject is a Store in which every name has the same contents.
type memoryObject struct {
	objectstore.Store
	contents      []byte
	readByteCount int
}

func (m *memoryObject) Join(string) objectstore.Store { return m }
func (m *memoryObject) String() string                { return "object" }

func (m *memoryObject) Read(_ context.Context, _ string, offset, length int64) ([]byte, error) {
	data := m.contents[min(int(offset), len(m.contents)):min(int(offset+length), len(m.contents))]
	m.readByteCount += len(data)
	return data, nil
}

func formatKey(index int) []byte { return fmt.Appendf(nil, "key/%06d", index) }

// buildFile gives record number index the key formatKey(index/2) and the timestamp index.
func buildFile(t *testing.T, recordCount, valueBytes int) []byte {
	var writer Writer
	value, random := make([]byte, valueBytes), rand.NewChaCha8([32]byte{})
	for index := range recordCount {
		_, _ = random.Read(value) // Never fails.
		writer.Add(Record{kv.Timestamp(index), kv.Mutation{Kind: kv.Put, Key: formatKey(index / 2), Payload: value}})
	}
	contents, _, err := writer.Finish(nil)
	if err != nil {
		t.Fatal(err)
	}
	return contents
}

func readTimestamps(t *testing.T, object *memoryObject, filter Filter) (timestamps []int, err error) {
	reader, err := Open(t.Context(), object, "")
	if err == nil {
		err = reader.Read(t.Context(), filter, func(record Record) error {
			timestamps = append(timestamps, int(record.Timestamp))
			return nil
		})
	}
	return timestamps, err
}

func TestReadFetchesOnlyTheSelectedBlocks(t *testing.T) {
	const recordCount = 10_000
	contents := buildFile(t, recordCount, 1000)
	if all, err := readTimestamps(t, &memoryObject{contents: contents}, KeyRange{}); err != nil || len(all) != recordCount || !slices.IsSorted(all) {
		t.Fatalf("read %d records with error %v, expected %d in order", len(all), err, recordCount)
	}
	// These keys cross several block boundaries.
	for index := range 300 {
		for _, filter := range []Filter{KeyList{[]byte("absent"), formatKey(index)}, KeyRange{formatKey(index), formatKey(index + 1)}} {
			object := &memoryObject{contents: contents}
			timestamps, err := readTimestamps(t, object, filter)
			if err != nil || !slices.Equal(timestamps, []int{2 * index, 2*index + 1}) || object.readByteCount > 3*blockBytes {
				t.Fatalf("the filter %q read the records %v in %d bytes, with error %v", filter, timestamps, object.readByteCount, err)
			}
		}
	}
}

func TestEveryChangedByteAndTruncationIsDetected(t *testing.T) {
	original := buildFile(t, 3, 10)
	for index := range original {
		flipped := slices.Clone(original)
		flipped[index] ^= 0x10
		for _, contents := range [][]byte{flipped, original[:index], append(slices.Clone(original[:min(index, len(magic))]), make([]byte, len(original))...)} {
			const expected = "object is damaged"
			if records, err := readTimestamps(t, &memoryObject{contents: contents}, KeyRange{}); len(records) > 0 || err == nil || !strings.Contains(err.Error(), expected) {
				t.Fatalf("damage at offset %d gave %d records and error %v, expected %q", index, len(records), err, expected)
			}
		}
	}
}

func TestNewerVersionIsNotTakenForDamage(t *testing.T) {
	newer := buildFile(t, 3, 10)
	newer[len(magic)]++
	// Its checksum covers the version byte.
	newer[preambleBytes-1]++
	if _, err := readTimestamps(t, &memoryObject{contents: newer}, KeyRange{}); err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("got the error %v, expected a refusal of format version 2", err)
	}
}
