package failover

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestNothingWaivesTheRestoreOfSomeShards(t *testing.T) {
	state := &wire.SiteState{
		Version: 1, Site: "east", Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}},
		Shards: []*wire.Placement{{Nodes: []uint32{1}}, {Nodes: []uint32{2}}}, ReplicaCount: 1, DeploymentVersion: uint32(version.V4),
		LimitState: wire.LimitState_LIMIT_NO_STANDBY, LimitLiftedReason: "no standby", HasStartedShards: true,
	}
	observation := Observation{LinkSilence: time.Hour, Random: rand.Uint64}
	observation.Nodes.RestoredProcessIDs = []uint64{7}
	isWaivedWithoutOperator := func(shards Shards) bool {
		observation.Shards = shards
		current := state
		for next := state; next != nil; next = Advance(current, observation) {
			current = next
		}
		return len(current.WaivedProcessIds) > 0
	}
	require.True(t, isWaivedWithoutOperator(Shards{}))
	require.True(t, isWaivedWithoutOperator(Shards{Restored: RestoredGroups{ShardCount: 2}}))
	require.False(t, isWaivedWithoutOperator(Shards{PendingCount: 1}))
	require.False(t, isWaivedWithoutOperator(Shards{Restored: RestoredGroups{ShardCount: 1}}))

	_, _, err := Start(state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true}, observation)
	require.ErrorContains(t, err, "site detach")
}

func TestWhollyRestoredSiteIsWaivedOnlyIfItsShardsMatch(t *testing.T) {
	// All shards are on the same nodes.
	placed := &wire.Placement{Nodes: []uint32{1, 2, 3}}
	state := &wire.SiteState{
		Version: 1, Site: "east", Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}},
		Shards: []*wire.Placement{placed, placed}, ReplicaCount: 3, DeploymentVersion: uint32(version.V4),
		LimitState: wire.LimitState_LIMIT_NO_STANDBY, LimitLiftedReason: "no standby", HasStartedShards: true,
	}
	fenced := state.CloneVT()
	fenced.Mode.Role, fenced.Fence = wire.Role_ROLE_FENCED_PRIMARY, &wire.Fence{Cause: wire.Fence_PROMOTION}
	for _, comparison := range []RestoreComparison{{}, {PendingCount: 1}, {CompleteUpTo: new(uint64(5)), HasMismatch: true}} {
		observation := Observation{LinkSilence: time.Hour, Shards: Shards{Restored: RestoredGroups{ShardCount: 2}, Restore: comparison}, Random: func() uint64 { return 1 }}
		observation.Nodes.RestoredProcessIDs = []uint64{7}
		_, _, err := Start(state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, observation)
		require.Equal(t, comparison.IsWhole(), err == nil, "suspension with %+v: %v", comparison, err)
		_, _, err = Start(fenced, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true}, observation)
		require.ErrorContains(t, err, DetachAdvice, "promotion with %+v", comparison)
	}
}

func TestRecoveryOfRestoredSiteGoesBackToTheOldestCopy(t *testing.T) {
	state := &wire.SiteState{Shards: []*wire.Placement{{}, {}}, LimitState: wire.LimitState_LIMIT_NO_STANDBY, Fence: &wire.Fence{Cause: wire.Fence_LOST_HISTORY, HasRecoveredShards: true}}
	observation := Observation{Shards: Shards{ResolvedTimestamp: 9, Restored: RestoredGroups{ShardCount: 2}, Restore: RestoreComparison{CompleteUpTo: new(uint64(5)), HasMismatch: true}}}
	observation.Nodes.RestoredProcessIDs = []uint64{7}
	cut, err := (&transition{Observation: observation, state: state}).findRecoveryFork()
	require.NoError(t, err)
	require.EqualValues(t, 5, cut)
}

func newRestoredSite() (*wire.SiteState, Observation) {
	state := &wire.SiteState{
		Version: 1, Site: "east", Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}},
		Shards: []*wire.Placement{{Nodes: []uint32{1}}}, ReplicaCount: 1, DeploymentVersion: uint32(version.V4),
		LimitState: wire.LimitState_LIMIT_NO_STANDBY, LimitLiftedReason: "no standby", HasStartedShards: true,
	}
	observation := Observation{LinkSilence: time.Hour, Shards: Shards{Restored: RestoredGroups{ShardCount: 1}}, EpochCeiling: 100, Random: rand.Uint64}
	observation.Nodes.RestoredProcessIDs = []uint64{7}
	return state, observation
}

func TestEachWaiverStartsTimeline(t *testing.T) {
	state, observation := newRestoredSite()
	for _, request := range []*pb.ProcedureRequest{
		{Kind: pb.ProcedureKind_SUSPEND_STANDBY},
		{Kind: pb.ProcedureKind_ATTACH_STANDBY, Nodes: []*pb.NodeDescription{{Id: 2, Site: "west", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", CrossSitePeerAddress: "127.0.0.1:3"}}},
	} {
		next, _, err := Start(state, request, observation)
		require.NoError(t, err)
		require.NotEqual(t, state.GetClientTimeline(), next.GetClientTimeline(), request.Kind)
	}
	next := Advance(state, observation)
	require.Equal(t, observation.Nodes.RestoredProcessIDs, next.WaivedProcessIds, "a site without a standby needs no command")
	require.NotEqual(t, state.GetClientTimeline(), next.GetClientTimeline())
}

// An ID expires with its timeline, so neither the age of the copy nor an earlier restore of it matters.
func TestWaiverOfOldCopyExpiresEarlierIDs(t *testing.T) {
	state, observation := newRestoredSite()
	earlierTimelines := state.ListClientTimelines()
	for range 2 {
		next, _, err := Start(state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, observation)
		require.NoError(t, err)
		require.NotContains(t, earlierTimelines, next.GetClientTimeline())
		earlierTimelines = append(earlierTimelines, next.GetClientTimeline())
	}
}

func TestCopyFromBeforeAnAttachmentNeedsTheOverride(t *testing.T) {
	state, observation := newRestoredSite()
	observation.Nodes.MayHaveMissedAttachment = true
	require.Empty(t, Advance(state, observation).GetWaivedProcessIds())
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}
	_, _, err := Start(state, request, observation)
	require.ErrorContains(t, err, "may be older than `plimsoll standby attach`")
	require.ErrorAs(t, err, &OverrideError{}, "the command sends the flag only after such a refusal")
	request.AllowUnreportedLoss = true
	next, _, err := Start(state, request, observation)
	require.NoError(t, err)
	require.Equal(t, observation.Nodes.RestoredProcessIDs, next.WaivedProcessIds)
}

func TestRestoredSingleSiteNeedsOverride(t *testing.T) {
	advice := wire.FormatOverrideCommand("standby suspend")
	attachment := &pb.ProcedureRequest{Kind: pb.ProcedureKind_ATTACH_STANDBY, Nodes: []*pb.NodeDescription{
		{Id: 2, Site: "west", PeerAddress: "127.0.0.1:1", ClientAddress: "127.0.0.1:2", CrossSitePeerAddress: "127.0.0.1:3"},
	}}
	for _, groups := range []RestoredGroups{{ShardCount: 1}, {HasControlGroup: true}, {}} {
		state, observation := newRestoredSite()
		state.DeploymentVersion, observation.Shards.Restored = uint32(version.V5), groups
		advanced := state
		for next := state; next != nil; next = Advance(advanced, observation) {
			advanced = next
		}
		if groups.IsEmpty() {
			require.Equal(t, observation.Nodes.RestoredProcessIDs, advanced.WaivedProcessIds, "a restored minority needs no command")
			require.Empty(t, DescribeRestoreClaim(state, observation))
			continue
		}
		require.Empty(t, advanced.WaivedProcessIds, "%+v", groups)
		require.Contains(t, DescribeRestoreClaim(advanced, observation), advice)
		for _, request := range []*pb.ProcedureRequest{{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, attachment} {
			_, _, err := Start(advanced, request, observation)
			require.ErrorContains(t, err, advice, request.Kind)
			require.ErrorAs(t, err, &OverrideError{}, request.Kind)
		}
		next, _, err := Start(advanced, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true}, observation)
		require.NoError(t, err)
		require.Equal(t, observation.Nodes.RestoredProcessIDs, next.WaivedProcessIds)
		require.NotEqual(t, state.GetClientTimeline(), next.GetClientTimeline())

		observation.Nodes.RestoredProcessIDs = []uint64{8}
		require.Contains(t, DescribeRestoreClaim(next, observation), advice, "the override does not cover a later copy")
	}
}
