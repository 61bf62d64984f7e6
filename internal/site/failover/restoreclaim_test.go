package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
)

// newSitesWithInstances is newSitesWithRecord at the latest deployment version.
func newSitesWithInstances(t *testing.T) (primary, standby *testSite) {
	primary, standby = newSitesWithRecord(t)
	for _, site := range []*testSite{primary, standby} {
		site.state.DeploymentVersion, site.state.Control = uint32(version.Latest), &wire.Placement{Nodes: []uint32{1, 2, 3}}
	}
	require.Equal(t, standby.state.InstanceId, standby.state.GetArbiterRecord().GetStandbyInstanceId())
	return primary, standby
}

// adoptRestoreClaim gives standby the record that a copy of its primary has proposed.
func adoptRestoreClaim(standby *testSite) {
	next := standby.state.CloneSuccessor()
	arbiter.Adopt(next.Arbitration, arbiter.NewSuccessor(next.Arbitration, func(record *wire.ArbiterRecord) {
		record.Term, record.ClaimId, record.OriginalClaimId = record.Term+1, 77, record.ClaimId
	}))
	standby.commitState(next)
}

func TestDeposedOriginalsNeverResume(t *testing.T) {
	primary, standby := newSitesWithInstances(t)
	adoptRestoreClaim(standby)
	primary.runBoth(5 * time.Second)
	require.True(t, hasLostHistoryFence(primary.state), "the originals have the fence {%v}", primary.state.Fence)
	require.EqualValues(t, 77, standby.state.GetArbiterRecord().ClaimId)
	require.False(t, (&transition{state: standby.state}).hasRemoteStoppedServing(), "a promotion would not wait for the lease of the copies")
}

func TestStandbyConfirmsRestoreClaimOnlyOnceEveryGrantorHasIt(t *testing.T) {
	_, standby := newSitesWithInstances(t)
	standby.state.Shards[0].Nodes = []uint32{3}
	adoptRestoreClaim(standby)
	observation := standby.observe()
	require.Zero(t, Advance(standby.state, observation).GetArbitration().GetExclusiveClaimId())
	observation.Nodes.HaveCurrentState = true
	require.EqualValues(t, 77, Advance(standby.state, observation).GetArbitration().GetExclusiveClaimId())
}

// `node recover` and a repeated promotion propose a claim, and hold no record meanwhile.
func TestNextClaimOfRestoredPrimaryIsNoDeposition(t *testing.T) {
	primary, standby := newSitesWithInstances(t)
	adoptRestoreClaim(standby)
	primary.state.Arbitration = &wire.Arbitration{Record: standby.state.GetArbiterRecord(), ClaimId: 77}
	next := &transition{Observation: primary.observe(), state: primary.state}
	next.proposeChange(next.newClaim(primary.state.Mode.Timeline, false))
	next.advanceArbitration()
	require.Nil(t, next.state.Fence)
}

// A copy from before deployment version 5 has replicated no such mark when it learns of that version.
func TestRestoredPrimaryNeedsClaimBeforeItHasMarkedItsVote(t *testing.T) {
	primary, _ := newSitesWithInstances(t)
	observation := primary.observe()
	observation.Shards.Restored, observation.Nodes = RestoredGroups{ShardCount: 1, HasControlGroup: true}, Nodes{RestoredProcessIDs: []uint64{5}}
	next := Advance(primary.state, observation)
	require.Empty(t, next.WaivedProcessIds)
	require.NotZero(t, next.Arbitration.GetProposal().GetOriginalClaimId())
}

func TestRestoredStandbyIsPromotedOnlyAbovePrimaryThatHasLostHistory(t *testing.T) {
	primary, standby := newSitesWithInstances(t)
	primary.historyCheck = wire.HistoryCheck_HISTORY_LOST
	primary.runBoth(time.Second)
	observation := standby.observe()
	observation.Shards.Restored.ShardCount = 1
	promote := func(allowsUnreportedLoss bool) (*pb.Procedure, error) {
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: allowsUnreportedLoss}
		_, procedure, err := Start(standby.state, request, observation)
		return procedure, err
	}
	_, err := promote(false)
	require.ErrorAs(t, err, new(OverrideError))
	procedure, err := promote(true)
	require.NoError(t, err)
	require.Equal(t, pb.LossWindow_OPEN_ENDED, procedure.LossWindow.Bound)

	standby.state.Remote.Fence.LastCommitTimestamp = uint64(observation.Shards.ResolvedTimestamp) + 1
	_, err = promote(true)
	require.ErrorContains(t, err, "restored disks")
}

func TestOverrideAcceptsPartlyRestoredShardsOnlyAfterTheStandbysCheck(t *testing.T) {
	primary, _ := newSitesWithInstances(t)
	primary.state.Shards = append(primary.state.Shards, primary.state.Shards[0])
	observation := primary.observe()
	observation.Shards.Restored.ShardCount, observation.Nodes.RestoredProcessIDs, observation.Shards.Restored.HasControlGroup = 1, []uint64{5}, true
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true}
	_, _, err := Start(primary.state, request, observation)
	require.NoError(t, err)

	observation.LinkSilence = time.Hour
	_, _, err = Start(primary.state, request, observation)
	require.ErrorContains(t, err, "on copied or restored disks")
}
