package wal_test

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func TestInvalidBatchFailsTheLogWithoutReachingTheDisk(t *testing.T) {
	t.Parallel()
	for expected, update := range map[string]wal.Update{
		"precede the Reset":       {Group: 1, HardState: &wal.HardState{Term: 1}},
		"first index 5 must be":   {Group: testGroup, Entries: []wal.Entry{{Index: 5}}},
		"the released index 2":    {Group: testGroup, Entries: []wal.Entry{{Index: 2}}},
		"has index 6, expected 5": {Group: testGroup, Entries: []wal.Entry{{Index: 4}, {Index: 6}}},
	} {
		fs, failed := vfs.NewMem(), make(chan struct{})
		log := openLog(t, fs, "wal", wal.Options{OnFailure: func(error) { close(failed) }})
		appendRange(t, log, 1, 3, 10)
		log.Release(testGroup, 2)
		log.Append(wal.Batch{Updates: []wal.Update{update}}, func() { t.Error("an invalid batch became durable") })
		waitForClose(t, failed)
		if err := log.Close(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Close returned %v, expected it to contain %q", err, expected)
		}
		checkRange(t, openLog(t, fs, "wal", wal.Options{}), 1, 3, 10)
	}
}

func TestSecondOpenIsRefused(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	openLog(t, fs, "wal", wal.Options{})
	if _, err := wal.Open(fs, "wal", wal.Options{}); err == nil {
		t.Fatal("a second Open of the same directory succeeded")
	}
}

func TestCloseSyncsQueuedBatchesOfAnySize(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	log := openLog(t, vfs.Default, directory, wal.Options{})
	update := wal.Update{Group: testGroup, Reset: &wal.Reset{}}
	for i, size := range []int{30, 17 << 20, 0, 100_000, 100_000, 30} {
		update.Entries = append(update.Entries, makeEntry(uint64(i+1), size, 1))
	}
	log.Append(wal.Batch{Updates: []wal.Update{update}}, nil)
	log.Append(makeBatch(testGroup, 7, 10), nil)
	require.NoError(t, log.Close())
	if _, err := log.ReadEntries(testGroup, 1, 1, 0); !errors.Is(err, wal.ErrClosed) {
		t.Errorf("read after Close returned %v, expected ErrClosed", err)
	}

	log = openLog(t, vfs.Default, directory, wal.Options{})
	checkRange(t, log, 7, 7, 10)
	for i := range update.Entries {
		entries, err := log.ReadEntries(testGroup, uint64(i+1), 6, math.MaxInt)
		if err != nil || !reflect.DeepEqual(entries, update.Entries[i:]) {
			t.Errorf("read from index %d returned other entries than were written, error %v", i+1, err)
		}
	}
}

// TestReadsRaceWithRecycling uses real files, so buffered reads meet direct writes.
func TestReadsRaceWithRecycling(t *testing.T) {
	t.Parallel()
	const entryCount, entrySize = 400, 3000
	log := openLog(t, vfs.Default, t.TempDir(), wal.Options{SegmentBytes: 64 << 10, RetentionBytes: 1, ReserveBytes: blockSize})
	var writers sync.WaitGroup
	for group := range kv.ShardID(4) {
		writers.Go(func() {
			for index := uint64(1); index <= entryCount; index++ {
				done := make(chan struct{})
				log.Append(makeBatch(group, index, entrySize), func() { close(done) })
				<-done
				log.Release(group, index-1)
				if err := verifyRetainedEntries(log, group, entrySize); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	waitUntil(t, "segments are deleted", func() bool {
		state, _ := log.GetGroup(0)
		return state.FirstIndex > 1
	})
}

func verifyRetainedEntries(log wal.Log, group kv.ShardID, entrySize int) error {
	state, _ := log.GetGroup(group)
	entries, err := log.ReadEntries(group, state.FirstIndex, state.LastIndex, 8*entrySize)
	if errors.Is(err, wal.ErrCompacted) {
		return nil
	}
	for i, entry := range entries {
		if index := state.FirstIndex + uint64(i); !reflect.DeepEqual(entry, makeEntry(index, entrySize, 0)) {
			return fmt.Errorf("entry %d of group %d differs from what was written", index, group)
		}
	}
	return err
}

// BenchmarkAppend keeps a fixed number of batches outstanding over 64 groups.
func BenchmarkAppend(b *testing.B) {
	for _, load := range []struct{ entrySize, outstandingCount int }{{30, 1}, {3000, 1}, {30, 64}, {3000, 16}, {3000, 256}, {17 << 20, 2}} {
		b.Run(fmt.Sprintf("size=%d/outstanding=%d", load.entrySize, load.outstandingCount), func(b *testing.B) {
			benchmarkAppend(b, load.entrySize, load.outstandingCount)
		})
	}
}

func benchmarkAppend(b *testing.B, entrySize, outstandingCount int) {
	const groupCount = 64
	log := openLog(b, vfs.Default, b.TempDir(), wal.Options{RetentionBytes: 128 << 20})
	data := makeEntry(0, entrySize, 0).Data
	outstanding := make(chan struct{}, outstandingCount)
	var latencies []time.Duration
	b.SetBytes(int64(entrySize))
	for i := 0; b.Loop(); i++ {
		group, index := kv.ShardID(i%groupCount), uint64(i/groupCount+1)
		batch := makeBatch(group, index, 0)
		batch.Updates[0].Entries[0].Data = data
		outstanding <- struct{}{}
		start := time.Now()
		log.Append(batch, func() {
			latencies = append(latencies, time.Since(start))
			<-outstanding
		})
		log.Release(group, index)
	}
	appendAndWait(b, log, wal.Batch{})
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
	b.ReportMetric(float64(log.GetStats().BytesWritten)/float64(b.N*entrySize), "written/data")
}
