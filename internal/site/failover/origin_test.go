package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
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
