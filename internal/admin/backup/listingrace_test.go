package backup

import (
	"context"
	"iter"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// markerlessStore lists no marker of an unfinished base, like a listing that races with its creation or deletion.
type markerlessStore struct{ objectstore.Store }

func (s markerlessStore) Join(name string) objectstore.Store {
	return markerlessStore{s.Store.Join(name)}
}

func (s markerlessStore) List(ctx context.Context, after string) iter.Seq2[objectstore.Entry, error] {
	return func(yield func(objectstore.Entry, error) bool) {
		for entry, err := range s.Store.List(ctx, after) {
			if entry.Name != unfinishedMarkerName && !yield(entry, err) {
				return
			}
		}
	}
}

func TestBaseWhoseListingMissesTheMarkerIsNoDamage(t *testing.T) {
	a := newTestArchive(t, testStartTime)
	require.NoError(t, os.Rename(a.getBasePath(10, manifestName), a.getBasePath(10, unfinishedMarkerName)))
	archive, err := OpenArchive(t.Context(), markerlessStore{openLocation(t, a.directory)})
	require.NoError(t, err)
	require.Empty(t, archive.UnreadableBases)
}
