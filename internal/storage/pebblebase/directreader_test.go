package pebblebase

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// renewAfterLookup makes b take a shallow snapshot of its present tables.
func renewAfterLookup(t *testing.T, b *base) *shallowSnapshot {
	t.Helper()
	b.commitMutex.Lock()
	b.dropShallowSnapshot()
	b.commitMutex.Unlock()
	b.lookups.keyCount.Store(1 << 20)
	snapshot, err := b.renewShallowSnapshot()
	requireNoError(t, err)
	return snapshot
}

// formatVariedKey returns ascending keys of different lengths. Some are prefixes of the next.
func formatVariedKey(index int) []byte {
	return fmt.Appendf(nil, "%s/%05d%s", []string{"a", "table", "z"}[index/1000], index/4*7, strings.Repeat("/part", index%4*3))
}

// Open views keep several versions of a key in the compacted tables, across block boundaries.
func TestDirectLookupsMatchPebble(t *testing.T) {
	const keyCount = 3000
	engine, opened := openTestBase(t, Options{FS: vfs.NewMem()})
	b, random := opened.(*base), rand.New(rand.NewPCG(3, 4))
	for batchIndex := range compactionRunCount + 4 {
		var changes []storage.Change
		for index := random.IntN(10); index < keyCount; index += 1 + random.IntN(10) {
			change := storage.Change{Kind: kv.Put, Key: formatVariedKey(index), Value: fmt.Appendf(nil, "%*d", random.IntN(3000), batchIndex), Amount: 1}
			change.Kind = []kv.MutationKind{kv.Put, kv.Put, kv.Put, kv.Put, kv.Put, kv.Put, kv.Delete, kv.Add}[random.IntN(8)]
			changes = append(changes, change)
		}
		requireNoError(t, commitChanges(b, kv.Timestamp(batchIndex+1), changes))
		openView(t, b)
		waitUntilCompacted(t, engine)
	}
	snapshot, newest, answeredCount := renewAfterLookup(t, b), openView(t, b), 0
	for index := range 2 * keyCount {
		key := append(formatVariedKey(index/2), "!"[:index%2]...)
		var actual, expected string
		requireNoError(t, newest.GetRecent(key, func(row kv.Row) { expected = fmt.Sprint(row) }))
		if !b.lookUpDirectly(snapshot, appendRowKey(nil, key), func(row kv.Row) { actual = fmt.Sprint(row) }) {
			continue
		}
		if answeredCount++; actual != expected {
			t.Fatalf("the direct lookup of %s returned %.200q, expected %.200q", key, actual, expected)
		}
	}
	// Only the keys whose last change was an Add are left to Pebble.
	if answeredCount < 2*keyCount*9/10 {
		t.Errorf("%d of %d lookups were direct, expected at least 90%%", answeredCount, 2*keyCount)
	}
}

func TestTablesBeyondTheDescriptorBudgetAreReadThroughPebble(t *testing.T) {
	const directTableCount, keyCount = 4, 10
	engine, opened := openTestBase(t, Options{FS: vfs.NewMem(), MaxOpenTableCount: 4 * directTableCount})
	b, rows := opened.(*base), map[string]string{}
	for index := range keyCount {
		change := newRowPut(index, []byte("value"))
		rows[string(change.Key)] = "value"
		requireNoError(t, commitChanges(b, kv.Timestamp(index+1), []storage.Change{change}))
	}
	renewAfterLookup(t, b)
	requireLookups(t, openView(t, b), keyCount, rows)
	if engine.directDescriptors.TryAcquire(1) {
		t.Fatal("the lookups left a descriptor unused")
	}
	requireNoError(t, b.Close())
	if !engine.directDescriptors.TryAcquire(directTableCount) || !engine.directMemory.TryAcquire(engine.options.CacheBytes/2) {
		t.Error("a closed base still holds descriptors or memory")
	}
}

func TestLookupReportsDamagedBlock(t *testing.T) {
	fs := vfs.NewMem()
	engine, opened := openTestBase(t, Options{FS: fs})
	engine.options.OnFailure = nil
	value := make([]byte, 20_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // Never fails.
	change := newRowPut(0, value)
	requireNoError(t, commitChanges(opened, 1, []storage.Change{change}))
	for _, path := range listFiles(t, fs, fs.PathJoin(testShardDirectory, rowsName), ".sst") {
		if info, err := fs.Stat(path); err == nil && info.Size() > int64(len(value)) {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt(make([]byte, 8), int64(len(value)/2))
			requireNoError(t, err)
			requireNoError(t, file.Close())
		}
	}
	// Ingestion has left the intact block in the block cache.
	requireNoError(t, opened.Close())
	opened, err := engine.OpenBase(0)
	requireNoError(t, err)
	renewAfterLookup(t, opened.(*base))
	err = openView(t, opened).Get([][]byte{change.Key}, func(int, kv.Row) { t.Error("the lookup returned a damaged row") })
	if !pebble.IsCorruptionError(err) {
		t.Errorf("the lookup returned %v, expected a corruption error", err)
	}
}
