package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// startReplacedPrimary returns a cluster whose node 3 has been promoted, and answers a connection only after
// delay. onDial runs when a client has learned of that node.
func startReplacedPrimary(t *testing.T, delay time.Duration, onDial func()) (cluster *fakeCluster) {
	cluster = startFakeCluster(t, grpc.StreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		var promotedAddress string
		cluster.modify(func() { promotedAddress = cluster.nodes[2].address })
		if strings.Join(metadata.ValueFromIncomingContext(stream.Context(), ":authority"), "") == promotedAddress {
			sleep(stream.Context(), delay/2)
			onDial()
			sleep(stream.Context(), delay/2)
		}
		return handler(server, stream)
	}))
	cluster.modify(func() {
		for index, site := range []string{"east", "east", "west"} {
			topology := cluster.nodes[index].topology
			topology.Site, topology.Nodes[index].Site = site, site
		}
		promoted := cluster.nodes[2].topology
		promoted.Role, promoted.Timelines = pb.SiteRole_PRIMARY, []uint64{firstTimeline, secondTimeline}
	})
	return cluster
}

func TestNewClientDoesNotUseAReplacedPrimaryThatAnswersFirst(t *testing.T) {
	for _, isOpenInterrupted := range []bool{false, true} {
		ctx, cancel := context.WithCancel(newTestContext(t))
		cluster := startReplacedPrimary(t, timing.SiteDiscoveryTimeout/10, func() {
			if isOpenInterrupted {
				cancel()
			}
		})
		db, err := Open(ctx, Config{Endpoints: []string{cluster.nodes[0].address}})
		cancel()
		require.NoError(t, err)
		_, err = db.Get(newTestContext(t), []byte("key"))
		require.NoError(t, err)
		require.NoError(t, db.Close())
		for _, request := range cluster.listRequests(isGet) {
			require.Same(t, cluster.nodes[2], request.node, "the read went to the replaced primary")
		}
	}
}

func TestNewClientWorksBesideASilentSite(t *testing.T) {
	cluster := startReplacedPrimary(t, testTimeout, func() {})
	db, err := Open(newTestContext(t), Config{Endpoints: []string{cluster.nodes[0].address}})
	require.NoError(t, err)
	defer db.Close()
	_, err = db.Get(newTestContext(t), []byte("key"))
	require.NoError(t, err)
}

func TestOneNodeThatNamesItselfLeaderDoesNotAnswerForItsSite(t *testing.T) {
	members := []*pb.NodeAddress{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}, {Id: 3, Site: "west"}, {Id: 4, Site: "west"}}
	var nodes []*node
	for index, expected := range []bool{false, false, true} {
		member := members[index]
		nodes = append(nodes, &node{conn: new(connection), topology: &pb.GetTopologyResponse{NodeId: member.Id, Site: member.Site, Nodes: members, ShardLeaders: []uint32{member.Id}}})
		require.Equal(t, expected, hasEverySiteAnswered(nodes), "after %d answers", len(nodes))
	}
}
