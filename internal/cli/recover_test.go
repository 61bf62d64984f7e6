package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

func TestPrimaryIsRecoveredOnlyWithCurrentMajorities(t *testing.T) {
	isRecovered := func(voters, synchronized []uint32) bool {
		shards := []*pb.ShardStatus{{Leader: 1, Voters: voters, Synchronized: synchronized}}
		return new(recoverCommand).isRecovered(adminclient.Reply{Status: &pb.SiteStatus{Role: pb.SiteRole_PRIMARY, Available: true, Shards: shards}})
	}
	require.False(t, isRecovered([]uint32{1, 2, 3}, []uint32{1}))
	require.False(t, isRecovered([]uint32{1, 2}, []uint32{1}))
	require.True(t, isRecovered([]uint32{1, 2, 3}, []uint32{1, 3}))
	require.True(t, isRecovered([]uint32{1}, nil))
}

func TestRecoveryAdviceExcludesRejoinedNodes(t *testing.T) {
	require.Empty(t, new(recoverCommand).formatLostNodeAdvice())
	require.Contains(t, (&recoverCommand{lostNodes: []uint32{3, 4}}).formatLostNodeAdvice(), "node 3,4, but no node that `plimsoll status` has since shown as up")
}
