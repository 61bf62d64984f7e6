package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestRejoinKeepsContinuationThatOtherSiteLacks(t *testing.T) {
	continuations := []*wire.Continuation{{Id: 8}, {Id: 9, StartTimestamp: 115}}
	for keptCount, expected := range map[int]uint64{1: 9, 2: 1} {
		rejoin := &transition{state: &wire.SiteState{
			Mode: &wire.Mode{Role: wire.Role_ROLE_FENCED_PRIMARY, Timeline: 1}, SiteProcedure: &pb.Procedure{},
			Timelines: []*wire.Timeline{{Id: 1, Continuations: continuations}},
			Remote:    &wire.SiteSummary{Timelines: []*wire.Timeline{{Id: 1, Continuations: continuations[:keptCount]}, {Id: 2, ForkTimestamp: 100}}},
		}}
		rejoin.followRemote()
		require.Equal(t, expected, FindOriginContinuation(rejoin.state.AbandonedTimelines, 1, 1, 120), "the other site has %d continuations", keptCount)
		require.EqualValues(t, 1, FindOriginContinuation(rejoin.state.AbandonedTimelines, 2, 1, 120), "a later timeline holds only commits of the kept history")
	}
}

func TestRejoinKeepsParentThatBeginsAboveTheFork(t *testing.T) {
	const parentEpoch = 3 * epochStripeSize
	common := []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 100, FirstEpoch: uint64(parentEpoch)}}
	rejoin := &transition{Observation: Observation{Shards: Shards{ResolvedTimestamp: kv.MaxTimestamp}}, state: &wire.SiteState{
		Mode: &wire.Mode{Role: wire.Role_ROLE_FENCED_PRIMARY, Timeline: 3}, SiteProcedure: &pb.Procedure{},
		Timelines: append(common[:2:2], &wire.Timeline{Id: 3, ForkTimestamp: uint64(parentEpoch.Timestamp() + 5)}),
		Remote:    &wire.SiteSummary{Timelines: append(common[:2:2], &wire.Timeline{Id: 4, ForkTimestamp: 100})},
	}}
	rejoin.followRemote()
	require.Equal(t, parentEpoch, FindAbandonedParentEpoch(rejoin.state.Timelines, rejoin.state.AbandonedTimelines))
}

func TestTimelineStartsAboveAncestorsWithoutTimestamps(t *testing.T) {
	// Each site knows only the timelines, as after a restart, and has no commit of them.
	var timelines []*wire.Timeline
	var previous uint64
	for _, site := range []string{"west", "west", "east", "west"} {
		state := &wire.SiteState{
			Site: site, Members: []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}, Timelines: timelines, Mode: &wire.Mode{}, SiteProcedure: &pb.Procedure{},
		}
		next := &transition{Observation: Observation{Random: func() uint64 { return previous + 1 }}, state: state}
		next.startTimeline(false)
		require.GreaterOrEqual(t, next.state.EpochFloor, previous+uint64(epochGap))
		timelines, previous = next.state.Timelines, next.state.EpochFloor
	}
}
