package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

// The first report of the recovered shard is also the last one that the promotion awaits.
func TestRecoveryWaitsForRollbackFloorsAfterLateReport(t *testing.T) {
	const fenceID, recoveredUpTo = 7, 50
	for floor, expectedTimelineCount := range map[uint64]int{recoveredUpTo: 2, recoveredUpTo + 1: 1} {
		s := newSite(t, config.Primary, 3, removeOtherSite, func(state *wire.SiteState) {
			state.Mode.Role = wire.Role_ROLE_FENCED_PRIMARY
			state.Fence = &wire.Fence{Id: fenceID, Cause: wire.Fence_LOST_HISTORY, IsRecovery: true}
			state.SiteProcedure = &pb.Procedure{Id: 1, Kind: pb.ProcedureKind_PROMOTE, State: pb.Procedure_RUNNING, AllowsUnreportedLoss: true}
		})
		reportRecovery := func() {
			s.report(100, 100, func(shards []*wire.ShardReport) { shards[0].RecoveredUpTo = new(uint64(recoveredUpTo)) })
			s.advance(200 * time.Millisecond)
		}
		leader := s.getLeader()
		reportRecovery()
		require.Len(t, leader.agent.state.Timelines, 1, "the site has forked before any replica reported its floor")

		floors := &wire.RollbackFloors{FenceId: fenceID}
		for shard := range uint32(testShardCount) {
			floors.Replicas = append(floors.Replicas, &wire.RollbackFloors_Replica{Shard: shard, Floor: floor})
		}
		s.route(3, leader.id, floors)
		reportRecovery()
		require.Len(t, leader.agent.state.Timelines, expectedTimelineCount, "floor %d", floor)
	}
}
