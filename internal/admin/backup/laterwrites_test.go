package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
)

func TestRestoreDoesNotResumeOverLaterWrites(t *testing.T) {
	t.Parallel()
	a, target := newTestArchive(t, testStartTime), openTarget(t, startEmptyCluster(t))
	restore := func(options RestoreOptions) error {
		options.To = changelog.Point{Time: a.end.Time}
		_, err := Restore(t.Context(), target, openLocation(t, a.directory), options, new(bulk.Progress))
		return err
	}
	// This part has no shard, and leaves the job unfinished.
	require.NoError(t, restore(RestoreOptions{Part: Part{Number: 2, Count: 2}}))
	require.NoError(t, target.DB.Put(t.Context(), []byte("key"), []byte("later")))
	require.ErrorContains(t, restore(RestoreOptions{}), "a client has committed since the interruption")
	requireRows(t, target.DB, map[string]string{"key": "later"})
	require.NoError(t, restore(RestoreOptions{OverwritesLaterWrites: true}))
	requireRows(t, target.DB, map[string]string{"key": ""})
}
