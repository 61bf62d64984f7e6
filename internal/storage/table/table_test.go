package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minlz"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskread"
)

func formatKey(index int) []byte { return fmt.Appendf(nil, "event/{%08x}/1", index*7) }

func newChanges(count int) (changes []storage.Change) {
	for index := range count {
		changes = append(changes, storage.Change{Kind: kv.Put, Key: formatKey(index), Value: fmt.Appendf(nil, "%0100d", index), Version: kv.Timestamp(index + 1)})
	}
	return changes
}

func encodeTable(t *testing.T, changes []storage.Change, encode func(destination, source []byte, level int) ([]byte, error)) []byte {
	var output bytes.Buffer
	var err error
	writer := NewWriter(&output)
	writer.compressor.encode = encode
	for _, change := range changes {
		err = cmp.Or(err, writer.Add(&change))
	}
	if err := cmp.Or(err, writer.Finish(11)); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func openTable(t *testing.T, data []byte, cache *Cache) (*Table, error) {
	fs := vfs.NewMem()
	file, err := fs.Create("1.table", vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(bytes.Clone(data))
	}
	if err != nil {
		t.Fatal(err)
	}
	opened := Open(diskread.NewReader(1), cache, fs, "1.table", int64(len(data)))
	if err := opened.LoadIndex(); err != nil {
		return nil, err
	}
	return opened, opened.LoadFilter()
}

// checkTable fails the test if data yields anything but a prefix of expected, or ends early without an error.
func checkTable(t *testing.T, data []byte, expected []storage.Change) error {
	opened, err := openTable(t, data, NewCache(0))
	if err != nil {
		return err
	}
	iterator := opened.NewIterator(nil, RandomAccess)
	defer iterator.Close()
	var batch Batch
	batch.Add(iterator, nil)
	if err := batch.Read(); err != nil {
		return err
	}
	for isValid := iterator.Seek(nil); isValid; isValid, expected = iterator.Next(), expected[1:] {
		actual, first := iterator.GetChange(), expected[0]
		if !bytes.Equal(actual.Key, first.Key) || !bytes.Equal(actual.Value, first.Value) || actual.Version != first.Version {
			t.Fatalf("read %v, expected %v", actual, first)
		}
	}
	if len(expected) > 0 && iterator.Err() == nil {
		t.Fatalf("the table ended without an error before key %q", expected[0].Key)
	}
	return iterator.Err()
}

func TestDamageNeverYieldsWrongEntries(t *testing.T) {
	changes := newChanges(200)
	data, detectedCount := encodeTable(t, changes, minlz.Encode), 0
	for index := range data {
		data[index] ^= 1 << (index % 8)
		if errors.Is(checkTable(t, data, changes), ErrCorrupt) {
			detectedCount++
		}
		data[index] ^= 1 << (index % 8)
	}
	// The rest is padding, and references to equal bytes.
	if detectedCount < len(data)/2 {
		t.Errorf("%d of %d flipped bits were reported, expected most", detectedCount, len(data))
	}
	firstBytes := getFrameBytes(data)
	secondEnd := firstBytes + getFrameBytes(data[firstBytes:])
	for name, damaged := range map[string][]byte{
		"zeroed block":   slices.Concat(make([]byte, firstBytes), data[firstBytes:]),
		"swapped blocks": slices.Concat(data[firstBytes:secondEnd], data[:firstBytes], data[secondEnd:]),
		"truncation":     data[:len(data)-frameUnit],
	} {
		if err := checkTable(t, damaged, changes); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: the error is %v, expected ErrCorrupt", name, err)
		}
	}
}

// listKeysInReverse returns the keys that precede an error, too.
func listKeysInReverse(opened *Table, keys kv.Range) (listed []string, err error) {
	iterator := opened.NewReverseIterator(keys)
	defer iterator.Close()
	var batch Batch
	batch.AddLast(iterator)
	if err := batch.Read(); err != nil {
		return nil, err
	}
	for isValid := iterator.SeekLast(); isValid; isValid = iterator.Previous() {
		listed = append(listed, string(iterator.GetKey()))
	}
	return listed, iterator.Err()
}

func TestReverseIteratorCrossesBlocksAndGroups(t *testing.T) {
	const rowCount = 2 * blocksPerGroup * maxBlockEntryCount
	changes := newChanges(rowCount)
	data := encodeTable(t, changes, minlz.Encode)
	opened, err := openTable(t, data, NewCache(1<<20))
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		bounds := rapid.Custom(func(t *rapid.T) []byte {
			key := formatKey(rapid.IntRange(0, rowCount+1).Draw(t, "index"))
			return key[:len(key)-rapid.IntRange(0, len(key)).Draw(t, "droppedBytes")]
		})
		keys := kv.Range{Start: bounds.Draw(t, "start"), End: bounds.Draw(t, "end")}
		var expected []string
		for _, change := range slices.Backward(changes) {
			if keys.Contains(change.Key) {
				expected = append(expected, string(change.Key))
			}
		}
		if actual, err := listKeysInReverse(opened, keys); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("read %d keys of %q with error %v, expected %d", len(actual), keys, err, len(expected))
		}
	})
	data[getFrameBytes(data)] ^= 1
	if opened, err = openTable(t, data, NewCache(0)); err == nil {
		_, err = listKeysInReverse(opened, kv.Range{})
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("with a wrong checksum in the second block, the error is %v, expected ErrCorrupt", err)
	}
}

func TestFaultyCompressorLosesNothing(t *testing.T) {
	changes := newChanges(500)
	data := encodeTable(t, changes, func(destination, source []byte, level int) ([]byte, error) {
		return minlz.Encode(destination, bytes.Replace(source, []byte("000"), []byte("001"), 1), level)
	})
	if err := checkTable(t, data, changes); err != nil {
		t.Fatal(err)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	data := encodeTable(t, newChanges(1), minlz.Encode)
	content := footer{}.encode()
	binary.LittleEndian.PutUint64(content, formatVersion+1)
	data = appendFrame(data[:len(data)-frameUnit], int64(len(data)-frameUnit), content, nil)
	if _, err := openTable(t, data, NewCache(0)); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("the error is %v, expected one that names format version 2", err)
	}
}

func TestIndexFindsTheBlockOfEveryKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.StringMatching(`(a{20})?[abc]{0,6}`)
		separators := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(keys, rapid.IntRange(1, 150).Draw(t, "count"), -1, rapid.ID).Draw(t, "separators")))
		var builder indexBuilder
		for index, separator := range separators {
			builder.add([]byte(separator), extent{int64(index * frameUnit), frameUnit})
		}
		decoded := decodeIndex(builder.encode([]byte(separators[len(separators)-1] + keys.Draw(t, "suffix"))))
		for _, key := range append(rapid.SliceOfN(keys, 20, 20).Draw(t, "keys"), separators...) {
			aboveIndex, _ := slices.BinarySearch(separators, key+"\x00")
			if actual, expected := decoded.findBlock([]byte(key)).offset/frameUnit, int64(max(aboveIndex-1, 0)); actual != expected {
				t.Fatalf("key %q is in block %d, expected %d", key, actual, expected)
			}
		}
	})
}

func TestWriterRejectsKeysThatDoNotAscend(t *testing.T) {
	writer, change := NewWriter(new(bytes.Buffer)), newChanges(1)[0]
	if first, second := writer.Add(&change), writer.Add(&change); first != nil || second == nil {
		t.Fatalf("adding a key twice returned %v and %v, expected only the second to fail", first, second)
	}
}

func TestIndexAndFilterAreCompact(t *testing.T) {
	const keyCount = 100_000
	cache := NewCache(0)
	opened, err := openTable(t, encodeTable(t, newChanges(keyCount), minlz.Encode), cache)
	if err != nil {
		t.Fatal(err)
	}
	var keyPassCount, prefixPassCount int
	for index := range keyCount {
		absent := formatKey(keyCount + index)
		if opened.PassesFilter(HashKey(absent)) {
			keyPassCount++
		}
		if hash, ok := HashTagPrefix(kv.PrefixRange(getTagPrefix(absent))); !ok || opened.PassesPrefixFilter(hash) {
			prefixPassCount++
		}
	}
	if keyPassCount > keyCount*8/1000 || prefixPassCount > keyCount*13/100 {
		t.Errorf("%d keys and %d prefixes of %d passed the filter, expected at most 0.8%% and 13%%", keyPassCount, prefixPassCount, keyCount)
	}
	if actual, limit := cache.GetStats().IndexBytes, int64(6*keyCount*110/targetBlockBytes); actual > limit {
		t.Errorf("the index has %d bytes, expected at most %d, or 6 per block", actual, limit)
	}
	if opened.Close(); cache.GetStats() != (CacheStats{}) {
		t.Errorf("after Close the cache has %+v, expected nothing", cache.GetStats())
	}
}

func TestCacheKeepsRepeatedBlocksWithinCapacity(t *testing.T) {
	const capacityBytes, hotCount = 100 * targetBlockBytes, 5
	cache, data := NewCache(capacityBytes), make([]byte, targetBlockBytes)
	readBlock := func(tableID uint64, index int) (isHit bool) {
		id := blockID{tableID, int64(index) * 4096}
		block, isRepeatedMiss := cache.get(id)
		if isRepeatedMiss {
			cache.add(id, frameUnit, data)
		}
		return block != nil
	}
	for index := range 10_000 {
		readBlock(1, index)
		if !readBlock(2, index%hotCount) && index > 100 {
			t.Fatalf("a hot block missed after %d blocks that are read once", index)
		}
	}
	for index := range 10_000 {
		readBlock(3, index/2)
	}
	if actual := cache.GetStats().BlockBytes; actual > capacityBytes || actual < capacityBytes/2 {
		t.Errorf("the cache has %d bytes, expected nearly %d", actual, capacityBytes)
	}
}
