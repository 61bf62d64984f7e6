package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestOnlyTheFlagWaivesTheRestoreOfSomeShards(t *testing.T) {
	state := &wire.SiteState{
		Version: 1, Site: "east", Mode: &wire.Mode{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timeline: 1}, Timelines: []*wire.Timeline{{Id: 1}},
		Shards: []*wire.Placement{{Nodes: []uint32{1}}, {Nodes: []uint32{2}}}, ReplicaCount: 1, DeploymentVersion: uint32(version.V3),
		LimitState: wire.LimitState_LIMIT_NO_STANDBY, LimitLiftedReason: "no standby", HasStartedShards: true,
	}
	observation := Observation{LinkSilence: time.Hour}
	observation.Nodes.RestoredProcessIDs = []uint64{7}
	isWaivedWithoutOperator := func(shards Shards) bool {
		observation.Shards = shards
		current := state
		for next := state; next != nil; next = Advance(current, observation) {
			current = next
		}
		return len(current.WaivedProcessIds) > 0
	}
	require.True(t, isWaivedWithoutOperator(Shards{}))
	require.True(t, isWaivedWithoutOperator(Shards{RestoredCount: 2}))
	require.False(t, isWaivedWithoutOperator(Shards{PendingCount: 1}))
	require.False(t, isWaivedWithoutOperator(Shards{RestoredCount: 1}))

	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}
	_, _, err := Start(state, request, observation)
	require.ErrorContains(t, err, "--allow-partial-transactions")
	request.AllowPartialTransactions = true
	next, _, err := Start(state, request, observation)
	require.NoError(t, err)
	require.Equal(t, []uint64{7}, next.WaivedProcessIds)
}
