package adminclient

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

type orderRecorder struct {
	primaryStub
	orders chan *plimsollv1.ReformGroupsRequest
}

func (r orderRecorder) ReformGroups(_ context.Context, order *plimsollv1.ReformGroupsRequest) (*plimsollv1.ReformGroupsResponse, error) {
	r.orders <- order
	return &plimsollv1.ReformGroupsResponse{}, nil
}

// The nodes 2 and 3 are declared lost, and run again. Only node 2 has a control leader.
func TestRecoveryOrderReachesActiveLostNode(t *testing.T) {
	t.Parallel()
	var config client.Config
	var recorders []orderRecorder
	for index, controlLeader := range []uint32{1, 1, 0} {
		recorder := orderRecorder{orders: make(chan *plimsollv1.ReformGroupsRequest, 2), primaryStub: primaryStub{status: &plimsollv1.SiteStatus{
			Site: "east", Role: plimsollv1.SiteRole_PRIMARY, NodeId: uint32(index + 1), ControlLeader: controlLeader,
			Nodes: []*plimsollv1.NodeStatus{{Id: 1}, {Id: 2}, {Id: 3}},
		}}}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		plimsollv1.RegisterAdminServer(server, recorder)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		config.Endpoints, recorders = append(config.Endpoints, listener.Addr().String()), append(recorders, recorder)
	}
	require.NoError(t, RecoverQuorums(t.Context(), config, &plimsollv1.ReformGroupsRequest{LostNodes: []uint32{2, 3}}, time.Time{}, func(Reply) bool { return true }))
	for _, recorder := range recorders[:2] {
		require.Len(t, recorder.orders, 1, "node %d", recorder.status.NodeId)
		require.Equal(t, []uint32{3}, (<-recorder.orders).LostNodes)
	}
	require.Empty(t, recorders[2].orders)
}
