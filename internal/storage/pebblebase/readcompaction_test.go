package pebblebase

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestFrequentScansCompactASmallBase(t *testing.T) {
	const runCount = 6
	engine, b := openTestBase(t, Options{FS: vfs.NewMem()})
	for index := range runCount {
		changes := []storage.Change{newRowPut(0, []byte{byte(index)}), newRowPut(index+1, nil)}
		requireNoError(t, commitChanges(b, kv.Timestamp(index+1), changes))
	}
	opened := openView(t, b)
	scanRepeatedly := func(scanCount int) {
		for range scanCount {
			rowCount := 0
			requireNoError(t, opened.Scan(kv.Range{}, func(kv.Row) bool { rowCount++; return true }))
			if rowCount != runCount+1 {
				t.Fatalf("the scan returned %d rows, expected %d", rowCount, runCount+1)
			}
		}
	}
	scanRepeatedly(100)
	if actual := engine.GetStats().MaxReadAmplification; actual != runCount {
		t.Fatalf("the base has %d runs after a few scans, expected %d", actual, runCount)
	}
	scanRepeatedly(1000)
	waitUntil(t, "the base has one run", func() bool { return engine.GetStats().MaxReadAmplification == 1 })
	scanRepeatedly(1)
}
