package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestSiblingTimelinesIssueDifferentEpochs(t *testing.T) {
	members := []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}
	startTimeline := func(site string, ceiling kv.Epoch) kv.Epoch {
		state := &wire.SiteState{Site: site, Members: members, Mode: &wire.Mode{}, SiteProcedure: &pb.Procedure{}}
		next := &transition{Observation: Observation{EpochCeiling: ceiling, Random: func() uint64 { return 1 }}, state: state}
		next.startTimeline(false)
		require.GreaterOrEqual(t, kv.Epoch(next.state.EpochFloor), ceiling+epochGap)
		return kv.Epoch(next.state.EpochFloor)
	}
	// The sites may know different ceilings.
	ceilings := []kv.Epoch{0, 1 << 24, epochGap/2 - 1, epochGap / 2, epochGap, 3*epochGap + 5}
	for _, eastCeiling := range ceilings {
		for _, westCeiling := range ceilings {
			east, west := startTimeline("east", eastCeiling), startTimeline("west", westCeiling)
			require.GreaterOrEqual(t, max(east, west)-min(east, west), epochGap/2)
		}
	}
}

func TestFencedPrimarysLossWindowStartsAtTheOtherSitesPromotion(t *testing.T) {
	east, west := newSites(t)
	east.setLinkCut(true)
	east.runBoth(time.Minute)
	west.start(pb.ProcedureKind_PROMOTE)
	east.runBoth(time.Second)
	promotionTime := west.observe().WallTime
	east.setLinkCut(false)
	east.runBoth(time.Second)
	east.requireRole(wire.Role_ROLE_FENCED_PRIMARY)
	// The harness's clock stands still, so this is the state of a site that was down for an hour.
	east.state.Fence.WallTime += int64(time.Hour)
	east.setLinkCut(true)
	east.runBoth(time.Minute)
	east.start(pb.ProcedureKind_PROMOTE)
	require.Equal(t, promotionTime.Add(-wallTimeMargin).UnixMilli(), east.state.SiteProcedure.LossWindow.StartUnixMs)
}

func TestSwitchoverBackIsNotTakenForARepetition(t *testing.T) {
	east, west := newSites(t)
	east.start(pb.ProcedureKind_SWITCHOVER)
	for range 100 {
		if east.runBoth(stepTime); west.hasRole(wire.Role_ROLE_PRIMARY) {
			break
		}
	}
	west.requireRole(wire.Role_ROLE_PRIMARY)
	west.requireResult(pb.Procedure_RUNNING)
	require.ErrorAs(t, west.tryStart(pb.ProcedureKind_SWITCHOVER), new(TransientError))
	require.NoError(t, east.tryStart(pb.ProcedureKind_SWITCHOVER), "the old primary follows the running procedure")
	east.runBoth(time.Second)
	west.start(pb.ProcedureKind_SWITCHOVER)
	east.runBoth(time.Second)
	east.requireRole(wire.Role_ROLE_PRIMARY)
}

func TestRejoinPlanNamesNoUnreportedCommit(t *testing.T) {
	east, west := newSites(t)
	west.start(pb.ProcedureKind_PROMOTE)
	east.runBoth(time.Second)
	getPlan := func(observation Observation) string {
		_, procedure, err := Start(east.state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN, DryRun: true}, observation)
		require.NoError(t, err)
		return procedure.Message
	}
	observation := east.observe()
	require.Contains(t, getPlan(observation), "its last commit is at "+east.lastCommit.String())
	observation.Shards = Shards{PendingCount: 1}
	require.NotContains(t, getPlan(observation), "last commit")
}
