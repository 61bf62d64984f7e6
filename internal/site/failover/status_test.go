package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPromotionAdvisesMoreReplicasOnlyUntilTheyAreSet(t *testing.T) {
	state := &wire.SiteState{Mode: &wire.Mode{Role: wire.Role_ROLE_PRIMARY}, ReplicaCount: 1}
	state.SiteProcedure = &pb.Procedure{Message: "promoted" + (&transition{state: state}).describeRedundancy()}
	require.Contains(t, DescribeSiteProcedure(state).Message, "set-replicas")
	state.ReplicaCount = 3
	require.Equal(t, "promoted", DescribeSiteProcedure(state).Message)
}
