package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The promotion that completes a recovery outlasts a restart of its site, so its override must end by itself.
func TestOverrideLastsWhileOneOfItsProcessesRuns(t *testing.T) {
	for liveProcessID, expected := range map[uint64]bool{2: true, 3: false} {
		change := &transition{state: &wire.SiteState{
			Site: "east", DeploymentVersion: uint32(version.V4),
			Members:       []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}},
			SiteProcedure: &pb.Procedure{Kind: pb.ProcedureKind_PROMOTE, State: pb.Procedure_RUNNING, AllowsUnreportedLoss: true},
			Arbitration:   &wire.Arbitration{Record: &wire.ArbiterRecord{}, OverrideProcessIds: []uint64{1, 2}},
		}}
		change.Nodes.Live = []*wire.NodeSettings{{ProcessId: liveProcessID}}
		change.advanceOverride()
		require.Equal(t, expected, change.state.SiteProcedure.AllowsUnreportedLoss, "process %d is live", liveProcessID)
	}
}
