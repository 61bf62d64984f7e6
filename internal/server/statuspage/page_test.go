package statuspage

import (
	"context"
	"net/http/httptest"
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
