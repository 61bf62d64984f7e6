package pebblebase

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// loadPattern writes rangeCount key ranges side by side, each in ascending order.
type loadPattern struct {
	rangeCount, batchCount int
	// lateRowCount rows of each range arrive one batch late, as with concurrent transactions.
	lateRowCount int
}

const (
	loadRowsPerRange = 100
	loadValueBytes   = 3000
)

func (load loadPattern) listChanges(batchIndex int, random *rand.ChaCha8) (changes []storage.Change) {
	for rangeIndex := range load.rangeCount {
		start := batchIndex * loadRowsPerRange
		for index := max(start-loadRowsPerRange, 0); index < start+loadRowsPerRange; index++ {
			if isLate := index%loadRowsPerRange >= loadRowsPerRange-2*load.lateRowCount && index%2 == 0; isLate == (index < start) {
				value := make([]byte, loadValueBytes)
				_, _ = random.Read(value) // Never fails.
				changes = append(changes, storage.Change{Kind: kv.Put, Key: fmt.Appendf(nil, "table%d/%08d", rangeIndex, index), Value: value})
			}
		}
	}
	return changes
}

func TestSortedLoadNeedsFewCompactions(t *testing.T) {
	for name, test := range map[string]struct {
		loadPattern
		maxWriteAmplification float64
	}{
		"one range":          {loadPattern{rangeCount: 1, batchCount: 60}, 1.1},
		"interleaved ranges": {loadPattern{rangeCount: 3, batchCount: 60}, 1.1},
		"late rows":          {loadPattern{rangeCount: 1, batchCount: 60, lateRowCount: 2}, 3},
		"too many tables":    {loadPattern{rangeCount: 4, batchCount: maxSortedLoadTableCount/4 + 20}, 1.5},
	} {
		t.Run(name, func(t *testing.T) {
			engine, b := openTestBase(t, Options{FS: vfs.NewMem()})
			random, loadedCount := rand.NewChaCha8([32]byte{}), 0
			for batchIndex := range test.batchCount {
				changes := test.listChanges(batchIndex, random)
				loadedCount += len(changes)
				requireNoError(t, commitChanges(b, kv.Timestamp(batchIndex+1), changes))
				waitUntilCompacted(t, engine)
			}
			stats := engine.GetStats()
			amplification := float64(stats.WrittenBytes) / float64(loadedCount*loadValueBytes)
			if tableCount := b.(*base).tableCount.Load(); tableCount > maxSortedLoadTableCount+behindRunCount || stats.MaxReadAmplification >= behindRunCount {
				t.Errorf("the load left %d tables in %d sorted runs", tableCount, stats.MaxReadAmplification)
			}
			if amplification > test.maxWriteAmplification {
				t.Errorf("write amplification is %.2f, expected at most %.2f", amplification, test.maxWriteAmplification)
			}
			rowCount := 0
			requireNoError(t, openView(t, b).Scan(kv.Range{}, func(kv.Row) bool { rowCount++; return true }))
			if rowCount != loadedCount {
				t.Errorf("the base has %d rows, expected %d", rowCount, loadedCount)
			}
		})
	}
}
