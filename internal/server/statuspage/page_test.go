package statuspage

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestRemovedNodeDoesNotDescribeOtherSite(t *testing.T) {
	var nodes []RemoteNode
	for _, node := range []uint32{4, 5} {
		server := httptest.NewServer(serveDocument(func(context.Context) (siteDocument, error) {
			return siteDocument{Status: &jsonStatus{&pb.SiteStatus{NodeId: node, Nodes: []*pb.NodeStatus{{Id: 4}}}}}, nil
		}))
		t.Cleanup(server.Close)
		nodes = append(nodes, RemoteNode{BaseURL: server.URL, Client: server.Client()})
	}
	document, isFound := New(Config{OtherSiteNodes: nodes}).fetchOtherSite(t.Context())
	require.True(t, isFound)
	require.EqualValues(t, 4, document.Status.NodeId)
}

func TestOverviewIsCurrentAfterSlowFetch(t *testing.T) {
	var isAvailable atomic.Bool
	isAvailable.Store(true)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		isAvailable.Store(false)
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	page := New(Config{
		GetStatus: func(context.Context) (*pb.SiteStatus, error) {
			return &pb.SiteStatus{Available: isAvailable.Load()}, nil
		},
		OtherSiteNodes: []RemoteNode{{BaseURL: server.URL, Client: server.Client()}},
	})
	result, err := page.buildOverview(t.Context())
	require.NoError(t, err)
	require.False(t, result.Sites[0].Status.Available)
}
