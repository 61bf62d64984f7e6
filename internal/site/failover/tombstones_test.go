package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPromotedStandbyKeepsOnlyProvenRecordings(t *testing.T) {
	for name, test := range map[string]struct {
		hasRangeTombstones, isLossless bool
		remote, expected               wire.Timeline_TombstoneState
	}{
		"failover":                 {false, false, wire.Timeline_RECORDING, wire.Timeline_OBSOLETE},
		"switchover":               {false, true, wire.Timeline_RECORDING, wire.Timeline_RECORDING},
		"switchover after the end": {false, true, wire.Timeline_NONE, wire.Timeline_OBSOLETE},
		"end is marked by a row":   {true, false, wire.Timeline_RECORDING, wire.Timeline_RECORDING},
	} {
		listTimelines := func(state wire.Timeline_TombstoneState) []*wire.Timeline {
			return []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 100, Tombstones: state, HasRangeTombstones: test.hasRangeTombstones}}
		}
		next := &transition{Observation: Observation{Random: func() uint64 { return 3 }}, state: &wire.SiteState{
			Mode: &wire.Mode{Role: wire.Role_ROLE_FENCED_STANDBY, Timeline: 2}, SiteProcedure: &pb.Procedure{},
			Timelines: listTimelines(wire.Timeline_RECORDING), Remote: &wire.SiteSummary{Timelines: listTimelines(test.remote)},
		}}
		next.startTimeline(test.isLossless)
		require.Equal(t, test.expected, next.state.Timelines[1].Tombstones, name)
	}
}
