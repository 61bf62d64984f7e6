package pebblebase

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// requireLookups gets the keys of the first keyCount rows, and expects the values in expected.
func requireLookups(t *testing.T, opened storage.View, keyCount int, expected map[string]string) {
	t.Helper()
	keys, actual := make([][]byte, keyCount), map[string]string{}
	for index := range keys {
		keys[index] = newRowPut(index, nil).Key
	}
	requireNoError(t, opened.Get(keys, func(keyIndex int, row kv.Row) { actual[string(keys[keyIndex])] = string(row.Value) }))
	if !maps.Equal(actual, expected) {
		t.Fatalf("the view at %d returned %v, expected %v", opened.Timestamp(), actual, expected)
	}
}

// drawChanges changes about one in 20 of the first keyCount rows, in rows as well.
func drawChanges(random *rand.Rand, keyCount int, rows map[string]string) (changes []storage.Change) {
	for index := random.IntN(20); index < keyCount; index += 1 + random.IntN(40) {
		change := newRowPut(index, fmt.Append(nil, random.IntN(1000)))
		change.Kind, change.Amount = []kv.MutationKind{kv.Put, kv.Add, kv.Delete}[random.IntN(3)], random.Int64N(1000)
		if row, exists := change.ApplyTo([]byte(rows[string(change.Key)])); exists {
			rows[string(change.Key)] = string(row.Value)
		} else {
			delete(rows, string(change.Key))
		}
		changes = append(changes, change)
	}
	return changes
}

func TestViewsOfAnyAgeReadTheirOwnRowsAcrossCompactions(t *testing.T) {
	const keyCount, batchCount = 300, 4 * compactionRunCount
	engine, b := openTestBase(t, Options{FS: vfs.NewMem()})
	random, rows := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	rowsByView, snapshots := map[storage.View]map[string]string{}, map[*shallowSnapshot]bool{}
	for batchIndex := range batchCount {
		requireNoError(t, commitChanges(b, kv.Timestamp(batchIndex+1), drawChanges(random, keyCount, rows)))
		waitUntilCompacted(t, engine)
		if snapshot := b.(*base).lookups.snapshot.Load(); snapshot != nil {
			snapshots[snapshot] = true
		}
		newest := openView(t, b)
		requireLookups(t, newest, keyCount, rows)
		if batchIndex%10 == 0 {
			rowsByView[newest] = maps.Clone(rows)
		} else {
			newest.Close()
		}
		for older, expected := range rowsByView {
			requireLookups(t, older, keyCount, expected)
		}
	}
	if len(snapshots) < 3 || len(snapshots) > batchCount/4 {
		t.Errorf("%d batches used %d shallow snapshots, expected one per compaction", batchCount, len(snapshots))
	}
}

func TestLookupSeesBatchThatBeganBeforeTheShallowSnapshot(t *testing.T) {
	_, b := openTestBase(t, Options{FS: vfs.NewMem()})
	earlier, err := b.NewBatch(true)
	requireNoError(t, err)
	change := newRowPut(0, []byte("earlier"))
	requireNoError(t, earlier.Append(change))

	requireLookups(t, openView(t, b), 1, nil)
	requireNoError(t, commitChanges(b, 1, nil))
	if b.(*base).lookups.snapshot.Load() == nil {
		t.Fatal("a batch after a lookup created no shallow snapshot")
	}
	requireNoError(t, earlier.Commit(2, nil))
	requireLookups(t, openView(t, b), 1, map[string]string{string(change.Key): "earlier"})
}

func TestShallowSnapshotReleasesCompactedTables(t *testing.T) {
	fs := vfs.NewMem()
	engine, b := openTestBase(t, Options{FS: fs})
	random, rows := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for batchIndex := range compactionRunCount + 2 {
		// The snapshot is created when L0 has several tables, and no lookup follows.
		if batchIndex == compactionRunCount/2 {
			opened := openView(t, b)
			requireLookups(t, opened, 1000, rows)
			opened.Close()
		}
		requireNoError(t, commitChanges(b, kv.Timestamp(batchIndex+1), drawChanges(random, 1000, rows)))
		waitUntilCompacted(t, engine)
	}
	waitUntil(t, "only the current tables remain", func() bool {
		return len(listFiles(t, fs, fs.PathJoin(testShardDirectory, rowsName), ".sst")) == int(b.(*base).tableCount.Load())
	})
}
