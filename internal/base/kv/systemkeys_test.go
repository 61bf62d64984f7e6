package kv_test

import (
	"encoding/binary"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// The placements are part of the disk format.
func TestSystemKeysHaveTheirShardsAndTraits(t *testing.T) {
	const shardCount, shardOfA = kv.MaxShardCount, 0x25b
	number := func(prefix string, value uint64) string {
		return string(binary.BigEndian.AppendUint64([]byte(prefix), value))
	}
	for _, test := range []struct {
		key    string
		shard  kv.ShardID
		traits kv.KeyTraits
	}{
		{"row/{a}", shardOfA, kv.ClientWritable | kv.InSystemFeed | kv.InBackupLog | kv.InLostRows},
		{kv.ReconciliationKeyPrefix + "{a}", shardOfA, kv.InSystemFeed | kv.InBackupLog | kv.InLostRows},
		{kv.JobKeyPrefix + "{a}", shardOfA, kv.ClientWritable | kv.InSystemFeed | kv.RecordsProgress},
		{string(kv.AppendTombstoneKey(nil, []byte("a"))), shardOfA, kv.InSystemFeed},
		{number(number("\xff\xffdeleted/ranges/", 7), 9), 7, kv.InSystemFeed},
		{number("\xff\xffdeleted/ranges/\x05", 9), 0x305, kv.InSystemFeed},
		{number(kv.CatalogKeyPrefix, 7), 7, kv.InSystemFeed | kv.InBackupLog},
		{string(kv.NewCursorKey(7, []byte("{a}"))), 7, kv.RecordsProgress},
		{kv.ClockKeyPrefix + "{a}", kv.ShardOfKey([]byte("{}"), shardCount), 0},
		{kv.SystemKeyPrefix + "unlisted/{a}", shardOfA, 0},
	} {
		if shard := kv.ShardOfKey([]byte(test.key), shardCount); shard != test.shard {
			t.Errorf("key %q is on shard %d, expected %d", test.key, shard, test.shard)
		}
		for trait := kv.ClientWritable; trait <= kv.RecordsProgress; trait <<= 1 {
			if expected := test.traits&trait != 0; kv.HasTrait([]byte(test.key), trait) != expected {
				t.Errorf("HasTrait(%q, %#x) is not %v", test.key, trait, expected)
			}
		}
	}
}
