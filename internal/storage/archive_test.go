package storage_test

import (
	"fmt"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// archiveCommits applies a commit at each timestamp up to at, and checkpoints there. Three commits fill a segment.
func archiveCommits(t *testing.T, store *storage.Store, after, at kv.Timestamp) {
	t.Helper()
	for timestamp := store.CheckpointTimestamp() + 1; timestamp <= at; timestamp++ {
		store.Apply(newCommit(timestamp, newPut("key", strings.Repeat("v", 100))))
	}
	checkpoint := store.BeginCheckpoint(at, nil)
	store.ArchiveCommits(checkpoint, storage.ArchiveOptions{After: after, MinSegmentBytes: 400, Encode: encodeEachCommit})
	require.NoError(t, checkpoint.Run())
	store.FinishCheckpoint(checkpoint)
}

func encodeEachCommit(commits iter.Seq[kv.Commit]) iter.Seq2[kv.Timestamp, []byte] {
	return func(yield func(kv.Timestamp, []byte) bool) {
		for commit := range commits {
			if !yield(commit.Timestamp, kv.AppendCommit(nil, commit)) {
				return
			}
		}
	}
}

// describeArchive returns the end of the last gap in store's archive and the timestamps of its commits.
func describeArchive(t *testing.T, store *storage.Store) string {
	t.Helper()
	reader := store.NewArchiveReader(0)
	_, start, err := reader.FindGap()
	require.NoError(t, err)
	var timestamps []uint64
	for {
		record, ok, err := reader.ReadRecord()
		require.NoError(t, err)
		if !ok {
			return fmt.Sprint(uint64(start), timestamps)
		}
		commit, _, _ := kv.CutCommit(record)
		timestamps = append(timestamps, uint64(commit.Timestamp))
	}
}

// openArchivingStore returns a store with the segments (1, 4] and (4, 8], and the commit at 9 in the tail.
func openArchivingStore(t *testing.T, engine storage.Engine) (*storage.Store, storage.Base) {
	store, base := openStoreWithBase(t, engine)
	for _, at := range []kv.Timestamp{2, 4, 8, 9} {
		archiveCommits(t, store, 1, at)
	}
	return store, base
}

func openStoreWithBase(t *testing.T, engine storage.Engine) (*storage.Store, storage.Base) {
	base, err := engine.OpenBase(0)
	require.NoError(t, err)
	store, _, err := storage.Open(base, storage.Options{})
	require.NoError(t, err)
	return store, base
}

func listSegments(t *testing.T, base storage.Base) []string {
	names, err := base.ListSegments()
	require.NoError(t, err)
	return names
}

const wholeArchive = "1 [2 3 4 5 6 7 8 9]"

func TestArchiveSurvivesRestartAndShrinks(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		engine := newEngine(t, false)
		store, base := openArchivingStore(t, engine)
		// A crash has left the segment of a checkpoint that did not commit.
		require.NoError(t, base.WriteSegment("unlisted", []byte{1}))
		require.NoError(t, store.Close())
		store, base = openStoreWithBase(t, engine)
		// After a restart, the standby's cut is unknown.
		archiveCommits(t, store, 0, 9)
		require.Equal(t, wholeArchive, describeArchive(t, store))
		require.Len(t, listSegments(t, base), 2)

		require.False(t, store.CanShrinkArchive(3))
		require.True(t, store.CanShrinkArchive(5))
		expectedBytes := store.MeasureArchiveBytes(5)
		require.Less(t, expectedBytes, store.MeasureArchiveBytes(3))
		archiveCommits(t, store, 5, 9)
		require.Equal(t, "5 [5 6 7 8 9]", describeArchive(t, store))
		require.Equal(t, expectedBytes, store.MeasureArchiveBytes(0))
		require.Len(t, listSegments(t, base), 1)

		// A checkpoint that archives nothing would leave a gap, so it ends the archive.
		runCheckpoint(t, store, 10)
		require.Empty(t, listSegments(t, base))
		require.Empty(t, readMeta(t, store))
		archiveCommits(t, store, 5, 11)
		require.Equal(t, "10 [11]", describeArchive(t, store))
	})
}

func TestDeletedSegmentLosesOnlyItsOwnCommits(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		store, base := openArchivingStore(t, newEngine(t, false))
		for _, name := range listSegments(t, base) {
			if strings.HasPrefix(name, "8-") {
				require.NoError(t, base.DeleteSegment(name))
			}
		}
		target, _ := openStoreWithBase(t, newEngine(t, false))
		importer := target.NewImport(0)
		stageDiff(t, store.Freeze(), importer)
		installDiff(t, target, importer)
		for _, replica := range []*storage.Store{store, target} {
			require.Equal(t, "8 [2 3 4 9]", describeArchive(t, replica))
			// The archive starts at 1, so a reader from 0 also lacks the commits before it.
			for readerStart, expected := range []kv.Timestamp{0, 4} {
				after, upTo, err := replica.NewArchiveReader(kv.Timestamp(readerStart)).FindGap()
				require.NoError(t, err)
				require.Equal(t, []kv.Timestamp{expected, 8}, []kv.Timestamp{after, upTo})
			}
		}
	})
}

func TestDiffCopiesArchive(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		for _, test := range []struct {
			targetTimestamp, sourceCut kv.Timestamp
			expected                   string
			expectedSegmentCount       int
		}{
			{0, 0, wholeArchive, 2},
			{5, 0, wholeArchive, 2},
			// The source deletes its first segment during the transfer.
			{0, 5, "4 [5 6 7 8 9]", 1},
		} {
			source, _ := openArchivingStore(t, newEngine(t, false))
			target, base := openStoreWithBase(t, newEngine(t, false))
			archiveCommits(t, target, 1, test.targetTimestamp)
			snapshot := source.Freeze()
			archiveCommits(t, source, test.sourceCut, 14)
			importer := target.NewImport(test.targetTimestamp)
			importer.MinImageBytes = 1
			stageDiff(t, snapshot, importer)
			installDiff(t, target, importer)
			require.Equal(t, test.expected, describeArchive(t, target))
			require.Len(t, listSegments(t, base), test.expectedSegmentCount)
		}
	})
}

func TestRefillDeletesArchive(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		source, _ := openArchivingStore(t, newEngine(t, false))
		target, base := openArchivingStore(t, newEngine(t, false))
		snapshot, _ := source.NewSnapshot(9)
		importer := target.NewImport(1)
		stageDiff(t, snapshot, importer)
		installDiff(t, target, importer)
		require.False(t, target.HasArchive())
		require.Empty(t, listSegments(t, base))
	})
}
