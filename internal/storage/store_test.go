package storage_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
)

// The keys are prefixes of each other, and end in zero bytes, at every sort digit.
func TestScanOrdersSimilarKeys(t *testing.T) {
	part := rapid.SampledFrom([]string{"\x00", "\x00\x00\x00\x00\x00", "a", "aaaa", "shared/prefix/", "\xff"})
	rapid.Check(t, func(t *rapid.T) {
		store, _ := openStore(t, membase.NewEngine(), 0)
		var commits history
		for index, parts := range rapid.SliceOfN(rapid.SliceOfN(part, 0, 5), 100, 400).Draw(t, "keys") {
			at := kv.Timestamp(index + 1)
			commits = append(commits, newCommit(at, newPut(strings.Join(parts, ""), fmt.Sprint(index))))
			if store.Apply(commits[index]); index%90 == 89 {
				requireEqual(t, "rows", scanAll(t, store, at), commits.scan(kv.Range{}, at))
			}
		}
	})
}

func TestRowCacheKeepsHotRowsWithinBudget(t *testing.T) {
	const rowCount, cacheBytes = 2000, 64 << 10
	store, _ := openStore(t, membase.NewEngine(), cacheBytes)
	fillReplicas(t, rowCount, store)
	isCached := func(index int) bool {
		_, _, result := store.Get(fmt.Appendf(nil, "row/%07d", index), kv.MaxTimestamp, nil)
		return result == storage.Found
	}
	for index := range rowCount {
		runLoad(t, store, fmt.Appendf(nil, "row/%07d", index))
		requireEqual(t, "the hot row is cached", isCached(0), true)
	}
	store.Apply(newCommit(2, newPut("row/0000000", "rewritten")))
	runCheckpoint(t, store, 2)
	value, _, _ := store.Get([]byte("row/0000000"), 2, nil)
	requireEqual(t, "cached value after a checkpoint", string(value), "rewritten")
	cachedCount := 0
	for index := range rowCount {
		if isCached(index) {
			cachedCount++
		}
	}
	if limit := cacheBytes / 256; cachedCount > limit {
		t.Errorf("%d rows are cached, expected at most %d", cachedCount, limit)
	}
}

func TestPartialSumsMayOverflow(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		store, _ := openStore(t, newEngine(t, false), 0)
		store.Apply(newCommit(1, newAdd("counter", math.MinInt64)))
		runCheckpoint(t, store, 1)
		store.Apply(newCommit(2, newAdd("counter", math.MaxInt64)))
		store.Apply(newCommit(3, newAdd("counter", math.MaxInt64)))
		runCheckpoint(t, store, 3)
		integer, _ := store.GetInteger([]byte("counter"), kv.MaxTimestamp, runLoad(t, store, []byte("counter")))
		requireEqual(t, "counter", integer, math.MaxInt64-1)
	})
}

func TestLargestKeyAndValue(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		source, _ := openStore(t, newEngine(t, false), 1<<20)
		target, _ := openStore(t, newEngine(t, false), 0)
		fillReplicas(t, 10, source, target)
		key, value := strings.Repeat("k", kv.MaxKeyBytes), strings.Repeat("v", kv.MaxValueBytes)
		source.Apply(newCommit(2, newPut(key, value), newPut(key[1:]+"z", value)))
		runCheckpoint(t, source, 2)
		importer := target.NewImport(1)
		stageDiff(t, source.Freeze(), importer)
		installDiff(t, target, importer)
		requireEqual(t, "UsesDigests", importer.GetProgress().UsesDigests, false)
		actual, _, _ := target.Get([]byte(key), 2, runLoad(t, target, []byte(key)))
		requireEqual(t, "the value is intact", string(actual) == value, true)
	})
}

func TestFiltersAnswerAbsentKeysWithoutLoads(t *testing.T) {
	const roundCount, insertCount = 30, 500
	engine, err := diskbase.Open("/data", diskbase.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	store, _ := openStore(t, engine, 1<<20)
	loadCount := 0
	for round := range roundCount {
		at := kv.Timestamp(round + 1)
		for index := range insertCount {
			key := fmt.Sprintf("new/%d/%d", round, index)
			_, _, result := store.Get([]byte(key), at, nil)
			if result == storage.NeedsLoad {
				loadCount++
				_, _, result = store.Get([]byte(key), at, runLoad(t, store, []byte(key)))
			}
			requireEqual(t, "result before the insert", result, storage.Absent)
			store.Apply(newCommit(at, newPut(key, "value")))
		}
		runCheckpoint(t, store, at)
		for _, row := range scanAll(t, store, at) {
			if _, _, result := store.Get(row.Key, at, nil); result == storage.Absent {
				t.Fatalf("key %s is reported absent", row.Key)
			}
		}
	}
	if limit := roundCount * insertCount / 50; loadCount > limit {
		t.Errorf("%d reads needed a load, expected at most %d", loadCount, limit)
	}
}

func TestLoadReadsAheadOnlyIntoSpareCache(t *testing.T) {
	for cacheBytes, expected := range map[int]storage.Result{1 << 20: storage.Found, 32 << 10: storage.NeedsLoad} {
		store, _ := openStore(t, membase.NewEngine(), cacheBytes)
		fillReplicas(t, 100, store)
		runLoad(t, store, []byte("row/0000010"))
		_, _, result := store.Get([]byte("row/0000020"), 1, nil)
		requireEqual(t, "result for a following row", result, expected)
	}
}

func TestReplaySkipsCheckpointedCommit(t *testing.T) {
	store, _ := openStore(t, membase.NewEngine(), 0)
	commit := newCommit(1, newAdd("counter", 1))
	store.Apply(commit)
	runCheckpoint(t, store, 1)
	store.Apply(commit)
	requireEqual(t, "rows", scanAll(t, store, 2), history{commit}.scan(kv.Range{}, 2))
}
