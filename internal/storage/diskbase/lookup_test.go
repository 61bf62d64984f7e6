package diskbase

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
	"github.com/jinhai-freight/plimsoll/internal/testing/testseed"
)

// openDirectBase returns a base with one row, whose reads bypass the page cache.
func openDirectBase(t *testing.T) (*Engine, storage.Base) {
	engine, err := Open(t.TempDir(), Options{PageCacheBytes: 1, CacheBytes: 1, OnFailure: func(err error) { t.Errorf("engine failure: %v", err) }})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	b, err := engine.OpenBase(0)
	require.NoError(t, err)
	require.NoError(t, commitChanges(b, 1, []storage.Change{newRowPut(0, nil)}))
	if !engine.GetStats().BypassesPageCache {
		t.Skip("asynchronous I/O is unavailable")
	}
	return engine, b
}

// runLookup returns the last status of a lookup of keys, and the number of its steps.
func runLookup(engine *Engine, v storage.View, keys [][]byte, visit func(int, kv.Row)) (status storage.LookupStatus, stepCount int) {
	running, _ := v.(storage.AsyncView).NewLookup(keys)
	isReady := make(chan struct{}, 1)
	for stepCount = 1; ; stepCount++ {
		if status = running.RunStep(func() { isReady <- struct{}{} }, visit); status != storage.LookupPending {
			return status, stepCount
		}
		engine.PollReads()
		<-isReady
	}
}

func TestLookupAgreesWithGet(t *testing.T) {
	engine, b := openDirectBase(t)
	g, maxStepCount := historyGenerator{Rand: rand.New(rand.NewPCG(1, 0)), keyCount: 2000}, 0
	for timestamp := kv.Timestamp(2); timestamp < 40; timestamp++ {
		require.NoError(t, commitChanges(b, timestamp, g.drawChanges()))
		v := openView(t, b)
		for range 10 {
			var actual, expected []string
			appendTo := func(lines *[]string) func(int, kv.Row) {
				return func(keyIndex int, row kv.Row) { *lines = append(*lines, fmt.Sprint(keyIndex, row)) }
			}
			keys := g.drawKeys(10)
			status, stepCount := runLookup(engine, v, keys, appendTo(&actual))
			require.NoError(t, v.Get(keys, appendTo(&expected)))
			if status == storage.LookupWouldBlock {
				expected, stepCount = nil, 0
			}
			if maxStepCount = max(maxStepCount, stepCount); !slices.Equal(actual, expected) {
				t.Fatalf("the lookup of %q ended with status %d and visited %v, expected %v", keys, status, actual, expected)
			}
		}
		v.Close()
	}
	if maxStepCount < 3 {
		t.Errorf("the longest finished lookup took %d steps, expected one with two rounds of reads", maxStepCount)
	}
}

// An event loop may stop between two steps.
func TestPendingLookupDoesNotBlockClose(t *testing.T) {
	random := testseed.NewRandom(t)
	_, b := openDirectBase(t)
	var running storage.Lookup
	visit := func(int, kv.Row) {}
	waitUntil(t, "a lookup is pending", func() bool {
		indexes := slices.Sorted(slices.Values(random.Perm(1000)))
		putRows(t, b, indexes)
		v := openView(t, b)
		require.NoError(t, v.Get([][]byte{newRowPut(0, nil).Key}, visit))
		running, _ = v.(storage.AsyncView).NewLookup([][]byte{newRowPut(999, nil).Key})
		return running.RunStep(func() {}, visit) == storage.LookupPending
	})
	require.NoError(t, b.Close())
	if status := running.RunStep(func() {}, visit); status != storage.LookupWouldBlock {
		t.Errorf("the status after Close is %d, expected LookupWouldBlock", status)
	}
}

// The runs are large enough for a merge to read ahead.
func TestMergeWithDirectReadsKeepsAllRows(t *testing.T) {
	random := testseed.NewRandom(t)
	engine, b := openDirectBase(t)
	reference, err := membase.NewEngine().OpenBase(0)
	require.NoError(t, err)
	for range 33 {
		indexes := slices.Compact(slices.Sorted(slices.Values(append(random.Perm(30_000)[:6000], 0))))
		putRows(t, b, indexes)
		putRows(t, reference, indexes)
	}
	waitUntilCompacted(t, engine)
	describe := func(b storage.Base) []string { return describeReads(t, openView(t, b), kv.Range{}, 30_000, nil) }
	if compactedBytes := engine.GetStats().CompactedBytes; compactedBytes == 0 || !slices.Equal(describe(b), describe(reference)) {
		t.Errorf("after merges of %d bytes, the rows differ from those in memory", compactedBytes)
	}
}

// A merge with the bottom would cost more than these scans.
func TestShortScansMergeUpperRuns(t *testing.T) {
	const rowCount, upperRunCount = 100_000, 10
	engine, b := openTestBase(t, Options{FS: vfs.NewMem()})
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range append([]int{rowCount}, slices.Repeat([]int{rowCount / 500}, upperRunCount)...) {
		putRows(t, b, slices.Sorted(slices.Values(random.Perm(rowCount)[:count])))
	}
	v := openView(t, b)
	expected := describeReads(t, v, kv.Range{}, rowCount, nil)
	measureReadsPerScan := func(scanCount, rowLimit int) int {
		initialReadCount := engine.GetStats().CacheHits + engine.GetStats().CacheMisses
		for range scanCount {
			visitedCount := 0
			require.NoError(t, v.Scan(kv.Range{Start: newRowPut(random.IntN(rowCount/2), nil).Key}, func(kv.Row) bool {
				visitedCount++
				return visitedCount < rowLimit
			}))
		}
		waitUntilCompacted(t, engine)
		return int(engine.GetStats().CacheHits+engine.GetStats().CacheMisses-initialReadCount) / scanCount
	}
	if measureReadsPerScan(1000, 1000); engine.GetStats().CompactedBytes > 0 {
		t.Error("long scans have caused a merge")
	}
	measureReadsPerScan(1000, 4)
	if actual, runCount := measureReadsPerScan(100, 4), engine.GetStats().MaxReadAmplification; actual != 2 || runCount != 2 {
		t.Errorf("a scan of the open view reads %d blocks of %d runs, expected 2 of 2", actual, runCount)
	}
	if !slices.Equal(describeReads(t, v, kv.Range{}, rowCount, nil), expected) {
		t.Error("the merge has changed the rows of the view")
	}
}

func TestLevelsExcludeAbsentKeysAfterReopening(t *testing.T) {
	const rowCount = 1000
	engine, b := openTestBase(t, Options{FS: vfs.NewMem(), Gate: version.NewGate(version.V1)})
	indexes := slices.Sorted(slices.Values(testseed.NewRandom(t).Perm(2 * rowCount)))
	putRows(t, b, indexes[:rowCount/2])
	require.NoError(t, b.Close())
	b, err := engine.OpenBase(0)
	require.NoError(t, err)
	countPassed := func(indexes []int) int {
		v := openView(t, b)
		defer v.Close()
		return len(slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return !v.MayContain(newRowPut(index, nil).Key) }))
	}
	waitUntil(t, "most absent keys are excluded", func() bool { return countPassed(indexes[rowCount:]) < rowCount/20 })
	putRows(t, b, indexes[rowCount/2:rowCount])
	if actual := countPassed(indexes[:rowCount]); actual != rowCount {
		t.Errorf("MayContain is true for %d existing keys, expected %d", actual, rowCount)
	}
}
