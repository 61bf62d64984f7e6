package reconcile

import (
	"context"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (s *memorySite) listAllEntries() (entries []*pb.LostTransaction) {
	for request := (&pb.ListLostTransactionsRequest{}); ; {
		page, err := s.log.List(s.t.Context(), request)
		require.NoError(s.t, err)
		if entries, request.After = append(entries, page.Transactions...), page.Next; page.Next == "" {
			return entries
		}
	}
}

func (s *memorySite) getEntryByID(id string) *pb.LostTransaction {
	entries := s.listAllEntries()
	index := slices.IndexFunc(entries, func(entry *pb.LostTransaction) bool { return entry.Id == id })
	require.GreaterOrEqual(s.t, index, 0, "the log lacks entry %s", id)
	return entries[index]
}

func TestListJoinsPartsWhileWritesAreRefused(t *testing.T) {
	s := newMemorySite(t)
	s.mergePart(0, true, newWrite(150, "add a 1"))
	s.mergePart(1, false, newWrite(160, "add b 1"))
	s.log.Call = func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		if request.Commit != nil {
			return nil, newFailure(pb.Error_UNAVAILABLE, nil)
		}
		return s.serveRequest(ctx, request)
	}
	summary, err := s.log.Summarize(t.Context())
	require.NoError(t, err)
	require.Contains(t, summary.IncompleteReason, UnjoinedReason)

	s.log.CallForRepair = s.serveRequest
	entries := s.listAllEntries()
	require.Len(t, entries, 1)
	require.True(t, entries[0].Complete)
}

// mergeRow merges statement as a shard exports the last change of a key.
func (s *memorySite) mergeRow(version kv.Timestamp, statement string) string {
	change := newWrite(version, statement)
	for mutation := range change.Mutations.All() {
		change.ID, change.Participants = kv.TxnID{High: uint64(version), Low: xxhash.Sum64(mutation.Key)}, markPossiblyLive(nil)
	}
	return s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 1, change)
}

func TestRowThatRepeatsTransactionIsNoEntry(t *testing.T) {
	s := newMemorySite(t)
	put, deletion, add := s.mergeWrite(110, "put a 1"), s.mergeWrite(120, "delete b"), s.mergeWrite(130, "add c 1")
	s.mergeRow(110, "put a 1")
	s.mergeRow(120, "delete b")
	otherKey, afterAdd, laterPut := s.mergeRow(110, "put d 1"), s.mergeRow(130, "put c 1"), s.mergeRow(140, "put a 1")
	s.requirePendingCount(6, 3)
	var ids []string
	for _, entry := range s.listAllEntries() {
		ids = append(ids, entry.Id)
	}
	require.ElementsMatch(t, []string{put, deletion, add, otherKey, afterAdd, laterPut}, ids)
}

// An export that restarts without its archive repeats each Add as a row. That row must stay if it may include Adds that the log lacks.
func TestRowThatRepeatsExportedAddIsNoEntry(t *testing.T) {
	for name, test := range map[string]struct {
		export        bookingExport
		expectedCount uint64
	}{
		"from the whole archive": {bookingExport{version: version.V5, isBaseStale: true, followsNoGap: true}, 2},
		"from memory":            {bookingExport{version: version.V5}, 2},
		"after a gap":            {bookingExport{version: version.V5, isBaseStale: true}, 3},
		"from the standby":       {bookingExport{version: version.V5, isFromStandby: true}, 3},
		"at version 4":           {bookingExport{version: version.V4, isBaseStale: true, followsNoGap: true}, 3},
	} {
		s := newMemorySite(t)
		s.collectBookings(test.export, 110, 120)
		s.mergeRow(120, "put bookings 2")
		summary, err := s.log.Summarize(t.Context())
		require.NoError(t, err)
		require.Equal(t, test.expectedCount, summary.PendingCount, name)
	}
}
