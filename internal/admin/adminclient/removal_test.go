package adminclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestRemovalIsCheckedWithoutControlLeader(t *testing.T) {
	standby := &pb.SiteStatus{Site: "west", NodeId: 4, ReplicaCount: 1, Nodes: []*pb.NodeStatus{{Id: 4}, {Id: 5}}}
	replies := []Reply{{Status: &pb.SiteStatus{Site: "east", NodeId: 1, Nodes: []*pb.NodeStatus{{Id: 1}}}}, {Status: standby}}
	request := &pb.ProcedureRequest{Nodes: []*pb.NodeDescription{{Id: 5}}}
	require.NoError(t, checkRemovalRequest(replies, "west", request))
	require.ErrorContains(t, checkRemovalRequest(replies, "east", request), `node 5 belongs to site "west"`)
	standby.ReplicaCount = 2
	require.ErrorContains(t, checkRemovalRequest(replies, "west", request), "would have 1 nodes for 2 replicas")
}
