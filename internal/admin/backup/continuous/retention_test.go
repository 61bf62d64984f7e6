package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLocationKeepsItsRetention(t *testing.T) {
	t.Parallel()
	const fiveYears = 1825 * 24 * time.Hour
	source := startFixture(t, t.TempDir(), withoutStandby)
	source.options.Retention = 0
	source.startBackup()()
	require.Equal(t, DefaultRetention, source.openArchive().Last.Retention)
	source.options.Retention, source.options.BaseInterval = fiveYears, 100*time.Millisecond
	stop := source.startBackup()
	poller.WaitUntil(t, "there are three bases", func() bool { return len(source.openArchive().Bases) >= 3 })
	stop()
	source.options.Retention, source.options.BaseInterval = 0, time.Hour
	source.startBackup()()
	archive := source.openArchive()
	require.Equal(t, fiveYears, archive.Last.Retention)

	source.options.Retention = time.Millisecond
	_, err := selectRetention(archive, source.options)
	require.ErrorContains(t, err, "the location stores 5y: pass --shorten-retention")
	require.Equal(t, err, source.runUntilExit(source.store)())
	require.Len(t, source.openArchive().Bases, len(archive.Bases))

	// 36b4e663 stores no retention.
	archive.Last.Retention = 0
	_, err = selectRetention(archive, source.options)
	require.ErrorContains(t, err, "--shorten-retention")
	source.options.Retention = 0
	source.options.Retention, err = selectRetention(archive, source.options)
	require.NoError(t, err)
	require.Greater(t, source.options.getPrunedAge(), fiveYears)
	require.Zero(t, archive.CountExpiredBases(archive.Last, source.options.getPrunedAge()))
}
