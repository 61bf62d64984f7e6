package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func waitForPrimaryTimeline(t *testing.T, db *Client, timeline uint64) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the primary timeline is %d", timeline), func() bool { return db.pool.routes.Load().primary.timeline == timeline })
}

func TestOpenReportsUnreachableEndpoint(t *testing.T) {
	node := startFakeCluster(t).nodes[0]
	node.server.Stop()
	_, err := Open(newTestContext(t), Config{Endpoints: []string{node.address}})
	if message := requireErrorKind(t, err, ErrUnavailable).Message; !strings.Contains(message, node.address) {
		t.Fatalf("message %q does not name the address", message)
	}
	_, err = Open(newTestContext(t), Config{Endpoints: []string{"no-port"}})
	_ = requireErrorKind(t, err, ErrInvalidArgument)
}

func TestTokenIsSentAsBearer(t *testing.T) {
	// This server only supplies a certificate for the loopback address, and a configuration that trusts it.
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	tlsConfig := issuer.Client().Transport.(*http.Transport).TLSClientConfig
	cluster := startFakeCluster(t, grpc.Creds(credentials.NewServerTLSFromCert(&issuer.TLS.Certificates[0])), grpc.StreamInterceptor(
		func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if strings.Join(metadata.ValueFromIncomingContext(stream.Context(), "authorization"), "") != "Bearer secret" {
				return status.Error(codes.Unauthenticated, "bad token")
			}
			return handler(server, stream)
		}))
	cluster.openClient(t, Config{TLS: tlsConfig, Token: "secret"})
	_, err := Open(newTestContext(t), Config{Endpoints: []string{cluster.nodes[0].address}, TLS: tlsConfig, Token: "wrong"})
	_ = requireErrorKind(t, err, ErrPermissionDenied)
}

func TestTokenRequiresTLS(t *testing.T) {
	_, err := Open(newTestContext(t), Config{Endpoints: []string{startFakeCluster(t).nodes[0].address}, Token: "secret"})
	_ = requireErrorKind(t, err, ErrInvalidArgument)
}

func TestNodeOfAnotherDeploymentIsNotUsed(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	cluster.modify(func() { cluster.nodes[1].topology.DeploymentId = "other" })
	waitUntil(t, "node 2 is dropped", func() bool { return len(db.pool.routes.Load().primary.connections) == 1 })
}

func TestSilentNodeIsAvoidedUntilItAnswers(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	cluster.modify(func() { cluster.nodes[0].silent = true })
	for range 3 {
		_, err := db.Get(newTestContext(t), findKeyOfShard(0))
		require.NoError(t, err)
	}
	requireEqual(t, "request count", len(cluster.listRequests(isGet)), 4)
	cluster.modify(func() { cluster.nodes[0].silent = false })
	waitUntil(t, "node 1 is used again", func() bool { return db.pool.routes.Load().primary.leaders[0] != nil })
}

func TestNodeThatAnswersProbesIsKept(t *testing.T) {
	cluster, db := startScriptedClient(t, func(*fakeNode, *pb.Request) *pb.Response { return noResponse })
	ctx, cancel := context.WithTimeout(t.Context(), 3*(probeAfterTicks+probeTimeoutTicks)*timing.ClientTickInterval)
	defer cancel()
	_, err := db.Get(ctx, []byte("key"))
	_ = requireErrorKind(t, err, context.DeadlineExceeded)
	requireEqual(t, "request count", len(cluster.listRequests(isGet)), 1)
}

func TestConsecutiveFailuresDivertRequests(t *testing.T) {
	leader, other := newConnection(t.Context(), "leader", nil), newConnection(t.Context(), "other", nil)
	site := siteRoutes{connections: []*connection{leader, other}, leaders: []*connection{leader}}
	for range avoidAfterFailureCount {
		requireEqual(t, "selected node", site.selectConnection(0, nil).address, "leader")
		leader.recordResponse(newErrorResponse(pb.Error_UNAVAILABLE))
	}
	requireEqual(t, "node selected after failures", site.selectConnection(0, nil).address, "other")
	requireEqual(t, "node selected as the last resort", site.selectConnection(0, other).address, "leader")
	leader.recordResponse(&pb.Response{})
	requireEqual(t, "node selected after a success", site.selectConnection(0, nil).address, "leader")
}

func TestLeaderChangeIsFollowed(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	cluster.modify(func() {
		// Node 1 keeps its stale claim, which only it confirms.
		cluster.nodes[2].setRole(pb.SiteRole_PRIMARY, firstTimeline)
		cluster.nodes[1].topology.ShardLeaders = []uint32{2, 2}
		cluster.nodes[2].topology.ShardLeaders = []uint32{2, 2}
	})
	waitUntil(t, "node 2 gets the requests of shard 0", func() bool {
		return db.pool.routes.Load().findRoute(destination{shard: 0}).conn.address == cluster.nodes[1].address
	})
}

func TestPromotionIsFollowedAndAncestorIsNeverUsedAgain(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	// The old primary keeps claiming its role.
	cluster.modify(func() { cluster.nodes[2].setRole(pb.SiteRole_PRIMARY, firstTimeline, secondTimeline) })
	waitForPrimaryTimeline(t, db, secondTimeline)
	result, err := commitPut(newTestContext(t), db, []byte("key"))
	require.NoError(t, err)
	requireEqual(t, "timeline", result.Timeline, secondTimeline)
	requireEqual(t, "node ID", cluster.listRequests(isCommit)[0].node.topology.NodeId, 3)

	cluster.nodes[2].server.Stop()
	waitForPrimaryTimeline(t, db, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 4*timing.ClientTickInterval)
	defer cancel()
	_, err = commitPut(ctx, db, []byte("key"))
	_ = requireErrorKind(t, err, ErrUnavailable)
	requireEqual(t, "commit count", len(cluster.listRequests(isCommit)), 1)
}

func TestCommitWaitsThroughSwitchover(t *testing.T) {
	var once sync.Once
	cluster, db := startScriptedClient(t, func(node *fakeNode, _ *pb.Request) *pb.Response {
		once.Do(func() {
			node.cluster.nodes[0].setRole(pb.SiteRole_FENCED, firstTimeline)
			node.cluster.nodes[1].setRole(pb.SiteRole_FENCED, firstTimeline)
			node.cluster.nodes[2].setRole(pb.SiteRole_PRIMARY, firstTimeline, secondTimeline)
		})
		if node.topology.Role != pb.SiteRole_PRIMARY {
			return newErrorResponse(pb.Error_WRONG_SITE)
		}
		return nil
	})
	_, err := commitPut(newTestContext(t), db, []byte("key"))
	require.NoError(t, err)
	commits := cluster.listRequests(isCommit)
	requireEqual(t, "timeline of the last attempt", commits[len(commits)-1].Commit.ReadPoint.Timeline, secondTimeline)
}

func TestStandbyReadsAreMonotonicWithinATimeline(t *testing.T) {
	cluster, db := startScriptedClient(t, nil)
	readMinimum := func() uint64 {
		require.NoError(t, db.ViewStandby(newTestContext(t), func(txn *Txn) error {
			_, err := txn.Get([]byte("key"))
			return err
		}))
		requests := cluster.listRequests(isGet)
		last := requests[len(requests)-1]
		requireEqual(t, "node ID", last.node.topology.NodeId, 3)
		requireEqual(t, "standby flag", last.Get.ReadPoint.Standby, true)
		return last.Get.ReadPoint.MinTimestamp
	}
	requireEqual(t, "first min_timestamp", readMinimum(), 0)
	requireEqual(t, "second min_timestamp", readMinimum(), fakeReadTimestamp)
	cluster.modify(func() { cluster.nodes[2].setRole(pb.SiteRole_STANDBY, firstTimeline, secondTimeline) })
	waitUntil(t, "the standby has the new timeline", func() bool { return db.pool.routes.Load().standby.timeline == secondTimeline })
	requireEqual(t, "first min_timestamp in the new timeline", readMinimum(), 0)
	requireEqual(t, "second min_timestamp in the new timeline", readMinimum(), fakeReadTimestamp)
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	const callerCount = 500
	cluster, db := startScriptedClient(t, nil)
	cluster.modify(func() {
		cluster.rows = make(map[string]string)
		for caller := range callerCount {
			cluster.rows[strconv.Itoa(caller)] = "value of " + strconv.Itoa(caller)
		}
	})
	ctx := newTestContext(t)
	var callers errgroup.Group
	for caller := range callerCount {
		callers.Go(func() error {
			for range 20 {
				value, err := db.Get(ctx, []byte(strconv.Itoa(caller)))
				if err != nil || string(value.Data) != "value of "+strconv.Itoa(caller) {
					return fmt.Errorf("caller %d got %q and error %w", caller, value.Data, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, callers.Wait())
}

func TestCancellationEndsCallsUnderLoad(t *testing.T) {
	const callerCount = 4 * underLoadCallCount
	cluster, db := startScriptedClient(t, func(*fakeNode, *pb.Request) *pb.Response { return noResponse })
	ctx, cancel := context.WithCancel(t.Context())
	outcomes := make(chan error)
	for range callerCount {
		go func() {
			_, err := db.Get(ctx, []byte("key"))
			outcomes <- err
		}()
	}
	waitUntil(t, "all requests have arrived", func() bool { return len(cluster.listRequests(isGet)) >= callerCount })
	cancel()
	for range callerCount {
		if failure := requireErrorKind(t, <-outcomes, context.Canceled); strings.Contains(failure.Message, "no response for "+timing.ClientCallTimeout.String()) {
			t.Fatalf("the call ended by its timeout: %v", failure)
		}
	}
}

func TestOnlyABusyConnectionFollowsTheFlushIntervalOfItsNode(t *testing.T) {
	for _, test := range []struct {
		pendingCount       int
		lockOwner          uint64
		reported, expected time.Duration
	}{
		{7, 0, time.Millisecond, 0},
		{8, 0, time.Millisecond, time.Millisecond},
		{8, 1, time.Millisecond, 0},
		{8, 0, 0, defaultFlushInterval},
		{8, 0, time.Second, 5 * time.Millisecond},
	} {
		conn := newConnection(t.Context(), "", nil)
		for id := range test.pendingCount {
			conn.pending.add(&call{id: uint64(id)})
		}
		conn.flushNanoseconds.Store(uint32(test.reported))
		require.NoError(t, conn.enqueue(&pb.Request{Get: &pb.GetRequest{LockOwner: test.lockOwner}}, nil).asError())
		requireEqual(t, fmt.Sprintf("interval for %+v", test), conn.getFlushInterval(), test.expected)
	}
}

// BenchmarkCommit measures the client and a server that does no work, in one process.
func BenchmarkCommit(b *testing.B) {
	for _, parallelism := range []int{1, 8, 64} {
		b.Run(fmt.Sprintf("callers_per_core=%d", parallelism), func(b *testing.B) {
			cluster, db := startScriptedClient(b, nil)
			cluster.modify(func() { cluster.discardRequests = true })
			ctx, value := newTestContext(b), make([]byte, 256)
			b.ReportAllocs()
			b.SetParallelism(parallelism)
			b.ResetTimer()
			b.RunParallel(func(loop *testing.PB) {
				var transaction OneShot
				for key := []byte("shipment/0"); loop.Next(); key[len(key)-1]++ {
					transaction.Reset()
					transaction.RequireAbsent(key)
					transaction.Put(key, value)
					if _, err := db.Commit(ctx, &transaction); err != nil {
						b.Error(err)
						return
					}
				}
			})
			cluster.modify(func() { b.ReportMetric(float64(b.N)/float64(cluster.batchCount), "requests/batch") })
		})
	}
}
