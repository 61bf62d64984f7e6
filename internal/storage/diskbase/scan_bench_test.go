package diskbase

import (
	"fmt"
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
					err := opened.(*view).scanRows(kv.Range{Start: changes[offset].Key, End: changes[offset+rowCount].Key}, direction, func(kv.Row) bool {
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
