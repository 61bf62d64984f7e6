package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

func getFirstEpoch(stripe kv.Epoch) kv.Epoch { return stripe * kv.TimelineEpochGap / 2 }

// detach replaces the timelines by those of a deployment that `site detach` has started at cut.
func (s *memorySite) detach(cut kv.Timestamp, cause wire.ReadOnlyCause) {
	s.timelines = failover.StartDetachedSite(&wire.SiteState{Mode: &wire.Mode{Timeline: s.timelines[0].Id + 1000}}, failover.DetachedSite{
		Timeline: s.timelines[len(s.timelines)-1].Id + 100, Cut: cut, Start: cut, ReadOnlyCause: cause, PreviousTimelines: s.timelines,
	}).Timelines
}

func TestChunksMergedAfterDetachmentKeepTheirOrder(t *testing.T) {
	s := newMemorySite(t)
	// Timeline 3 has received no commit of timeline 2.
	s.timelines[1].FirstEpoch, s.timelines[2].FirstEpoch, s.timelines[2].ForkTimestamp = uint64(getFirstEpoch(3)), uint64(getFirstEpoch(6)), firstFork
	s.timelines[1].Continuations = []*wire.Continuation{{Id: 20}}
	start := getFirstEpoch(3).Timestamp()
	first := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 2, newWrite(start+1, "put k first"))
	s.detach(firstFork, wire.ReadOnlyCause_READ_ONLY_NONE)
	s.detach(firstFork, wire.ReadOnlyCause_READ_ONLY_NONE)
	second := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 2, newWrite(start+2, "put k second"))

	s.requireApply("", false, first, second)
	s.requireValue("k", "second")
	require.Greater(t, s.timelines[1].FirstEpoch, uint64(getFirstEpoch(6)))
	for _, id := range []string{first, second} {
		require.EqualValues(t, 20, s.getEntryByID(id).Timeline, "entry %s names its client's timeline", id)
	}
}

func TestDetachmentKeepsRecordOfDeletions(t *testing.T) {
	for name, test := range map[string]struct {
		cut       kv.Timestamp
		cause     wire.ReadOnlyCause
		prepare   func(*memorySite)
		isChanged bool
	}{
		"an untouched key":      {cut: 300},
		"no common cut":         {cut: 300, cause: wire.ReadOnlyCause_READ_ONLY_NO_COMMON_CUT, isChanged: true},
		"a cut below the fork":  {cut: firstFork - 1, isChanged: true},
		"a deleted key":         {cut: 300, isChanged: true, prepare: func(s *memorySite) { s.setRow(string(kv.AppendTombstoneKey(nil, []byte("k"))), "", 150) }},
		"an ended recording":    {cut: 300, isChanged: true, prepare: func(s *memorySite) { s.setRow(kv.RecordingEndKey, "", 250) }},
		"an unmarked recording": {cut: 300, isChanged: true, prepare: func(s *memorySite) { s.timelines[1].HasRangeTombstones = false }},
	} {
		s := newMemorySite(t)
		s.mergeWrite(110, "put k 1")
		if test.prepare != nil {
			test.prepare(s)
		}
		s.detach(test.cut, test.cause)
		require.Equal(t, test.isChanged, len(s.getFirstEntry().ChangedKeys) > 0, name)
	}
}

func TestAbandonedTimelineFollowsParentAboveTheFork(t *testing.T) {
	s := newMemorySite(t)
	s.timelines[1].FirstEpoch, s.timelines[2].FirstEpoch, s.timelines[2].ForkTimestamp = uint64(getFirstEpoch(3)), uint64(getFirstEpoch(6)), firstFork
	// `node recover` has started timeline 9 in the other site, which this one did not know when it was promoted.
	parentStart := getFirstEpoch(3).Timestamp()
	s.abandonedTimelines = []*wire.Timeline{s.timelines[1], {Id: 9, ForkTimestamp: uint64(parentStart + 5)}}
	first := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 2, newWrite(parentStart+1, "put k first"))
	second := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 9, newWrite(getFirstEpoch(7).Timestamp(), "put k second"))
	s.requireApply("", false, first, second)
	s.requireValue("k", "second")

	s.timelines = append(s.timelines, &wire.Timeline{Id: 4, ForkTimestamp: firstFork})
	third := s.mergeBatch(0, &wire.LostBatch{ForkTimestamp: firstFork}, 3, newWrite(getFirstEpoch(6).Timestamp(), "put k third"))
	s.requireApply("", false, third)
}
