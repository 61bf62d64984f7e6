package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

func newSplitSite(t *testing.T) *testSite {
	return newSiteAtVersion(t, config.Primary, 3, version.Latest, func(state *wire.SiteState) {
		state.Mode.Role = wire.Role_ROLE_FENCED_PRIMARY
		state.Fence = &wire.Fence{Cause: wire.Fence_LOST_HISTORY, SplitShards: []uint32{0}}
	})
}

// Two majorities can depose each other's control leaders before any has warmed up or has the reports of the shards.
func TestNewLeaderRefusesPromotionOfSplitSite(t *testing.T) {
	s := newSplitSite(t)
	procedure := s.runProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowUnreportedLoss: true})
	require.Equal(t, pb.Procedure_FAILED, procedure.State)
	require.Contains(t, procedure.Message, failover.DetachAdvice)
	node := s.getLeader()
	require.Less(t, node.env.Now()-node.agent.leader.startedAt, timing.ControlWarmUpTime)
}

func TestNewLeaderRefusesAnyProcedureOfSplitSite(t *testing.T) {
	s := newSplitSite(t)
	require.Equal(t, pb.Procedure_FAILED, s.runProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}).State)
	node := s.getLeader()
	require.Less(t, node.env.Now()-node.agent.leader.startedAt, timing.ControlWarmUpTime)
}
