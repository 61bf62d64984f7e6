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

type promotedNode struct {
	plimsollv1.UnimplementedAdminServer
}

func (promotedNode) GetStatus(context.Context, *plimsollv1.GetStatusRequest) (*plimsollv1.SiteStatus, error) {
	return &plimsollv1.SiteStatus{Site: "west", OtherSite: "east", Role: plimsollv1.SiteRole_PRIMARY, Available: true}, nil
}

func TestLookupThatNeverEndsDoesNotDelayTheOtherSitesReply(t *testing.T) {
	defaultResolver := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = defaultResolver })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		<-t.Context().Done()
		return nil, net.ErrClosed
	}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	plimsollv1.RegisterAdminServer(server, promotedNode{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	// gRPC gives up a lookup after 20 s.
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	config := client.Config{Endpoints: []string{"east-1.test:7400", listener.Addr().String()}}
	connection, err := ConnectToSite(ctx, config, SiteSelector{Role: plimsollv1.SiteRole_PRIMARY})
	require.NoError(t, err)
	defer connection.Close()
	replies := FetchAllStatuses(ctx, config)
	require.ErrorContains(t, replies[0].Err, "timed out")
	require.NoError(t, replies[1].Err)
	require.NoError(t, ctx.Err())
}

func TestNodeWithSlowDiskDoesNotDecideTheSearch(t *testing.T) {
	search, nodes := &siteSearch{selector: SiteSelector{Name: "east"}}, []*plimsollv1.NodeStatus{{Id: 1, SlowDisk: true}, {Id: 2}}
	for _, node := range nodes {
		search.replies = append(search.replies, Reply{Status: &plimsollv1.SiteStatus{Site: "east", NodeId: node.Id, Available: true, ControlLeader: 2, Nodes: nodes}})
		if isDecided := search.isDecided(); isDecided == node.SlowDisk {
			t.Errorf("after the reply of node %d, isDecided is %t", node.Id, isDecided)
		}
	}
}
