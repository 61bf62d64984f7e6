package failover

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStandbyThatNeverHeardPrimaryWaitsForLease(t *testing.T) {
	for _, stateVersion := range []version.Deployment{version.V2, version.V3} {
		for silence, expected := range map[time.Duration]time.Duration{time.Minute: 0, math.MaxInt64: timing.ComputeMaxLeaseWait(lagLimit)} {
			_, west := newSites(t)
			west.state.DeploymentVersion = uint32(stateVersion)
			west.state.Remote.LagLimit = &wire.LagLimit{AllowsStaleReads: stateVersion == version.V3}
			observation := west.observe()
			observation.LinkSilence, observation.Nodes = silence, Nodes{LowestVersion: version.V3, LowestLagLimit: lagLimit}
			wait := (&transition{Observation: observation, state: west.state}).computeLeaseWait()
			require.Equal(t, expected, wait, "version %d, silence %v", stateVersion, silence)
		}
	}
}

func TestFinalizationWithSilentStandbyWarnsOfReads(t *testing.T) {
	east, _ := newSites(t)
	east.state.Members = []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}
	observation := east.observe()
	observation.LinkSilence, observation.Nodes = time.Minute, Nodes{LowestVersion: version.V3, HighestVersion: version.V3}
	_, procedure, err := Start(east.state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_FINALIZE_UPGRADE, Force: true, DryRun: true}, observation)
	require.NoError(t, err)
	require.Contains(t, procedure.Message, "reads stop")
}
