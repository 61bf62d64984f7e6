package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

func TestFinalizeSucceedsOnlyAfterStandbyHasConfirmedVersion(t *testing.T) {
	east, west := newSites(t)
	east.state.DeploymentVersion, west.state.DeploymentVersion = uint32(version.V3), uint32(version.V3)
	observe := func(site *testSite) Observation {
		observation := site.observe()
		observation.Nodes = Nodes{LowestVersion: version.V4, HighestVersion: version.V4}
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
		require.True(t, east.state.Allows(version.V4))
	}
	procedure, err := finalize(true)
	require.NoError(t, err)
	require.Contains(t, procedure.Message, "until the other site has confirmed it")

	east.runBoth(time.Second)
	west.commitState(Advance(west.state, observe(west)))
	east.runBoth(time.Second)
	procedure, err = finalize(false)
	require.NoError(t, err)
	require.Contains(t, procedure.Message, "is 4 on both sites")
}
