package reconcile

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// bookingExport is one site's batch of lost commits.
type bookingExport struct {
	isRemote, isFromStandby bool
	version                 version.Deployment
	// isBlind replaces the conditional Adds by unconditional puts.
	isBlind                   bool
	isBaseStale, followsNoGap bool
}

// collectBookings merges the batch, which has a booking at each of timestamps, and returns the last entry's ID.
func (s *memorySite) collectBookings(export bookingExport, timestamps ...kv.Timestamp) string {
	var commits []byte
	for _, timestamp := range timestamps {
		commit, dependency := newWrite(timestamp, "add bookings 1"), kv.ConditionalOnWrittenKeys
		if export.isBlind {
			commit, dependency = newWrite(timestamp, "put bookings "+timestamp.String()), kv.Unconditional
		}
		commit.Participants = kv.ShardList(nil).WithDependency(nil, dependency)
		commits = kv.AppendCommit(commits, commit)
	}
	env := actortest.NewEnv(1)
	collector := NewCollector(env, 1, nil)
	collector.state = &wire.SiteState{DeploymentVersion: uint32(export.version), Timelines: s.timelines}
	// The collector has no sources, so it commits nothing.
	fetched := &source{LostSource: &wire.LostSource{Remote: export.isRemote, BaseStale: export.isBaseStale}}
	collector.decodeBatches(fetched, []*wire.LostBatch{{Sequence: 1, ForkTimestamp: firstFork, FromStandby: export.isFromStandby, FollowsNoGap: export.followsNoGap, Batch: &wire.ChangeBatch{
		Timeline: 1, After: firstFork, UpTo: uint64(timestamps[len(timestamps)-1]), Commits: new(wire.Scratch).Compress(nil, commits),
	}}})
	env.Flush(collector)
	require.Len(s.t, fetched.rows, len(timestamps))
	id, err := decodeKey(fetched.rows[len(timestamps)-1].Key)
	require.NoError(s.t, err)
	var stored []*pb.Value
	for _, chunk := range fetched.gapChunks {
		stored = append(stored, &pb.Value{Value: s.rows[string(chunk.Key)].GetValue()})
	}
	fetched.dropCopiedChunks(stored)
	for _, row := range fetched.rows {
		s.setRow(string(row.Key), string(row.Value), s.version)
	}
	return id.String()
}

// applyUnaffected applies the entries as `apply --all --include-inserts` does, and returns their refusals.
func (s *memorySite) applyUnaffected(ids ...string) []string {
	request := newUnaffectedRequest(ids...)
	request.State = pb.LostTransaction_APPLIED
	response, err := s.log.Settle(s.t.Context(), request)
	require.NoError(s.t, err)
	return response.Errors
}

// applyBookings applies the standby's booking at 110 and the former primary's last one. It returns the refusal of the latter, or "".
// The primary's batch lacks the first booking if the primary has resumed from a memory snapshot from between the fork and 110.
func applyBookings(t *testing.T, isLossKnown bool, primary bookingExport, primaryTimestamps ...kv.Timestamp) (refusal string) {
	s := newMemorySite(t)
	s.timelines[1].FollowsLostHistory = isLossKnown
	s.setRow("bookings", "0", 10)
	standby := primary
	standby.isRemote, standby.isFromStandby = !primary.isRemote, true
	refusals := s.applyUnaffected(s.collectBookings(standby, 110), s.collectBookings(primary, primaryTimestamps...))
	require.Empty(t, refusals[0])
	return refusals[1]
}

func TestEntryOfRevertedPrimaryDoesNotFollowEntryOfStandby(t *testing.T) {
	primary := bookingExport{isRemote: true, version: version.V4}
	require.Empty(t, applyBookings(t, true, primary, 110, 120), "the primary has both bookings")
	require.Contains(t, applyBookings(t, true, primary, 120), "may repeat or contradict")
}

func TestUnnoticedRevertKeepsEntriesOfTwoHistoriesApart(t *testing.T) {
	for name, primary := range map[string]bookingExport{
		"after a rejoin":   {isRemote: true, version: version.V5},
		"after a failback": {version: version.V5},
		"with blind puts":  {isRemote: true, version: version.V5, isBlind: true},
	} {
		for _, isLossKnown := range []bool{false, true} {
			require.Empty(t, applyBookings(t, isLossKnown, primary, 110, 120), "%s: the primary has both bookings", name)
			require.Contains(t, applyBookings(t, isLossKnown, primary, 120), "may repeat or contradict", name)
		}
	}
}

func TestPurgeKeepsEntriesOfTwoHistoriesApart(t *testing.T) {
	for isFirstFromStandby, isRefused := range map[bool]bool{false: false, true: true} {
		s := newMemorySite(t)
		s.setRow("bookings", "0", 10)
		first := s.collectBookings(bookingExport{isFromStandby: isFirstFromStandby, version: version.V5}, 110)
		second := s.collectBookings(bookingExport{version: version.V5}, 120)
		require.Equal(t, []string{""}, s.applyUnaffected(first))
		response, err := s.log.Purge(t.Context(), &pb.PurgeLostTransactionsRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 1, response.PurgedCount)
		require.Equal(t, isRefused, s.applyUnaffected(second)[0] != "", "only the standby has exported the first booking: %v", isFirstFromStandby)
		s.requireApply("already applied", true, first)
	}
}

func TestStandbyChunkReplacesNoRow(t *testing.T) {
	s := newMemorySite(t)
	primaryRows := appendRows(nil, 0, &wire.LostBatch{ForkTimestamp: firstFork, Batch: &wire.ChangeBatch{}}, s.timelines, 1, newWrite(110, "put k 1"))
	standbyRows := appendRows(nil, 0, &wire.LostBatch{ForkTimestamp: firstFork, Batch: &wire.ChangeBatch{}, FromStandby: true}, s.timelines, 1, newWrite(110, "put k 1"))
	mergeRows := func(rows ...*pb.Mutation) error {
		mutations, conditions := planMerge(rows, nil)
		return s.commit(&pb.CommitRequest{Mutations: mutations, Conditions: conditions})
	}
	require.NoError(t, mergeRows(standbyRows...))
	require.True(t, s.getFirstEntry().OnlyFromStandby)
	require.NoError(t, mergeRows(primaryRows[0], standbyRows[0]))
	require.False(t, s.getFirstEntry().OnlyFromStandby)
	require.Equal(t, pb.Error_CONDITION_FAILED, getFailure(mergeRows(standbyRows...)).GetCode())
}
