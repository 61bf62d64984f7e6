package diskbase

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// deletionFixture is a base whose rows are numbered from zero.
type deletionFixture struct {
	*testing.T
	engine    *Engine
	base      storage.Base
	timestamp kv.Timestamp
	random    *rand.ChaCha8
	// values has the rows that exist.
	values map[int][]byte
}

func newDeletionFixture(t *testing.T, options Options) *deletionFixture {
	if options.MinCompactionRate = 1 << 40; options.FS == nil {
		options.FS = vfs.NewMem()
	}
	f := &deletionFixture{T: t, random: rand.NewChaCha8([32]byte{}), values: map[int][]byte{}}
	f.engine, f.base = openTestBase(t, options)
	return f
}

func (f *deletionFixture) commit(changes []storage.Change) {
	f.timestamp++
	require.NoError(f, commitChanges(f.base, f.timestamp, changes))
	waitUntilCompacted(f.T, f.engine)
}

// putRows writes incompressible values to the rows below rowCount for which getValueBytes is positive.
func (f *deletionFixture) putRows(rowCount int, getValueBytes func(index int) int) {
	var changes []storage.Change
	for index := range rowCount {
		if valueBytes := getValueBytes(index); valueBytes > 0 {
			f.values[index] = make([]byte, valueBytes)
			_, _ = f.random.Read(f.values[index]) // Never fails.
			changes = append(changes, newRowPut(index, f.values[index]))
		}
	}
	f.commit(changes)
}

func (f *deletionFixture) deleteRows(rowCount int, isDeleted func(index int) bool) {
	var changes []storage.Change
	for index := range rowCount {
		if isDeleted(index) {
			delete(f.values, index)
			changes = append(changes, storage.Change{Kind: kv.Delete, Key: newRowPut(index, nil).Key})
		}
	}
	f.commit(changes)
}

func (f *deletionFixture) getTableBytes() int64 { return int64(f.engine.GetStats().TableBytes) }

// scanRows checks all rows, and returns the number of deletions that the scan has passed.
func (f *deletionFixture) scanRows(direction kv.Direction) (deletionCount int) {
	opened, rowCount := openView(f.T, f.base).(*view), 0
	defer func() { require.NoError(f, opened.release()) }()
	require.NoError(f, opened.ScanCountingDeletions(kv.Range{}, direction, &deletionCount, func(row kv.Row) bool {
		var index int
		_, err := fmt.Sscanf(string(row.Key), "row/%d", &index)
		rowCount++
		return err == nil && bytes.Equal(f.values[index], row.Value)
	}))
	require.Equal(f, len(f.values), rowCount)
	waitUntilCompacted(f.T, f.engine)
	return deletionCount
}

func TestIdleBaseFreesDeletedRows(t *testing.T) {
	const rowCount = 40_000
	for name, test := range map[string]struct {
		largeRowInterval int
		isDeleted        func(index int) bool
		// The tables must shrink to maxPercent.
		maxPercent int64
	}{
		"an eighth, in one range":        {isDeleted: func(index int) bool { return index/(rowCount/8) == 3 }, maxPercent: 89},
		"an eighth, scattered":           {isDeleted: func(index int) bool { return index%8 == 3 }, maxPercent: 89},
		"all":                            {isDeleted: func(int) bool { return true }},
		"large rows among small ones":    {largeRowInterval: 1000, isDeleted: func(index int) bool { return index%1000 == 0 }, maxPercent: 52},
		"large rows and many small ones": {largeRowInterval: 4000, isDeleted: func(index int) bool { return index%50 == 0 }, maxPercent: 82},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDeletionFixture(t, Options{DeletionSettleTime: 50 * time.Millisecond})
			f.putRows(rowCount, func(index int) int {
				if test.largeRowInterval > 0 && index%test.largeRowInterval == 0 {
					return 110_000
				}
				return 100
			})
			maxBytes := f.getTableBytes() * test.maxPercent / 100
			f.deleteRows(rowCount, test.isDeleted)
			waitUntil(t, "the tables shrink", func() bool { return f.getTableBytes() <= maxBytes })
			require.Zero(t, f.scanRows(kv.Ascending))
		})
	}
}

func TestFewDeletionsCauseNoMerge(t *testing.T) {
	f := newDeletionFixture(t, Options{})
	f.putRows(40_000, func(int) int { return 100 })
	f.deleteRows(40_000, func(index int) bool { return index%50 == 0 })
	f.base.(*base).compactor.surveys = surveySchedule{settleTime: time.Now(), deletionCount: 800, timer: f.base.(*base).compactor.surveys.timer}
	f.commit(nil)
	require.Zero(t, f.base.(*base).compactor.surveys.settleTime, "the thorough survey has not run")
	require.Zero(t, f.engine.GetStats().CompactedBytes)
}

func TestRestartKeepsTheDebtOfADroppedRange(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	f := newDeletionFixture(t, options)
	f.putRows(40_000, func(int) int { return 100 })
	fullBytes := f.getTableBytes()
	f.deleteRows(40_000, func(index int) bool { return index < 10_000 })
	require.Equal(t, fullBytes, f.getTableBytes())
	require.NoError(t, f.base.Close())
	options.DeletionSettleTime = time.Millisecond
	f.engine, f.base = openTestBase(t, options)
	waitUntil(t, "the table is rewritten", func() bool { return f.getTableBytes() < fullBytes*77/100 })
}

// Time-ordered rows expire in this way.
func TestSteadyDeletionOfOldestRowsWritesLittle(t *testing.T) {
	const rowCount, rowsPerBatch = 100_000, 2000
	f := newDeletionFixture(t, Options{})
	f.putRows(rowCount, func(int) int { return 100 })
	fullBytes := f.getTableBytes()
	for end := rowsPerBatch; end <= rowCount; end += rowsPerBatch {
		f.deleteRows(end, func(index int) bool { return index >= end-rowsPerBatch })
		if end%(10*rowsPerBatch) == 0 {
			require.Zero(t, f.scanRows(kv.Descending))
		}
		require.LessOrEqual(t, f.base.(*base).tree.GetStats().PartitionCount, 2)
	}
	require.Zero(t, f.getTableBytes())
	require.Less(t, int64(f.engine.GetStats().CompactedBytes), fullBytes/2)
}

func TestScansPayForTheMergeOfScatteredDeletions(t *testing.T) {
	for _, direction := range []kv.Direction{kv.Ascending, kv.Descending} {
		f := newDeletionFixture(t, Options{})
		f.putRows(20_000, func(int) int { return 1 })
		f.deleteRows(20_000, func(index int) bool { return index%100 != 0 })
		require.Equal(t, 19_800, f.scanRows(direction))
		for range 4 {
			f.scanRows(direction)
		}
		require.Zero(t, f.scanRows(direction))
	}
}

func TestLowSpaceDeletionTakesNoSpace(t *testing.T) {
	const rowCount, rowsPerBatch = 100_000, 5000
	fs := &freeSpaceFS{FS: vfs.NewMem()}
	fs.freeBytes.Store(1 << 10)
	f := newDeletionFixture(t, Options{FS: fs, IsSpaceLow: func() bool { return true }})
	f.putRows(rowCount, func(int) int { return 1 })
	fullBytes := f.getTableBytes()
	for end := rowsPerBatch; end <= rowCount; end += rowsPerBatch {
		f.deleteRows(end, func(index int) bool { return index >= end-rowsPerBatch })
		require.LessOrEqual(t, f.getTableBytes()+int64(f.engine.GetStats().KeyListBytes), fullBytes)
	}
	require.Zero(t, f.getTableBytes())
	require.Zero(t, f.engine.GetStats().CompactedBytes)
}

// countStoredValues returns how many of values are in a table file. Incompressible values are stored as they are.
func (f *deletionFixture) countStoredValues(values [][]byte) (count int) {
	var stored []byte
	for _, path := range listFiles(f.T, f.engine.options.FS, testShardDirectory, ".table") {
		data, err := readFile(f.engine.options.FS, path)
		require.NoError(f, err)
		stored = append(stored, data...)
	}
	for _, value := range values {
		if bytes.Contains(stored, value[8:24]) {
			count++
		}
	}
	return count
}

func TestPurgeRemovesDeletedAndOverwrittenValues(t *testing.T) {
	const rowCount = 20_000
	f := newDeletionFixture(t, Options{SizeDivisor: 100})
	f.putRows(rowCount, func(int) int { return 100 })
	require.Greater(t, f.base.(*base).tree.GetStats().PartitionCount, 2)
	obsolete := [][]byte{f.values[1000], f.values[1001]}
	// This table spans all partitions.
	f.putRows(rowCount, func(index int) int { return 100 * max(1-index%500, 0) })
	obsolete = append(obsolete, f.values[1000], f.values[1500])
	f.deleteRows(rowCount, func(index int) bool { return index == 1001 || index == 1500 })
	held := openView(t, f.base)

	var reports []PurgeProgress
	compactedBytes := f.engine.GetStats().CompactedBytes
	require.NoError(t, f.engine.Purge(t.Context(), kv.PrefixRange([]byte("row/00001")), f.timestamp+1, func(progress PurgeProgress) error {
		if reports = append(reports, progress); progress.CheckpointingCount+progress.ReleasingCount > 0 {
			require.True(t, f.base.(*base).NeedsCheckpoint())
			require.Equal(t, len(obsolete), f.countStoredValues(obsolete))
		}
		if progress.CheckpointingCount > 0 {
			require.ErrorIs(t, f.engine.Purge(t.Context(), kv.Range{}, 0, nil), ErrPurgeRunning)
			f.putRows(1001, func(index int) int { return 100 * (index / 1000) })
		}
		if progress.ReleasingCount > 0 {
			require.NoError(t, held.(*view).release())
		}
		return nil
	}))
	require.Zero(t, f.countStoredValues(obsolete))
	require.False(t, f.base.(*base).NeedsCheckpoint())
	require.Positive(t, reports[0].RemainingBytes)
	require.Equal(t, PurgeProgress{DoneBytes: reports[len(reports)-1].DoneBytes}, reports[len(reports)-1])
	require.Less(t, int64(f.engine.GetStats().CompactedBytes-compactedBytes), f.getTableBytes()/2, "other partitions were merged")
	f.scanRows(kv.Ascending)
}

func TestPurgeWaitsForSpace(t *testing.T) {
	fs := &freeSpaceFS{FS: vfs.NewMem()}
	f := newDeletionFixture(t, Options{FS: fs})
	f.putRows(1000, func(int) int { return 100 })
	f.deleteRows(1, func(int) bool { return true })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, f.engine.Purge(ctx, kv.Range{}, 0, func(progress PurgeProgress) error {
		if progress.LackingSpaceCount > 0 {
			cancel()
		}
		return nil
	}), context.Canceled)
	require.Zero(t, f.engine.GetStats().CompactedBytes)
}
