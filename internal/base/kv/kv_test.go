package kv_test

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// The mapping is part of the disk format.
func TestShardOfKeyHashesOnlyTheFirstTag(t *testing.T) {
	// XXH64("a") is 0xd24ec4f1a98c6e5b.
	const expected = 0x25b
	for _, key := range []string{"a", "{a}", "x{a}y{b}", "}{a}"} {
		if shard := kv.ShardOfKey([]byte(key), kv.MaxShardCount); shard != expected {
			t.Errorf("key %q is on shard %d, expected %d", key, shard, expected)
		}
	}
}

func TestShardOfRangeCoversEveryKeyInRange(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte("{}a~")), 0, 4)
	rapid.Check(t, func(t *rapid.T) {
		prefix := keys.Draw(t, "prefix")
		drawKey := func(label string) []byte { return slices.Concat(prefix, keys.Draw(t, label)) }
		keyRange, key := kv.Range{Start: drawKey("start"), End: drawKey("end")}, drawKey("key")
		if shard, ok := kv.ShardOfRange(keyRange, 64); ok && keyRange.Contains(key) && kv.ShardOfKey(key, 64) != shard {
			t.Fatalf("%q is in %q but not on shard %d", key, keyRange, shard)
		}
	})
	if _, ok := kv.ShardOfRange(kv.PrefixRange([]byte("order/{7}")), 64); !ok {
		t.Error("a prefix with a complete tag spans several shards")
	}
}

func TestCounterNeverCarriesIntoEpoch(t *testing.T) {
	if _, ok := (kv.Epoch(8).Timestamp() - 1).Next(); ok {
		t.Error("the last timestamp of epoch 7 has a successor")
	}
}

func TestMutationsRoundTripAndRejectTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		operand := kv.Operand{Amount: rapid.Int64().Draw(t, "amount"), Minimum: rapid.Int64().Draw(t, "minimum"), Maximum: rapid.Int64().Draw(t, "maximum")}
		key := rapid.SliceOf(rapid.Byte()).Draw(t, "key")
		list := kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Add, Key: key, Payload: operand.Append(nil)})
		decoded := slices.Collect(list.All())
		if list.Validate() != nil || len(decoded) != 1 || !bytes.Equal(decoded[0].Key, key) || decoded[0].Operand() != operand {
			t.Fatalf("decoded %v from %x", decoded, list)
		}
		if truncated := list[:rapid.IntRange(1, len(list)-1).Draw(t, "length")]; truncated.Validate() == nil {
			t.Fatalf("%x is accepted", truncated)
		}
	})
}

func TestMergedRangesContainTheSameKeys(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte("abc")), 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		ranges := rapid.SliceOf(rapid.Custom(func(t *rapid.T) kv.Range {
			return kv.Range{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}
		})).Draw(t, "ranges")
		key := keys.Draw(t, "key")
		expected := slices.ContainsFunc(ranges, func(r kv.Range) bool { return r.Contains(key) })
		if set := kv.MergeRanges(ranges); set.Contains(key) != expected {
			t.Fatalf("the set %q contains key %q: %v, expected %v", set, key, !expected, expected)
		}
	})
}

func TestTombstoneIsOnTheShardOfItsKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOfN(rapid.SampledFrom([]byte("{}ab")), 1, 6).Draw(t, "key")
		list := kv.Mutations(nil).Append(kv.Mutation{Kind: kv.Put, Key: []byte("put")}).Append(kv.Mutation{Kind: kv.Delete, Key: key}).
			Append(kv.Mutation{Kind: kv.Delete, Key: []byte(kv.SystemKeyPrefix + "system")})
		added := slices.Collect(list.WithTombstones().All())[3:]
		if len(added) != 1 || added[0].Kind != kv.Put || !kv.TombstoneRange().Contains(added[0].Key) {
			t.Fatalf("the added mutations are %v, expected one Put of a tombstone", added)
		}
		shardCount := rapid.IntRange(1, kv.MaxShardCount).Draw(t, "shardCount")
		if shard, expected := kv.ShardOfKey(added[0].Key, shardCount), kv.ShardOfKey(key, shardCount); shard != expected {
			t.Fatalf("the tombstone of %q is on shard %d, expected %d", key, shard, expected)
		}
	})
}

func TestDeletionMayHaveOneSmallJobRow(t *testing.T) {
	deletion := kv.Mutation{Kind: kv.Delete, Key: []byte("row")}
	cursor := kv.Mutation{Kind: kv.Put, Key: []byte(kv.JobKeyPrefix + "delete/0"), Payload: make([]byte, kv.MaxKeyBytes+1)}
	for name, test := range map[string]struct {
		first, second kv.Mutation
		expected      bool
	}{
		"deletes":       {deletion, deletion, true},
		"cursor":        {deletion, cursor, true},
		"two cursors":   {cursor, cursor, false},
		"large job row": {deletion, kv.Mutation{Kind: kv.Put, Key: cursor.Key, Payload: make([]byte, kv.MaxValueBytes)}, false},
		"user row":      {deletion, kv.Mutation{Kind: kv.Put, Key: []byte("other")}, false},
	} {
		if actual := kv.Mutations(nil).Append(test.first).Append(test.second).IsDeletion(); actual != test.expected {
			t.Errorf("%s: IsDeletion is %t, expected %t", name, actual, test.expected)
		}
	}
}
