package continuous

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

func TestOneWrongClockCausesNeitherLagNorAJump(t *testing.T) {
	start := time.Unix(1_700_000_000, 0)
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		localTime := start.Add(offset)
		clock := feedClock{getLocalTime: func() time.Time { return localTime }}
		clock.set(start)
		localTime = localTime.Add(10 * time.Minute)
		present := start.Add(10 * time.Minute)
		require.LessOrEqual(t, clock.observe(present), time.Duration(0), "offset %s", offset)
		require.False(t, clock.isAhead(present, time.Minute), "offset %s", offset)
		require.True(t, clock.isAhead(present.Add(2*time.Hour), time.Minute), "offset %s", offset)
		if offset >= 0 {
			require.Equal(t, 3*time.Second, clock.observe(present.Add(-3*time.Second)))
		}
	}
}

func TestJumpIsDetectedWithoutAReportOfThePresent(t *testing.T) {
	clock := feedClock{getLocalTime: time.Now}
	clock.observe(time.Now())
	require.True(t, clock.isAhead(time.Now().Add(time.Hour), time.Minute))
}

func TestClockJumpDoesNotMoveTheLogIntoTheFuture(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	// Setting back the local wall clock and the monotonic one is equivalent to a jump of the primary's.
	var jump atomic.Int64
	source.options.getLocalTime = func() time.Time { return time.Now().Add(-time.Duration(jump.Load())) }
	source.startBackup()
	chain := source.openArchive().Last.Chain
	jump.Store(int64(2 * time.Minute))
	jumped := source.commit(func(transaction *client.OneShot) { transaction.Put([]byte("key"), nil) })
	source.waitForBackup()
	archive := source.openArchive()
	require.Greater(t, archive.Last.Chain, chain)
	last, err := archive.FindLogEnd(t.Context(), archive.Bases[0])
	require.NoError(t, err)
	require.Less(t, last.End.Timestamp, jumped, "the chain has a commit from after the jump")
}

func TestFirstBatchAfterARestartDoesNotMoveTheLogIntoTheFuture(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.startBackup()()
	// Setting back the end of the log and the local clock is equivalent to a jump of the primary's while the backup is stopped.
	source.options.getLocalTime = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
	archive := source.openArchive()
	segment := changelog.NewBuilder(archive.Last).Cut()
	segment.End.Time = source.options.getLocalTime().UTC()
	contents, err := segment.Encode()
	require.NoError(t, errors.Join(err, archive.Log.Stage(t.Context(), segment.Header, contents)()))

	source.startBackup()
	poller.WaitUntil(t, "the log grows", func() bool { return source.openArchive().Last.Sequence > segment.Sequence })
	require.Equal(t, segment.Sequence+1, source.openArchive().Last.Chain, "the chain spans the year of the jump")
}

func TestSlowLocalClockCausesNoGap(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.options.getLocalTime = func() time.Time { return time.Now().Add(-time.Hour) }
	source.startBackup()()
	source.startBackup()
	require.Equal(t, uint64(1), source.openArchive().Last.Chain)
}

func TestLogThatEndsInTheFutureGetsANewChain(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.startBackup()()
	archive := source.openArchive()
	segment := changelog.NewBuilder(archive.Last).Cut()
	segment.End.Time = time.Now().AddDate(1, 0, 0).UTC()
	contents, err := segment.Encode()
	require.NoError(t, errors.Join(err, archive.Log.Stage(t.Context(), segment.Header, contents)()))

	source.options.maxClockOffset = time.Second
	source.startBackup()
	poller.WaitUntil(t, "a new chain has a base", func() bool { return source.openArchive().GetNewestBase().LogStart.Chain > segment.Sequence })
	source.waitForBackup()
	windows, err := source.openArchive().ListWindows(t.Context())
	require.NoError(t, err)
	for _, window := range windows {
		require.False(t, window.End.Time.After(time.Now()), "the period %s ends in the future", window)
	}
}

func TestDelayedLogIsNotTakenForClocksSetBack(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	for offset, isSetBack := range map[time.Duration]bool{-time.Minute: false, time.Hour: true} {
		writer := logWriter{db: source.DB, options: Options{SegmentInterval: time.Hour}}
		writer.previous.End = changelog.Position{Timestamp: 1, Time: time.Now().Add(offset)}
		poller.WaitUntil(t, "the primary reports its time", func() bool { return !writer.fetchPrimaryTime(t.Context()).IsZero() })
		end := changelog.Position{Timestamp: 2, Time: writer.previous.End.Time}
		require.Equal(t, isSetBack, writer.areClocksSetBack(t.Context(), end), "a log that ends %s from now", offset)
	}
}
