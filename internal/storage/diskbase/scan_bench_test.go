package diskbase

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// BenchmarkScanDirection reads 20 or all of 50,000 rows from tables. The bounds move, so that they fall anywhere in a block.
func BenchmarkScanDirection(b *testing.B) {
	const rowCount, offsetCount = 50_000, 1000
	_, tested := openTestBase(b, Options{FS: vfs.NewMem()})
	var changes []storage.Change
	for index := range rowCount + offsetCount {
		changes = append(changes, storage.Change{Kind: kv.Put, Key: fmt.Appendf(nil, "event/{42}/%08d", index), Value: fmt.Appendf(nil, "%0100d", index)})
	}
	require.NoError(b, commitChanges(tested, 1, changes))
	opened, err := tested.NewView()
	require.NoError(b, err)
	defer opened.Close()
	for _, rowLimit := range []int{20, rowCount} {
		for _, direction := range []kv.Direction{kv.Ascending, kv.Descending} {
			b.Run(fmt.Sprintf("rows=%d/reverse=%t", rowLimit, direction), func(b *testing.B) {
				for offset := 0; b.Loop(); offset = (offset + 1) % offsetCount {
					visitedCount := 0
					err := opened.(*view).scanRows(kv.Range{Start: changes[offset].Key, End: changes[offset+rowCount].Key}, direction, nil, func(kv.Row) bool {
						visitedCount++
						return visitedCount < rowLimit
					})
					if err != nil || visitedCount != rowLimit {
						b.Fatalf("visited %d rows with error %v, expected %d", visitedCount, err, rowLimit)
					}
				}
			})
		}
	}
}

// BenchmarkScanRuns reads 12 runs. Like counters, each key is in most of them, or like other rows in one.
func BenchmarkScanRuns(b *testing.B) {
	const runCount, entriesPerRun = 12, 2000
	for name, keyCount := range map[string]int{"dense": 3000, "sparse": 1 << 20} {
		_, tested := openTestBase(b, Options{FS: vfs.NewMem()})
		random := rand.New(rand.NewPCG(1, 2))
		for range runCount {
			var changes []storage.Change
			for _, id := range slices.Sorted(slices.Values(random.Perm(keyCount)[:entriesPerRun])) {
				changes = append(changes, storage.Change{Kind: kv.Put, Key: fmt.Appendf(nil, "freight/account/{%010x}", id*64), Value: []byte("1234567")})
			}
			require.NoError(b, commitChanges(tested, 1, changes))
		}
		opened, err := tested.NewView()
		require.NoError(b, err)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, opened.Scan(kv.Range{}, func(kv.Row) bool { return true }))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*runCount*entriesPerRun), "ns/entry")
		})
		opened.Close()
	}
}
