package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/recordfile"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// recordingStore lists the data files that are created, and refuses those whose name has refusedText.
type recordingStore struct {
	objectstore.Store
	refusedText string
	mutex       sync.Mutex
	names       []string
}

func (s *recordingStore) Create(ctx context.Context, name string, data []byte) error {
	if s.refusedText != "" && strings.Contains(name, s.refusedText) {
		return syscall.ENOSPC
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if strings.Contains(name, "shard-") {
		s.names = append(s.names, name)
	}
	return s.Store.Create(ctx, name, data)
}

const singleRowCount = 100

func putGeneration(t *testing.T, db *client.Client, generation string) {
	var rows client.OneShot
	for index := range singleRowCount {
		rows.Put(fmt.Appendf(nil, "row/%d", index), []byte(generation))
	}
	_, err := db.Commit(t.Context(), &rows)
	require.NoError(t, err)
}

// requireGeneration checks that store has a complete backup of those rows, and nothing else.
func requireGeneration(t *testing.T, store objectstore.Store, generation string) {
	t.Helper()
	state, err := findState(t.Context(), store, changelog.Point{}, "")
	require.NoError(t, err)
	var values []string
	require.NoError(t, state.Read(t.Context(), recordfile.KeyRange{}, func(record recordfile.Record) { values = append(values, string(record.Payload)) }))
	require.Equal(t, slices.Repeat([]string{generation}, singleRowCount), values)
	sizes, err := listSizes(t.Context(), store)
	require.NoError(t, err)
	require.Len(t, sizes, len(state.Base.Files)+1, "%v", slices.Sorted(maps.Keys(sizes)))
}

func TestSingleBackupIsSharedAndResumed(t *testing.T) {
	t.Parallel()
	db := localclustertest.OpenClient(t, localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true, ShardCount: 4}))
	create := func(store objectstore.Store, part Part) (CreateResult, error) {
		return Create(t.Context(), db, store, CreateOptions{Part: part}, new(bulk.Progress))
	}
	// startBackup stores the shards 0 and 2 of generation "old", and then overwrites the rows.
	startBackup := func(t *testing.T) *recordingStore {
		store := &recordingStore{Store: openLocation(t, t.TempDir())}
		putGeneration(t, db, "old")
		result, err := create(store, Part{1, 2})
		require.NoError(t, err)
		require.False(t, result.IsComplete)
		putGeneration(t, db, "new")
		return store
	}

	t.Run("the last part completes it", func(t *testing.T) {
		store := startBackup(t)
		result, err := create(store, Part{2, 2})
		require.NoError(t, err)
		require.EqualValues(t, singleRowCount, result.RowCount)
		requireGeneration(t, store, "old")
		_, err = create(store, Part{})
		require.ErrorContains(t, err, "is not empty")
	})
	t.Run("a resumed run keeps the stored files", func(t *testing.T) {
		store := startBackup(t)
		store.refusedText = "shard-0001"
		_, err := create(store, Part{2, 4})
		require.ErrorIs(t, err, syscall.ENOSPC)
		store.refusedText = ""
		_, err = create(store, Part{})
		require.NoError(t, err)
		require.Len(t, store.names, 4)
		requireGeneration(t, store, "old")
	})
	t.Run("an expired snapshot contributes no file", func(t *testing.T) {
		store := startBackup(t)
		_, source, err := openAttempt(t.Context(), db, store, CreateOptions{})
		require.NoError(t, errors.Join(err, source.Close()))
		result, err := create(store, Part{2, 2})
		require.NoError(t, err)
		require.Equal(t, CreateResult{MissingParts: []int{1}, HasRestarted: true}, result)
		_, err = create(store, Part{1, 2})
		require.NoError(t, err)
		requireGeneration(t, store, "new")
	})
	t.Run("parts that start together share a snapshot", func(t *testing.T) {
		store := openLocation(t, t.TempDir())
		var group errgroup.Group
		for number := range 4 {
			group.Go(func() error {
				_, err := create(store, Part{number + 1, 4})
				return err
			})
		}
		require.NoError(t, group.Wait())
		requireGeneration(t, store, "new")
	})
	t.Run("other files are left alone", func(t *testing.T) {
		for _, name := range []string{"notes.txt", "shard-0000-000000"} {
			store := openLocation(t, t.TempDir())
			require.NoError(t, store.Create(t.Context(), name, []byte("data")))
			_, err := create(store, Part{})
			require.ErrorContains(t, err, "is not empty: it holds "+name)
		}
		_, err := findLastAttempt(t.Context(), startBackup(t), "other")
		require.ErrorContains(t, err, "unfinished backup of deployment")
	})
}

func TestInterruptedCheckOfABaseContinues(t *testing.T) {
	base := newTestArchive(t, testStartTime).open().GetNewestBase()
	// The last file starts only after others have been read.
	base.Files = slices.Repeat(base.Files[:1], 4*concurrentFileCount)
	var pollCount atomic.Int64
	errInterrupted := errors.New("interrupted")
	poll := func() error {
		if pollCount.Add(1) == int64(len(base.Files)) {
			return errInterrupted
		}
		return nil
	}
	require.ErrorIs(t, base.checkContents(t.Context(), poll), errInterrupted)
	require.NoError(t, base.checkContents(t.Context(), poll))
	require.LessOrEqual(t, pollCount.Load(), int64(len(base.Files)+concurrentFileCount))
	require.ErrorIs(t, base.checkContents(t.Context(), func() error { return errInterrupted }), errInterrupted, "a finished check is not reused")
}
