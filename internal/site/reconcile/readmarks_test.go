package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// readAsClient writes the marks of a commit that has read key, or else keys, as each shard does.
func (s *memorySite) readAsClient(key string, keys ...kv.Range) {
	s.version++
	for shard := range kv.ShardID(memoryShardCount) {
		var readKeys [][]byte
		if key != "" && kv.ShardOfKey([]byte(key), memoryShardCount) == shard {
			readKeys = append(readKeys, []byte(key))
		}
		var ranges []kv.Range
		for _, candidate := range keys {
			if owner, hasTag := kv.ShardOfRange(candidate, memoryShardCount); !hasTag || owner == shard {
				ranges = append(ranges, candidate)
			}
		}
		for mutation := range kv.Mutations(nil).WithReadMarks(readKeys, ranges, kv.KeyReadMarkLevel, shard, memoryShardCount).All() {
			require.Equal(s.t, shard, kv.ShardOfKey(mutation.Key, memoryShardCount))
			require.True(s.t, kv.TombstoneRange().Contains(mutation.Key), "the sweep misses the mark %q", mutation.Key)
			s.setRow(string(mutation.Key), "1", s.version)
		}
	}
}

func TestEntryWhoseKeyWasReadNeedsItsID(t *testing.T) {
	newPrefix := func(prefix string) []kv.Range { return []kv.Range{kv.PrefixRange([]byte(prefix))} }
	for name, test := range map[string]struct {
		readKey             string
		readRanges          []kv.Range
		markedKey, otherKey string
	}{
		"key":          {readKey: "card/{1}/a", markedKey: "card/{1}/a", otherKey: "card/{1}/b"},
		"hash tag":     {readRanges: newPrefix("card/{1}/"), markedKey: "card/{1}/a", otherKey: "card/{2}/a"},
		"long prefix":  {readRanges: newPrefix("card/000001/"), markedKey: "card/000001/{a}", otherKey: "card/000002/{a}"},
		"short prefix": {readRanges: newPrefix("card/"), markedKey: "card/1", otherKey: "order/1"},
		"two prefixes": {readRanges: []kv.Range{{Start: []byte("card/000001/"), End: []byte("card/000003/")}}, markedKey: "card/000002/a", otherKey: "order/1"},
		"open range":   {readRanges: []kv.Range{{Start: []byte("card/000001/")}}, markedKey: "z"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newMemorySite(t)
			s.setRow(test.markedKey, "1000", 50)
			marked := s.mergeScript(110, kv.Unconditional, "add "+test.markedKey+" -500")
			s.readAsClient(test.readKey, test.readRanges...)
			s.requireResults(newUnaffectedRequest(marked), "a commit since the fork has read key")
			if test.otherKey != "" {
				s.requireResults(newUnaffectedRequest(s.mergeScript(120, kv.Unconditional, "put "+test.otherKey+" 1")), "")
			}
			s.requireApply("", false, marked)
			s.requireValue(test.markedKey, "500")
		})
	}
}

func TestReadBeforeForkIsNoRepeat(t *testing.T) {
	s := newMemorySite(t)
	s.version = firstFork
	s.readAsClient("k", kv.Range{})
	s.version = 1000
	s.requireResults(newUnaffectedRequest(s.mergeScript(210, kv.Unconditional, "put k 1")), "")
}

func TestReadDuringApplyIsNoticed(t *testing.T) {
	for _, read := range []func(*memorySite){
		func(s *memorySite) { s.readAsClient("card/1") },
		func(s *memorySite) { s.readAsClient("", kv.PrefixRange([]byte("card/"))) },
	} {
		s := newMemorySite(t)
		s.setRow("card/1", "1000", 50)
		id := s.mergeScript(110, kv.Unconditional, "add card/1 -500")
		s.beforeCommit = func() { read(s) }
		require.Contains(t, s.applyUnaffected(id)[0], "a commit since the fork has read key")
		s.requireValue("card/1", "1000")
	}
}

func TestEntryNeedsItsIDIfReadsWereNotRecorded(t *testing.T) {
	s := newMemorySite(t)
	s.timelines[1].HasRangeTombstones = false
	s.setRow("k", "1", 50)
	id := s.mergeScript(110, kv.Unconditional, "add k 1")
	s.requireResults(&pb.SettleLostTransactionsRequest{Ids: []string{id}, OnlyUnaffected: true}, "precedes deployment version 5")
	s.requireApply("", false, id)
}
