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

// observeWithoutLink gives the site members, storedVersion and no record. Its own process has the ID 7.
func (s *testSite) observeWithoutLink(storedVersion version.Deployment, limit wire.LimitState) Observation {
	s.state.DeploymentVersion, s.state.LimitState, s.state.Remote = uint32(storedVersion), limit, nil
	s.state.Members = []*wire.Member{{Id: 1, Site: s.state.Site}, {Id: 2, Site: s.other.state.Site}}
	observation := s.observe()
	observation.LinkSilence, observation.Remote = time.Minute, nil
	observation.Nodes = Nodes{LowestVersion: version.Latest, HighestVersion: version.Latest, Live: []*wire.NodeSettings{{Node: 1, ProcessId: 7}}}
	return observation
}

func TestMigratedPrimaryWithLiftedLimitIsNotAlone(t *testing.T) {
	for _, storedVersion := range []version.Deployment{0, version.V2, version.V3} {
		east, _ := newSites(t)
		observation := east.observeWithoutLink(storedVersion, wire.LimitState_LIMIT_SUSPENDED)
		east.commitState(Advance(east.state, observation))
		require.EqualValues(t, version.Oldest, east.state.DeploymentVersion)
		require.True(t, east.state.GetArbiterRecord().IsLeaseWaived())
		require.False(t, arbiter.IsPrimaryAlone(east.state, observation.Nodes.Live))

		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}
		_, _, err := Start(east.state, request, observation)
		require.ErrorAs(t, err, &OverrideError{})
		request.AllowUnreportedLoss = true
		next, _, err := Start(east.state, request, observation)
		require.NoError(t, err)
		require.True(t, arbiter.IsPrimaryAlone(next, observation.Nodes.Live))
	}
}

func TestNewPrimaryCreatesItsRecordWhenItStartsToServe(t *testing.T) {
	east, _ := newUnconnectedSites(t)
	observation := east.observeWithoutLink(0, wire.LimitState_LIMIT_AWAITING_STANDBY)
	east.commitState(Advance(east.state, observation))
	require.Nil(t, east.state.GetArbiterRecord())
	next, _, err := Start(east.state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true}, observation)
	require.NoError(t, err)
	require.EqualValues(t, version.Latest, next.DeploymentVersion)
	require.True(t, arbiter.IsPrimaryAlone(next, observation.Nodes.Live))
}

// A reinstatement after the standby's failed promotion must be able to name the site's claim.
func TestPrimaryThatWasMigratedWhileFencedGetsClaimID(t *testing.T) {
	east, _ := newSites(t)
	observation := east.observeWithoutLink(version.V3, wire.LimitState_LIMIT_ENFORCED)
	fenced := &transition{Observation: observation, state: east.state}
	fenced.fence(wire.Fence_SWITCHOVER)
	fenced.adoptRecord(&wire.ArbiterRecord{Term: 2, Generation: 1, ClaimId: 9, PrimarySite: "west"})
	require.NotZero(t, fenced.state.Arbitration.ClaimId)
	require.False(t, arbiter.IsHolder(fenced.state))
}
