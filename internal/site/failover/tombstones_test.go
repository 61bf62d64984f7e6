package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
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

// A forced finalization lets a site at version 4 inherit a timeline of version 5.
func TestRangeTombstonesNeedVersion5OnEveryLaterTimeline(t *testing.T) {
	for name, test := range map[string]struct {
		deploymentVersion version.Deployment
		isLossless        bool
	}{
		"failover at version 4":   {version.V4, false},
		"switchover at version 4": {version.V4, true},
		"failover at version 5":   {version.V5, false},
		"switchover at version 5": {version.V5, true},
	} {
		t.Run(name, func(t *testing.T) {
			timelines := []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 100, Tombstones: wire.Timeline_RECORDING, HasRangeTombstones: true}}
			promote := func(timelines []*wire.Timeline, deploymentVersion version.Deployment, isLossless bool) []*wire.Timeline {
				next := &transition{Observation: Observation{Random: func() uint64 { return uint64(len(timelines) + 1) }}, state: &wire.SiteState{
					Mode: &wire.Mode{Role: wire.Role_ROLE_FENCED_STANDBY, Timeline: uint64(len(timelines))}, SiteProcedure: &pb.Procedure{},
					Timelines: timelines, DeploymentVersion: uint32(deploymentVersion),
				}}
				next.startTimeline(isLossless)
				return next.state.Timelines
			}
			timelines, isComplete := promote(timelines, test.deploymentVersion, test.isLossless), test.deploymentVersion == version.V5
			require.Equal(t, isComplete, ListRecordingTimelines(timelines, 0)[0].HasRangeTombstones, "range tombstones")
			require.Equal(t, isComplete, promote(timelines, version.V5, false)[1].Tombstones == wire.Timeline_RECORDING, "recording after a failover")
			inherited := DetachedSite{Cut: 200, PreviousTimelines: timelines}.listInheritedTimelines()
			require.Equal(t, isComplete, inherited[1].Tombstones == wire.Timeline_RECORDING, "recording after a detachment")
		})
	}
}
