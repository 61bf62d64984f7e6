package adminclient

import (
	"context"
	"net"
	"slices"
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

// recordOrders runs RecoverQuorums with the lost nodes 2 and 3 against nodes with statuses. It returns each node's order, or nil.
func recordOrders(t *testing.T, statuses ...*plimsollv1.SiteStatus) (lostNodesByOrder [][]uint32) {
	var config client.Config
	var recorders []orderRecorder
	for index, status := range statuses {
		status.Site, status.NodeId = "east", uint32(index+1)
		recorder := orderRecorder{orders: make(chan *plimsollv1.ReformGroupsRequest, 2), primaryStub: primaryStub{status: status}}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		plimsollv1.RegisterAdminServer(server, recorder)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		config.Endpoints, recorders = append(config.Endpoints, listener.Addr().String()), append(recorders, recorder)
	}
	require.NoError(t, RecoverQuorums(t.Context(), config, &plimsollv1.ReformGroupsRequest{LostNodes: []uint32{2, 3}}, time.Time{}, func(Reply) bool { return true }))
	for _, recorder := range recorders {
		var lostNodes []uint32
		if len(recorder.orders) > 0 {
			order := <-recorder.orders
			require.ElementsMatch(t, []uint32{2, 3}, slices.Concat(order.LostNodes, order.ActiveLostNodes), "the nodes that the order gives up")
			lostNodes = order.LostNodes
		}
		lostNodesByOrder = append(lostNodesByOrder, lostNodes)
	}
	return lostNodesByOrder
}

// The nodes 2 and 3 are declared lost, and run again.
func TestRecoveryOrderReachesActiveLostNode(t *testing.T) {
	t.Parallel()
	newStatus := func(controlLeader uint32, second, third *plimsollv1.NodeStatus) *plimsollv1.SiteStatus {
		second, third = second.CloneVT(), third.CloneVT()
		second.Id, third.Id = 2, 3
		return &plimsollv1.SiteStatus{Role: plimsollv1.SiteRole_PRIMARY, ControlLeader: controlLeader, Nodes: []*plimsollv1.NodeStatus{{Id: 1}, second, third}}
	}
	heard, dead, neverHeard := &plimsollv1.NodeStatus{Alive: true, UptimeMs: 1}, &plimsollv1.NodeStatus{UptimeMs: 1}, &plimsollv1.NodeStatus{Alive: true}
	leaderless, expected := func() *plimsollv1.SiteStatus { return newStatus(0, heard, heard) }, [][]uint32{{3}, {3}, nil}
	require.Equal(t, expected, recordOrders(t, newStatus(1, dead, dead), newStatus(1, heard, heard), leaderless()), "only node 2 has a control leader")
	require.Equal(t, expected, recordOrders(t, newStatus(0, heard, dead), leaderless(), leaderless()), "node 3 is cut off")
	require.Equal(t, expected, recordOrders(t, newStatus(0, heard, neverHeard), leaderless(), leaderless()), "node 3 has sent no heartbeat")
	require.Equal(t, expected, recordOrders(t, leaderless(), leaderless(), &plimsollv1.SiteStatus{}), "node 3 has no state")
}

func TestRecoveryTimeoutNamesDeadNodesOutsideOrder(t *testing.T) {
	t.Parallel()
	site := &plimsollv1.SiteStatus{Nodes: []*plimsollv1.NodeStatus{{Id: 1, Alive: true}, {Id: 2}, {Id: 3}}}
	require.ErrorContains(t, newRecoveryTimeoutError(site, []uint32{3}), "the nodes [2] do not answer")
	require.NotContains(t, newRecoveryTimeoutError(site, []uint32{2, 3}).Error(), "--lost")
}
