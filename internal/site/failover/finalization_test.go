package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestFinalizeSucceedsOnlyAfterStandbyHasConfirmedVersion(t *testing.T) {
	east, west := newSites(t)
	east.state.DeploymentVersion, west.state.DeploymentVersion = uint32(version.V4), uint32(version.V4)
	observe := func(site *testSite) Observation {
		observation := site.observe()
		observation.Nodes = Nodes{LowestVersion: version.V5, HighestVersion: version.V5}
		return observation
	}
	finalize := func(isForced bool) (*pb.Procedure, error) {
		next, procedure, err := Start(east.state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_FINALIZE_UPGRADE, Force: isForced}, observe(east))
		east.commitState(next)
		return procedure, err
	}
	for range 2 {
		_, err := finalize(false)
		require.ErrorAs(t, err, &TransientError{})
		require.True(t, east.state.Allows(version.V5))
	}
	procedure, err := finalize(true)
	require.NoError(t, err)
	require.Contains(t, procedure.Message, "until the other site has confirmed it")

	east.runBoth(time.Second)
	west.commitState(Advance(west.state, observe(west)))
	east.runBoth(time.Second)
	procedure, err = finalize(false)
	require.NoError(t, err)
	require.Contains(t, procedure.Message, "is 5 on both sites")
}

func TestFinalizeChecksWitnessAndLag(t *testing.T) {
	for name, test := range map[string]struct {
		modify             func(*wire.SiteState, *Observation)
		expected           string
		isRefusedWithForce bool
	}{
		"old witness":    {func(_ *wire.SiteState, o *Observation) { o.Arbiters.Witness.BinaryVersion = 0 }, "the witness supports only deployment version 4", true},
		"silent witness": {func(_ *wire.SiteState, o *Observation) { o.Arbiters.Witness = nil }, "the witness is silent", false},
		"lag under a lifted limit": {func(state *wire.SiteState, o *Observation) {
			state.LimitState, o.Lag = wire.LimitState_LIMIT_SUSPENDED, lagLimit
		}, "the standby has not caught up", false},
		"standby": {func(state *wire.SiteState, _ *Observation) { state.Mode.Role = wire.Role_ROLE_STANDBY }, "run the command on the primary", false},
	} {
		t.Run(name, func(t *testing.T) {
			east, _ := newSites(t)
			state, observation := east.state, east.observe()
			state.DeploymentVersion, state.Witness = uint32(version.V4), &pb.WitnessAddress{PeerAddress: "witness:1"}
			state.Members = []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}
			observation.Nodes = Nodes{LowestVersion: version.V5, HighestVersion: version.V5}
			observation.Arbiters.Witness = &wire.ArbiterReply{BinaryVersion: uint32(version.V5)}
			finalize := func(isForced bool) error {
				_, _, err := Start(state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_FINALIZE_UPGRADE, Force: isForced, DryRun: true}, observation)
				return err
			}
			require.NoError(t, finalize(false))
			test.modify(state, &observation)
			require.ErrorContains(t, finalize(false), test.expected)
			require.Equal(t, test.isRefusedWithForce, finalize(true) != nil)
		})
	}
}
