package kv_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func listWrittenMarks(readKeys [][]byte, readRanges []kv.Range, minLevel kv.ReadMarkLevel) (marks []kv.ReadMark) {
	for mutation := range kv.Mutations(nil).WithReadMarks(readKeys, readRanges, minLevel, 0, 1).All() {
		marks = append(marks, kv.ReadMark(mutation.Key))
	}
	return marks
}

func isKeyMarked(key []byte, marks []kv.ReadMark) bool {
	return slices.ContainsFunc(kv.ListReadMarks(key, 1), func(mark kv.ReadMark) bool { return slices.Contains(marks, mark) })
}

func TestReadMarksAreBoundedAndCoverEveryRead(t *testing.T) {
	parts := rapid.SampledFrom([]string{"a", "b", "c", "{", "}", "{tag}", "card/", "card/000001/", "\xfe\xff"})
	keys := rapid.Map(rapid.SliceOfN(parts, 0, 5), func(parts []string) []byte { return []byte(strings.Join(parts, "")) })
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(0, 4*kv.MaxReadMarksPerCommit).Draw(t, "count")
		readKeys, otherKeys := rapid.SliceOfN(keys, count, count).Draw(t, "readKeys"), rapid.SliceOfN(keys, 20, 20).Draw(t, "otherKeys")
		ranges := []kv.Range{kv.PrefixRange(keys.Draw(t, "prefix")), {Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}}
		ranges = ranges[:rapid.IntRange(0, len(ranges)).Draw(t, "rangeCount")]
		marks := listWrittenMarks(readKeys, ranges, kv.ReadMarkLevel(rapid.IntRange(0, int(kv.ShardReadMarkLevel)).Draw(t, "minLevel")))
		require.LessOrEqual(t, len(marks), kv.MaxReadMarksPerCommit)
		for _, key := range otherKeys {
			if slices.ContainsFunc(ranges, func(keys kv.Range) bool { return keys.Contains(key) }) {
				readKeys = append(readKeys, key)
			}
		}
		for _, key := range readKeys {
			require.True(t, isKeyMarked(key, marks), "key %q has no mark", key)
		}
	})
}

func TestManyReadsMarkOnlyTheirTagOrPrefix(t *testing.T) {
	for format, otherKey := range map[string]string{"blocked/{a}/%d": "blocked/{b}/1", "tariff/2027/%d": "tariff/2026/1", "port/{%d}": "order/{1}"} {
		var readKeys [][]byte
		for index := range 1000 {
			readKeys = append(readKeys, fmt.Appendf(nil, format, index))
		}
		marks := listWrittenMarks(readKeys, nil, kv.KeyReadMarkLevel)
		require.Len(t, marks, 1, format)
		require.False(t, isKeyMarked([]byte(otherKey), marks), format)
	}
}

// Among 10,000 keys, about 12 pairs share one of the 2^22 slots.
func TestReadOfAnIndexMarksEveryKeyOfItsShard(t *testing.T) {
	const shardCount = 4
	key := []byte("shipment/{1}")
	entries := []kv.Range{kv.PrefixRange([]byte(kv.IndexKeyPrefix + "00000001"))}
	mark, _, isMarked := kv.Mutations(nil).WithReadMarks(nil, entries, kv.KeyReadMarkLevel, kv.ShardOfKey(key, shardCount), shardCount).Cut()
	if !isMarked || !slices.Contains(kv.ListReadMarks(key, shardCount), kv.ReadMark(mark.Key)) {
		t.Errorf("the mark %q does not cover key %q", mark.Key, key)
	}
}

func TestReadMarksOfDistinctKeysShareSlots(t *testing.T) {
	keys, collisionCount := map[kv.ReadMark][]byte{}, 0
	for index := range 10_000 {
		key := fmt.Appendf(nil, "order/%d", index)
		mark := kv.NewKeyReadMark(key, 1)
		if other, isUsed := keys[mark]; isUsed {
			collisionCount++
			written := kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: other})
			require.NotEqual(t, written, written.WithReadMarks([][]byte{key}, nil, kv.KeyReadMarkLevel, 0, 1), "the write of %q hides the read of %q", other, key)
		}
		keys[mark] = key
	}
	require.InDelta(t, 12, collisionCount, 10)
}
