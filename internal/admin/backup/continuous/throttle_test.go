package continuous

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
)

func TestPauseGrowsWithTheFeedLagUpToItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle baseThrottle
		for lag, expected := range map[time.Duration]time.Duration{-time.Hour: 0, time.Second: 0, 2 * time.Second: 250 * time.Millisecond, time.Hour: time.Second} {
			throttle.recordFeedLag(lag)
			startTime := time.Now()
			if require.NoError(t, throttle.pauseCopy(t.Context())); time.Since(startTime) != expected {
				t.Errorf("a lag of %s paused the copy for %s, expected %s", lag, time.Since(startTime), expected)
			}
		}
	})
}

func TestBaseWaitsForTheThrottle(t *testing.T) {
	t.Parallel()
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.writeRound(0)
	stop := source.startBackup()
	source.waitForBackup()
	stop()
	archive := source.openArchive()
	previous, err := archive.Log.ReadHeader(t.Context(), archive.Last.Sequence-1)
	require.NoError(t, err)
	snapshot, err := source.DB.OpenSnapshot(t.Context(), client.SnapshotOptions{})
	require.NoError(t, err)
	defer snapshot.Close()
	writer := baseWriter{db: source.DB, status: &status{last: changelog.Header{Sequence: 1}}}
	writer.status.throttle.delay.Store(int64(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := archive.AddBase(ctx, writer.addRetries(snapshot, false, previous.Chain), previous, time.Now()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the throttled base returned %v, expected context.DeadlineExceeded", err)
	}
}
