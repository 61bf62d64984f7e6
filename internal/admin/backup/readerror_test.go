package backup

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// failingStore fails the next failureCount reads of the object name.
type failingStore struct {
	objectstore.Store
	name         string
	failureCount *int
}

func (s failingStore) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == s.name && *s.failureCount > 0 {
		*s.failureCount--
		return nil, syscall.EIO
	}
	return s.Store.Read(ctx, name, offset, length)
}

func TestTransientReadErrorsDoNotShiftThePoint(t *testing.T) {
	log := newTestArchive(t, testStartTime).open().Log
	point := changelog.Point{Time: testStartTime.Add(8*time.Hour + time.Minute)}
	for sequence := range uint64(13) {
		for _, failureCount := range []int{1, 2, 3, 4} {
			failing := changelog.Log{Store: failingStore{log.Store, changelog.FormatName(sequence + 1), new(failureCount)}}
			position, _, err := failing.Resolve(t.Context(), 1, 13, point)
			if err == nil || failureCount == 1 {
				require.NoError(t, err)
				require.EqualValues(t, 89, position.Timestamp, "after %d failed reads of segment %d", failureCount, sequence+1)
			}
		}
	}
}

func TestResumedRestoreReportsItsUnreadableBase(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	state, err := a.open().FindState(t.Context(), changelog.Point{})
	require.NoError(t, err)
	damageFile(t, a.getBasePath(10, manifestName))
	_, err = findState(t.Context(), openLocation(t, a.directory), changelog.Point{}, state.describe())
	require.ErrorContains(t, err, "manifest.json is damaged")
}
