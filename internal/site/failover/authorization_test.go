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

func newSitesWithRecord(t *testing.T) (east, west *testSite) {
	east, west = newUnconnectedSites(t)
	for index, state := range []*wire.SiteState{east.state, west.state} {
		state.DeploymentVersion, state.InstanceId = uint32(version.V4), uint64(index+1)
		state.Members = []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}
	}
	east.runBoth(time.Second)
	require.Equal(t, "east", west.state.GetArbiterRecord().GetPrimarySite())
	return east, west
}

func TestReplacedStandbyIsNotPromotedThroughWitness(t *testing.T) {
	_, west := newSitesWithRecord(t)
	west.setLinkCut(true)
	west.runBoth(2 * time.Second)
	record, observation := west.state.GetArbiterRecord(), west.observe()
	record.WitnessSession, observation.Arbiters.Witness = 1, &wire.ArbiterReply{Session: 1, Record: record}
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}
	_, _, err := Start(west.state, request, observation)
	require.NoError(t, err)

	record.StandbyInstanceId = 0
	_, _, err = Start(west.state, request, observation)
	require.ErrorAs(t, err, new(OverrideError))
}

func TestPrimaryReclaimsRecordOnlyFromStandbyThatRemembersItsClaim(t *testing.T) {
	for remembersClaim, expected := range map[bool]wire.Role{true: wire.Role_ROLE_PRIMARY, false: wire.Role_ROLE_FENCED_PRIMARY} {
		east, west := newSitesWithRecord(t)
		claimant := &transition{Observation: west.observe(), state: west.state}
		claimant.decideAlone(claimant.newClaim(west.state.Mode.Timeline, true))
		if !remembersClaim {
			claimant.state.Arbitration.ClaimId = 0
		}
		west.commitState(claimant.state)
		east.runBoth(time.Second)
		east.requireRole(expected)
		require.Equal(t, remembersClaim, arbiter.IsHolder(east.state))
	}
}

func TestRestoredPrimaryEnforcesLimitThatHasReturned(t *testing.T) {
	east, _ := newSitesWithRecord(t)
	east.state.LimitState, east.state.LimitLiftedReason = wire.LimitState_LIMIT_SUSPENDED, "suspended by an operator"
	east.step()
	east.requireLimit(wire.LimitState_LIMIT_ENFORCED)
}
