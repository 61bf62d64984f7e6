package changelog

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
)

// openLog returns a log with segmentCount segments, and a function that appends any of the first ten.
func openLog(t *testing.T, segmentCount int) (Log, func(sequence int) error) {
	store, err := objectstore.Open(t.TempDir())
	require.NoError(t, err)
	log, builder := Log{store}, NewBuilder(Header{})
	var segments []*Segment
	for index := range 10 {
		builder.Add(&client.ChangeBatch{Resolved: client.Timestamp(index), ResolvedTime: time.Unix(1, 0), Token: []byte{1}})
		segments = append(segments, builder.Cut())
	}
	appendSegment := func(sequence int) error {
		contents, err := segments[sequence-1].Encode()
		return errors.Join(err, log.Stage(t.Context(), segments[sequence-1].Header, contents)())
	}
	for sequence := 1; sequence <= segmentCount; sequence++ {
		require.NoError(t, appendSegment(sequence))
	}
	return log, appendSegment
}

func TestPausedWriterDoesNotContinueAtAnExpiredNumber(t *testing.T) {
	log, appendSegment := openLog(t, 10)
	require.NoError(t, log.DeleteBefore(t.Context(), 8))
	for _, sequence := range []int{1, 4} {
		require.ErrorIs(t, appendSegment(sequence), ErrOtherWriter)
	}
}

// listingStore lists names, whatever it holds.
type listingStore struct {
	objectstore.Store
	names []string
}

func (s listingStore) List(context.Context, string) iter.Seq2[objectstore.Entry, error] {
	return func(yield func(objectstore.Entry, error) bool) {
		for _, name := range s.names {
			if !yield(objectstore.Entry{Name: name}, nil) {
				return
			}
		}
	}
}

func TestRunsDoNotDependOnTheOrderOrCompletenessOfAListing(t *testing.T) {
	log, _ := openLog(t, 4)
	log.Store = listingStore{log.Store, []string{FormatName(4), FormatName(1), FormatName(2), "99"}}
	runs, err := log.ListRuns(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, []Run{{1, 4}}, runs)
}
