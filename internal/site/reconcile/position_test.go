package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// mergeSiblingWrites merges "first" from an abandoned timeline with high epochs, and "second", which its kept sibling has lost afterwards.
func (s *memorySite) mergeSiblingWrites() (first, second string) {
	keptStart, abandonedStart := kv.Epoch(3<<33).Timestamp(), kv.Epoch(6<<33).Timestamp()
	s.timelines[2].ForkTimestamp, s.version = uint64(keptStart+10), uint64(kv.Epoch(9<<33).Timestamp())
	first = s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 9, newWrite(abandonedStart, "put k first"))
	return first, s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: uint64(keptStart + 10)}, 2, newWrite(keptStart+20, "put k second"))
}

// restoreLog returns a new deployment with the reconciliation log of s.
func (s *memorySite) restoreLog() *memorySite {
	target, request := newMemorySite(s.t), &pb.RestoreLostTransactionsRequest{}
	for key, row := range s.rows {
		if KeyRange().Contains([]byte(key)) {
			request.Rows = append(request.Rows, &pb.Row{Key: []byte(key), Value: row.Value})
		}
	}
	require.NoError(s.t, target.log.Restore(s.t.Context(), request))
	return target
}

// requireOrder requires that the entries that put "first" and "second" to k are applied in that order, in one request or two.
func requireOrder(t *testing.T, needsSorting bool, newSite func() (s *memorySite, first, second string)) {
	t.Helper()
	s, first, second := newSite()
	summary, err := s.log.Summarize(t.Context())
	require.NoError(t, err)
	require.Equal(t, needsSorting, summary.NeedsSorting)
	s.requireApply("the earlier entry "+first, true, second)
	s.requireApply("", true, second, first)
	s.requireValue("k", "second")

	s, first, second = newSite()
	s.requireApply("", true, first)
	s.requireApply("", true, second)
	s.requireValue("k", "second")
}

func TestEntryOfAbandonedSiblingPrecedesLaterLossesOfKeptTimeline(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		requireOrder(t, true, func() (*memorySite, string, string) {
			s := newMemorySite(t)
			first, second := s.mergeSiblingWrites()
			if isRestored {
				s = s.restoreLog()
			}
			return s, first, second
		})
	}
}

func TestEntriesOfSuccessiveDeploymentsKeepTheirOrder(t *testing.T) {
	requireOrder(t, true, func() (*memorySite, string, string) {
		s := newMemorySite(t)
		first := s.mergeWrite(210, "put k first")
		s = s.restoreLog()
		second := s.mergeWrite(110, "put k second")
		return s.restoreLog(), first, second
	})
}

func TestWriteOfRestoredEntryIsAChangeOnlyWithoutTombstones(t *testing.T) {
	s := newMemorySite(t)
	first, second := s.mergeWrite(110, "put k 1"), s.mergeWrite(120, "put k 2")
	s = s.restoreLog()
	s.requireApply("", true, first)
	s.requireApply("has changed", false, second)
	s.requireApply("", true, second)
	s.requireApply("", false, s.mergeWrite(130, "put k 3"))
}

func TestEntryIsRefusedBehindOneThatWasAppliedWithoutReceipt(t *testing.T) {
	s := newMemorySite(t)
	earlier, later := s.mergeWrite(110, "put k 1"), s.mergeWrite(120, "put k 2")
	id, err := parseEntryID(later)
	require.NoError(t, err)
	s.setRow(string(id.getMarkKey()), string([]byte{byte(pb.LostTransaction_APPLIED)}), 500)
	s.setRow("k", "2", 500)
	s.setRow(string(kv.AppendForkReceiptKey(nil, []byte("k"), firstFork)), "2", 500)
	for _, overwrite := range []bool{false, true} {
		s.requireApply("a later entry", overwrite, earlier)
	}
	s.requireValue("k", "2")

	// Recording the position has not hidden a client's write.
	s.setRow("k", "client", 600)
	response, err := s.log.Settle(t.Context(), &pb.SettleLostTransactionsRequest{Ids: []string{earlier}, State: pb.LostTransaction_DISMISSED})
	require.NoError(t, err)
	require.Equal(t, []string{""}, response.Errors)
	s.requireApply("has changed", false, s.mergeWrite(130, "put k 3"))
}

func TestEntryOfEarlierForkNeedsOverwriteWhileDismissalsMayBeMissing(t *testing.T) {
	s := newMemorySite(t)
	s.log.MayLackDismissals = true
	older := s.mergeWrite(110, "add k 1")
	s.requireApply("may have dismissed it", false, older)
	s.requireApply("", false, s.mergeWrite(210, "put other 1"))
	s.requireApply("", true, older)
}

func TestSwitchoverDoesNotHideMissingDismissals(t *testing.T) {
	s := newMemorySite(t)
	s.log.MayLackDismissals = true
	older := s.mergeWrite(110, "add k 1")
	s.timelines = append(s.timelines, &wire.Timeline{Id: 4, ForkTimestamp: secondFork + 100, Lossless: true})
	s.requireApply("may have dismissed it", false, older)
}

func TestUnreportedShardMayHoldDismissalsUnderEnforcedLimit(t *testing.T) {
	state := &wire.SiteState{LimitState: wire.LimitState_LIMIT_ENFORCED, Timelines: []*wire.Timeline{{Id: 1, Tombstones: wire.Timeline_RECORDING}}}
	require.False(t, MayLackDismissals(state, &pb.SiteStatus{}))
	require.True(t, MayLackDismissals(state, &pb.SiteStatus{UnreportedShardCount: 1}))
	state.Timelines[0].Tombstones = wire.Timeline_NONE
	require.False(t, MayLackDismissals(state, &pb.SiteStatus{UnreportedShardCount: 1}), "all lost commits have been merged")
}

func TestEntryNamesItsOwnOfSeveralAbandonedTimelines(t *testing.T) {
	laterFork := kv.Epoch(3<<33).Timestamp() + 10
	for timestamp, expected := range map[kv.Timestamp]uint64{firstFork + 1: 1, laterFork: 8, kv.Epoch(7 << 33).Timestamp(): 9} {
		s := newMemorySite(t)
		s.abandonedTimelines = []*wire.Timeline{{Id: 8, ForkTimestamp: firstFork + 1}, {Id: 9, ForkTimestamp: uint64(laterFork)}}
		s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 9, newWrite(timestamp, "put k 1"))
		require.Equal(t, expected, s.getFirstEntry().Timeline, "the timeline of the commit at %v", timestamp)
	}
}
