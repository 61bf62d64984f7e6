package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// observeUnfinalized returns the observation of a site at version 3 that has the new binary, and whose other site is silent.
func (s *testSite) observeUnfinalized() Observation {
	s.state.DeploymentVersion = uint32(version.V3)
	observation := s.observe()
	observation.LinkSilence, observation.Remote = time.Minute, nil
	observation.Nodes = Nodes{LowestVersion: version.V4, HighestVersion: version.V4, Silent: []kv.NodeID{9}}
	return observation
}

func TestUnsafeStepsWaitForFinalizationInAnyRole(t *testing.T) {
	for step, test := range map[string]struct {
		request               *pb.ProcedureRequest
		isStandby, isRestored bool
	}{
		"serving from unchecked restored disks": {request: &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, isRestored: true},
		"unchecked restored disks":              {request: &pb.ProcedureRequest{Kind: pb.ProcedureKind_ATTACH_STANDBY}, isRestored: true},
		"without the standby":                   {request: &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true}},
		"lag limit may be lifted":               {request: &pb.ProcedureRequest{Kind: promote, Force: true, AllowUnreportedLoss: true}, isStandby: true},
	} {
		t.Run(step, func(t *testing.T) {
			site, west := newSites(t)
			if test.isStandby {
				site, west.state.Remote.LimitState = west, wire.LimitState_LIMIT_SUSPENDED
			}
			observation := site.observeUnfinalized()
			if test.isRestored {
				observation.Shards.RestoredCount, observation.Nodes.RestoredProcessIDs = 1, []uint64{7}
			}
			next, _, err := Start(site.state, test.request, observation)
			require.Nil(t, next)
			require.ErrorContains(t, err, step+" needs deployment version 4")

			finalization := &pb.ProcedureRequest{Kind: pb.ProcedureKind_FINALIZE_UPGRADE}
			_, _, err = Start(site.state, finalization, observation)
			require.ErrorContains(t, err, "pass --force")
			finalization.Force = true
			next, _, err = Start(site.state, finalization, observation)
			require.NoError(t, err)
			require.NoError(t, (&transition{Observation: observation, state: next}).requireFinalization(test.request))
		})
	}
}

func TestPromotionUnderEnforcedLimitNeedsNoFinalization(t *testing.T) {
	_, west := newSites(t)
	_, _, err := Start(west.state, &pb.ProcedureRequest{Kind: promote, Force: true}, west.observeUnfinalized())
	require.NoError(t, err)
}

// Release cf0baf1d can open a migrated directory, and would otherwise return to the stored version.
func TestStoredVersionRisesToOldest(t *testing.T) {
	east, _ := newSites(t)
	observation := east.observeUnfinalized()
	observation.Shards.HasData = true
	east.state.DeploymentVersion, east.state.Remote.DeploymentVersion = uint32(version.V2), uint32(version.V2)
	require.EqualValues(t, version.Oldest, Advance(east.state, observation).DeploymentVersion)
}
