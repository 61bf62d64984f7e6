package continuous

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/undo"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// mountVolume makes the symbolic link mountPoint lead to volume.
func mountVolume(t *testing.T, mountPoint, volume string) {
	require.NoError(t, errors.Join(os.Symlink(volume, mountPoint+".new"), os.Rename(mountPoint+".new", mountPoint)))
}

func (f *fixture) verifyBackup(point changelog.Point) error {
	_, err := backup.Verify(f.t.Context(), f.store, backup.RestoreOptions{To: point}, new(bulk.Progress))
	return err
}

// runUntilExit starts the backup, and returns a function that waits for its error.
func (f *fixture) runUntilExit(store objectstore.Store) (wait func() error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	done := make(chan struct{})
	var err error
	go func(options Options) {
		defer close(done)
		err = Run(ctx, f.DB, store, options)
	}(f.options)
	f.t.Cleanup(func() { cancel(); <-done })
	return func() error { <-done; return err }
}

func TestBackupThatStartsBeforeItsVolumeIsMountedExits(t *testing.T) {
	t.Parallel()
	mountPoint, volume := filepath.Join(t.TempDir(), "mount"), t.TempDir()
	mountVolume(t, mountPoint, volume)
	source := startFixture(t, mountPoint, withoutStandby)
	source.options.Retention, source.options.BaseInterval = time.Second, 300*time.Millisecond
	stop := source.startBackup()
	poller.WaitUntil(t, "the first segments have expired", func() bool { return source.openArchive().Bases[0].LogStart.Sequence > 30 })
	point := source.waitForBackup()
	stop()
	countSegments := func() int {
		entries, err := os.ReadDir(filepath.Join(volume, "log"))
		require.NoError(t, err)
		return len(entries)
	}
	segmentCount := countSegments()

	mountVolume(t, mountPoint, t.TempDir())
	source.options.Retention = time.Hour
	wait := source.runUntilExit(source.store)
	source.waitForBackup()
	mountVolume(t, mountPoint, volume)
	require.ErrorIs(t, wait(), changelog.ErrOtherWriter)
	require.LessOrEqual(t, countSegments(), segmentCount+1, "only an append that overlaps the mount may reach the volume")
	require.NoError(t, source.verifyBackup(point))
}

func TestBackupWaitsWhileItsVolumeIsNotMounted(t *testing.T) {
	t.Parallel()
	mountPoint, volume := filepath.Join(t.TempDir(), "mount"), t.TempDir()
	mountVolume(t, mountPoint, volume)
	source := startFixture(t, mountPoint, withoutStandby)
	source.startBackup()
	mountVolume(t, mountPoint, t.TempDir())
	source.writeRound(0)
	time.Sleep(time.Second)
	mountVolume(t, mountPoint, volume)
	source.waitForBackup()
	require.NoError(t, source.verifyBackup(changelog.Point{}))
	startFixture(t, volume, withoutStandby).requireRestore(changelog.Point{}, source.readRows())
}

func TestBackupRecoversFromDamagedFiles(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	source := startFixture(t, location, withoutStandby)
	getSegmentPath := func(sequence uint64) string { return filepath.Join(location, "log", changelog.FormatName(sequence)) }
	for round, damage := range []func(*backup.Archive) error{
		func(archive *backup.Archive) error { return os.Truncate(getSegmentPath(archive.Last.Sequence), 20) },
		func(archive *backup.Archive) error { return os.Remove(getSegmentPath(archive.Last.Sequence - 1)) },
		func(archive *backup.Archive) error {
			return os.Truncate(filepath.Join(location, "base", changelog.FormatName(archive.GetNewestBase().LogStart.Sequence), "manifest.json"), 20)
		},
		func(archive *backup.Archive) (err error) {
			for sequence := archive.GetNewestBase().LogStart.Sequence - 1; sequence <= archive.Last.Sequence; sequence++ {
				err = errors.Join(err, os.Remove(getSegmentPath(sequence)))
			}
			return err
		},
	} {
		stop := source.startBackup()
		source.writeRound(round)
		source.waitForBackup()
		stop()
		require.NoError(t, damage(source.openArchive()))
	}
	source.startBackup()
	startFixture(t, location, withoutStandby).requireRestore(changelog.Point{}, source.readRows())
}

func TestTruncatedBlocksOfTheLastSegmentStartANewChain(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	source := startFixture(t, location, withoutStandby)
	stop := source.startBackup()
	source.writeRound(0)
	source.waitForBackup()
	stop()
	archive := source.openArchive()
	sequence := archive.Last.Sequence
	for ; ; sequence-- {
		header, err := archive.Log.ReadHeader(t.Context(), sequence)
		require.NoError(t, err)
		if len(header.TimeIndex) > 0 {
			break
		}
		require.NoError(t, archive.Log.Store.Delete(t.Context(), changelog.FormatName(sequence)))
	}
	path := filepath.Join(location, "log", changelog.FormatName(sequence))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-1))
	source.startBackup()
	startFixture(t, location, withoutStandby).requireRestore(changelog.Point{}, source.readRows())
}

// fullStore refuses segments until something has been deleted.
type fullStore struct {
	objectstore.Store
	hasSpace *atomic.Bool
}

func (s fullStore) Join(name string) objectstore.Store {
	return fullStore{s.Store.Join(name), s.hasSpace}
}

func (s fullStore) Stage(ctx context.Context, name string, data []byte) func() error {
	if !s.hasSpace.Load() {
		return func() error { return syscall.ENOSPC }
	}
	return s.Store.Stage(ctx, name, data)
}

func (s fullStore) Delete(ctx context.Context, name string) error {
	s.hasSpace.Store(true)
	return s.Store.Delete(ctx, name)
}

func TestFullStoreIsPruned(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.options.BaseInterval = 100 * time.Millisecond
	stop := source.startBackup()
	poller.WaitUntil(t, "there are three bases", func() bool { return len(source.openArchive().Bases) >= 3 })
	stop()
	source.options.Retention, source.options.BaseInterval, source.options.ShortensRetention = time.Millisecond, time.Hour, true
	source.runUntilExit(fullStore{source.store, new(atomic.Bool)})
	source.waitForBackup()
}

func TestBackupDoesNotFollowAReinitializedDeployment(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.writeRound(0)
	source.startBackup()()
	expected := source.readRows()
	require.NoError(t, source.cluster.Wipe(1))
	source.runCommand("init", "--node", "1")
	require.NoError(t, errors.Join(source.cluster.StartNodes(t.Context(), 1), source.cluster.WaitUntilWritable(t.Context(), 1)))
	require.ErrorContains(t, source.runUntilExit(source.store)(), "was initialized again")
	// Without a readable last segment, there is no token that the feed could refuse.
	damagedName := changelog.FormatName(source.openArchive().Last.Sequence + 1)
	require.NoError(t, source.store.Join("log").Create(t.Context(), damagedName, []byte("damaged")))
	require.ErrorContains(t, source.runUntilExit(source.store)(), "was initialized again")
	require.NoError(t, source.store.Join("log").Delete(t.Context(), damagedName))
	source.requireRestore(changelog.Point{}, expected)
}

func TestUndoIgnoresCommitsThatAPromotionHasLost(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), localcluster.Options{StandbyNodeCount: 1})
	source.SkipsSuspendedStandby = true
	runUndo := func(commit changelog.Point) error {
		options := undo.Options{From: commit, To: commit, PageBytes: 1 << 20}
		options.Report = func([]byte, undo.Action) error { return nil }
		return undo.Run(t.Context(), source.Target, source.store, options, new(bulk.Progress))
	}
	source.runCommand("txn", "put deleted old", "put changed old", "put twice old")
	stop := source.startBackup()
	mistake := source.datePoint(source.commit(func(transaction *client.OneShot) {
		transaction.Delete([]byte("deleted"))
		transaction.Delete([]byte("twice"))
		transaction.Put([]byte("changed"), []byte("bad"))
	}))
	source.runCommand("txn", "put twice new")
	source.runCommand("txn", "delete twice")
	source.runCommand("verify")
	source.runCommand("standby", "suspend")
	source.runCommand("local", "link", "--cut")
	require.NoError(t, runUndo(mistake))
	source.runCommand("txn", "put lost value")
	lostDeletion := source.datePoint(source.commit(func(transaction *client.OneShot) { transaction.Delete([]byte("lost")) }))
	stop()
	require.NoError(t, source.cluster.Kill(source.cluster.NodeIDsOf(localcluster.East)...))
	source.runCommand("promote", "--force", "--allow-unreported-loss", "--site", localcluster.West)
	source.startBackup()

	require.Error(t, runUndo(lostDeletion))
	require.NoError(t, runUndo(mistake))
	source.requireRows(map[string]string{"deleted": "old", "changed": "old"})
}

func TestFrozenTimeEndsTheChain(t *testing.T) {
	writer := logWriter{options: Options{SegmentInterval: backup.MaxClockOffset / 2}}
	for index, step := range []struct {
		end      changelog.Position
		isFrozen bool
	}{
		{changelog.Position{Timestamp: 1, Time: time.Unix(1, 0)}, false},
		{changelog.Position{Timestamp: 2, Time: time.Unix(1, 0)}, false},
		{changelog.Position{Timestamp: 3, Time: time.Unix(1, 0)}, false},
		// A stalled feed says nothing about the clocks.
		{changelog.Position{Timestamp: 3, Time: time.Unix(1, 0)}, false},
		{changelog.Position{Timestamp: 4, Time: time.Unix(1, 0)}, true},
		{changelog.Position{Timestamp: 5, Time: time.Unix(2, 0)}, false},
	} {
		require.Equal(t, step.isFrozen, writer.isTimeFrozen(step.end), "step %d", index)
		writer.previous.End = step.end
	}
}

// Their streams take all the feeds that a small node accepts.
func TestTwoBackupsOfOneNodeGetBases(t *testing.T) {
	t.Parallel()
	first := startFixture(t, t.TempDir(), withoutStandby)
	first.startBackup()
	second := *first
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	second.store.Store = store
	second.startBackup()
}

func TestLostCommitsAreRecordedDespiteDamagedSegments(t *testing.T) {
	t.Parallel()
	original := t.TempDir()
	source := startFixture(t, original, localcluster.Options{StandbyNodeCount: 1})
	stop := source.startBackup()
	keptPoint := source.waitForBackup()
	source.waitForBackup()
	source.runCommand("verify")
	source.runCommand("standby", "suspend")
	source.runCommand("local", "link", "--cut")
	source.runCommand("put", "lost", "value")
	lostPoint := source.waitForBackup()
	for range 4 {
		source.waitForBackup()
	}
	stop()
	location, gapSequence := original, source.openArchive().Last.Sequence
	getSegmentPath := func(sequence uint64) string { return filepath.Join(location, "log", changelog.FormatName(sequence)) }
	// A second chain follows the damaged segment.
	require.NoError(t, os.Truncate(getSegmentPath(gapSequence), 20))
	source.startBackup()()
	archive := source.openArchive()
	require.NoError(t, source.cluster.Kill(source.cluster.NodeIDsOf(localcluster.East)...))
	source.runCommand("promote", "--force", "--allow-unreported-loss", "--site", localcluster.West)

	for name, damage := range map[string]func() error{
		"a missing segment between the chains": func() error { return os.Remove(getSegmentPath(gapSequence)) },
		"a missing segment in the first chain": func() error { return os.Remove(getSegmentPath(gapSequence - 2)) },
		"damage to all segments of the newest base": func() (err error) {
			for sequence := archive.GetNewestBase().LogStart.Sequence; sequence <= archive.Last.Sequence; sequence++ {
				err = errors.Join(err, os.Truncate(getSegmentPath(sequence), 20))
			}
			return err
		},
	} {
		location = t.TempDir()
		store, err := objectstore.Open(location)
		require.NoError(t, errors.Join(err, os.CopyFS(location, os.DirFS(original)), damage()))
		source.store.Store = store
		source.startBackup()()
		require.NoError(t, source.verifyBackup(keptPoint), name)
		require.ErrorContains(t, source.verifyBackup(lostPoint), "--include-lost-commits", name)
	}
}
