package reconcile

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// collectBookings merges one batch of a site, which has a conditional booking at each of timestamps, and returns the last entry's ID.
func (s *memorySite) collectBookings(isRemote bool, timestamps ...kv.Timestamp) string {
	var commits []byte
	for _, timestamp := range timestamps {
		commit := newWrite(timestamp, "add bookings 1")
		commit.Participants = kv.ShardList(nil).WithDependency(nil, kv.ConditionalOnWrittenKeys)
		commits = kv.AppendCommit(commits, commit)
	}
	env := actortest.NewEnv(1)
	collector := NewCollector(env, 1, nil)
	collector.state = &wire.SiteState{DeploymentVersion: uint32(version.V4), Timelines: s.timelines}
	// The collector has no sources, so it commits nothing.
	fetched := &source{LostSource: &wire.LostSource{Remote: isRemote}}
	collector.decodeBatches(fetched, []*wire.LostBatch{{Sequence: 1, ForkTimestamp: firstFork, Batch: &wire.ChangeBatch{
		Timeline: 1, After: firstFork, UpTo: uint64(timestamps[len(timestamps)-1]), Commits: new(wire.Scratch).Compress(nil, commits),
	}}})
	env.Flush(collector)
	require.Len(s.t, fetched.rows, len(timestamps))
	for _, row := range fetched.rows {
		s.setRow(string(row.Key), string(row.Value), s.version)
	}
	id, err := decodeKey(fetched.rows[len(timestamps)-1].Key)
	require.NoError(s.t, err)
	return id.String()
}

// applyBookings applies the standby's booking at 110 and the former primary's last one. It returns the refusal of the latter, or "".
// The primary's batch lacks the first booking if the primary has resumed from a memory snapshot from between the fork and 110.
func applyBookings(t *testing.T, isLossKnown bool, primaryTimestamps ...kv.Timestamp) (refusal string) {
	s := newMemorySite(t)
	s.timelines[1].FollowsLostHistory = isLossKnown
	s.setRow("bookings", "0", 10)
	request := newUnaffectedRequest(s.collectBookings(false, 110), s.collectBookings(true, primaryTimestamps...))
	request.State = pb.LostTransaction_APPLIED
	response, err := s.log.Settle(t.Context(), request)
	require.NoError(t, err)
	require.Empty(t, response.Errors[0])
	return response.Errors[1]
}

func TestEntryOfRevertedPrimaryDoesNotFollowEntryOfStandby(t *testing.T) {
	require.Empty(t, applyBookings(t, true, 110, 120), "the primary has both bookings")
	require.Contains(t, applyBookings(t, true, 120), "may repeat or contradict")
}

func TestUnnoticedRevertKeepsEntriesOfTwoHistoriesApart(t *testing.T) {
	require.Empty(t, applyBookings(t, false, 110, 120), "the primary has both bookings")
	var failure error
	if applyBookings(t, false, 120) == "" {
		failure = errors.New("the bookings of both histories are applied")
	}
	knownissue.RequireFailure(t, "both histories are applied", failure)
}
