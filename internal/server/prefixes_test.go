package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

var customsPrefixes = security.Restrictions{ReadPrefixes: []string{"tracking/"}, WritePrefixes: []string{"customs/"}}

func connectRestricted(t *testing.T, cluster *localcluster.Cluster, name string, restrictions security.Restrictions) *endpoint {
	identity, err := security.NewClientIdentity(name, security.RoleWrite, restrictions)
	require.NoError(t, err)
	token, err := security.Directory(cluster.Config().Security.TLSDirectory).CreateTokenForIdentity(identity)
	require.NoError(t, err)
	return connect(t, cluster, token)
}

// listRequests returns a request for each way to name a key under directory + "/".
func listRequests(directory string) (reads, writes []*pb.Request) {
	key, ownKey := []byte(directory+"/1"), []byte("customs/own")
	keyRange := &pb.KeyRange{Start: []byte(directory + "/"), End: []byte(directory + "0")}
	reads = []*pb.Request{
		{Get: &pb.GetRequest{Keys: [][]byte{ownKey, key}}},
		{Get: &pb.GetRequest{Keys: [][]byte{key}, BindToLeader: true, Direct: true}},
		{Get: &pb.GetRequest{Keys: [][]byte{ownKey, key}, LockOwner: 1, UnlockedKeyCount: 1}},
		{Scan: &pb.ScanRequest{Range: keyRange}},
		{Scan: &pb.ScanRequest{Range: keyRange, Reverse: true}},
		{Commit: &pb.CommitRequest{ReadKeys: [][]byte{key}}},
		{Commit: &pb.CommitRequest{ReadRanges: []*pb.KeyRange{keyRange}}},
		{Commit: &pb.CommitRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_PRESENT, Key: key}}}},
		{Get: &pb.GetRequest{Keys: [][]byte{key}, LockOwner: 1}},
		{Get: &pb.GetRequest{LockRanges: []*pb.KeyRange{keyRange}, LockOwner: 1}},
		{Get: &pb.GetRequest{Keys: [][]byte{key}, LockRanges: []*pb.KeyRange{keyRange}, LockOwner: 1, Unlock: true}},
	}
	for _, mutation := range []*pb.Mutation{
		{Kind: pb.Mutation_PUT, Key: key}, {Kind: pb.Mutation_DELETE, Key: key}, {Kind: pb.Mutation_ADD, Key: key}, {Kind: pb.Mutation_DELETE_RANGE, Range: keyRange},
	} {
		commit := &pb.CommitRequest{LockOwner: 1, Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: ownKey}, mutation}}
		writes = append(writes, &pb.Request{Commit: commit}, &pb.Request{Resolve: &pb.ResolveRequest{Request: commit}})
	}
	return reads, writes
}

// expectDenial sends request as a unary call and on a stream.
func expectDenial(t *testing.T, node *endpoint, request *pb.Request, isDenied bool) {
	methods := map[protoreflect.Name]string{"get": "Get", "scan": "Scan", "commit": "Commit", "resolve": "Resolve"}
	for field, value := range request.ProtoReflect().Range {
		err := node.Invoke(newContext(t), "/plimsoll.v1.KeyValue/"+methods[field.Name()], value.Message().Interface(), &emptypb.Empty{})
		require.Equal(t, isDenied, status.Code(err) == codes.PermissionDenied, "unary {%v}: %v", request, err)
	}
	counts := countResponses(t, sendAndCloseStream(t, node, 1, func(int) *pb.Request { return request.CloneVT() }), 1)
	require.Equal(t, isDenied, counts[pb.Error_PERMISSION_DENIED] == 1, "stream {%v}: %v", request, counts)
}

func TestPrefixesAndLimits(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{UseTLS: true})
	ctx, customs, billing := newContext(t), connectRestricted(t, cluster, "customs", customsPrefixes), connectRestricted(t, cluster, "billing", security.Restrictions{})
	billing.expectHTTP(t, "PUT /v1/keys/billing/1", "invoice", http.StatusNoContent, "")

	t.Run("HTTP precondition", func(t *testing.T) {
		customs.expectHTTP(t, "DELETE /v1/keys/tracking/1", "", http.StatusForbidden, "", "If-Match", `"1", "2"`)
	})
	t.Run("gRPC", func(t *testing.T) {
		for _, directory := range []string{"customs", "tracking", "billing"} {
			reads, writes := listRequests(directory)
			for _, request := range reads {
				expectDenial(t, customs, request, directory == "billing")
			}
			for _, request := range writes {
				expectDenial(t, customs, request, directory != "customs")
			}
		}
		start := []byte("customs/")
		for _, keyRange := range []*pb.KeyRange{nil, {Start: start}, {End: start}, {Start: start, End: []byte("customs0\x00")}, {Start: start, End: []byte("tracking0")}} {
			expectDenial(t, customs, &pb.Request{Scan: &pb.ScanRequest{Range: keyRange}}, true)
		}
		mergedRanges := []*pb.KeyRange{{Start: start, End: []byte("tracking0")}}
		expectDenial(t, customs, &pb.Request{Get: &pb.GetRequest{LockRanges: mergedRanges, LockOwner: 2}}, false)
		expectDenial(t, customs, &pb.Request{Get: &pb.GetRequest{LockRanges: mergedRanges, LockOwner: 2, Unlock: true}}, false)
		expectDenial(t, customs, &pb.Request{Commit: newPutRequest("\xff\xffjob/restore", nil)}, true)
	})
	t.Run("HTTP", func(t *testing.T) {
		for _, line := range []string{"GET /v1/keys/billing/1", "PUT /v1/keys/billing/1", "DELETE /v1/keys/billing/1", "PUT /v1/keys/tracking/1", "POST /v1/KeyValue/Scan"} {
			customs.expectHTTP(t, line, "{}", http.StatusForbidden, "prefix that covers")
		}
		customs.expectHTTP(t, "PUT /v1/keys/customs/2", "", http.StatusNoContent, "")
		customs.expectHTTP(t, "POST /v1/KeyValue/Begin", "", http.StatusOK, "")
		billing.expectHTTP(t, "GET /v1/keys/billing/1", "", http.StatusOK, "invoice")
		billing.expectHTTP(t, "GET /metrics", "", http.StatusOK, "plimsoll_caller_requests_total{caller=\"billing\"} 2\n")
	})
	t.Run("liveness probes", func(t *testing.T) {
		idle := connectRestricted(t, cluster, "idle", customsPrefixes)
		_, err := idle.GetTopology(ctx, &pb.GetTopologyRequest{})
		require.NoError(t, err)
		countResponses(t, sendAndCloseStream(t, idle, 1, func(int) *pb.Request { return &pb.Request{GetTopology: &pb.GetTopologyRequest{}} }), 1)
		idle.expectHTTP(t, "GET /metrics", "", http.StatusOK, "plimsoll_caller_requests_total{caller=\"idle\"} 0\n")
	})
	t.Run("feed", func(t *testing.T) {
		begin, err := billing.Begin(ctx, &pb.BeginRequest{})
		require.NoError(t, err)
		_, err = billing.Commit(ctx, &pb.CommitRequest{Mutations: append(newPutRequest("billing/2", nil).Mutations, newPutRequest("tracking/2", nil).Mutations...)})
		require.NoError(t, err)
		openFeed := func(prefix string, includesSystemKeys bool) pb.Feed_WatchClient {
			stream, err := pb.NewFeedClient(customs).Watch(ctx, &pb.WatchRequest{
				Prefix: []byte(prefix), IncludeSystemKeys: includesSystemKeys, Timeline: begin.ReadPoint.Timeline, AfterTimestamp: begin.ReadPoint.Timestamp,
			})
			require.NoError(t, err)
			return stream
		}
		for _, stream := range []pb.Feed_WatchClient{openFeed("", false), openFeed("tracking", false), openFeed("billing/", false), openFeed("tracking/", true)} {
			_, err := stream.Recv()
			require.Equal(t, codes.PermissionDenied, status.Code(err))
		}
		var response *pb.WatchResponse
		for stream := openFeed("tracking/", false); len(response.GetTransactions()) == 0; {
			response, err = stream.Recv()
			require.NoError(t, err)
		}
		require.Len(t, response.Transactions[0].Mutations, 1)
		require.Equal(t, "tracking/2", string(response.Transactions[0].Mutations[0].Key))
	})
	t.Run("renewed certificate", func(t *testing.T) {
		identity, err := security.NewClientIdentity("customs", security.RoleWrite, customsPrefixes)
		require.NoError(t, err)
		authority, err := security.LoadAuthority(cluster.Config())
		require.NoError(t, err)
		require.NoError(t, authority.CreateClientCertificate(identity, time.Hour))
		require.NoError(t, authority.RenewAll(nil, time.Hour))
		settings, err := cluster.LoadClientConfig()
		require.NoError(t, err)
		directory := security.Directory(cluster.Config().Security.TLSDirectory)
		settings.TLS, err = security.LoadClientConfig(directory.CABundlePath(), directory.ClientPath("customs"))
		require.NoError(t, err)
		database, err := client.Open(ctx, settings)
		require.NoError(t, err)
		defer database.Close()
		require.NoError(t, database.Put(ctx, []byte("customs/3"), nil))
		require.ErrorIs(t, database.Put(ctx, []byte("billing/3"), nil), client.ErrPermissionDenied)
	})
	t.Run("snapshots", func(t *testing.T) {
		countGranted := func(node *endpoint) (count int) {
			for ; ; count++ {
				if _, err := node.PinSnapshot(ctx, &pb.PinSnapshotRequest{TtlMs: 90_000}); err != nil {
					require.Equal(t, codes.ResourceExhausted, status.Code(err))
					return count
				}
			}
		}
		limited := connectRestricted(t, cluster, "reports", security.Restrictions{Limits: security.Limits{MaxSnapshotCount: 2}})
		require.Equal(t, []int{16, 2, 4}, []int{countGranted(customs), countGranted(limited), countGranted(billing)})
	})
	t.Run("byte rate", func(t *testing.T) {
		limited := connectRestricted(t, cluster, "uploads", security.Restrictions{Limits: security.Limits{MaxBytesPerSecond: 100}})
		_, err := limited.Commit(ctx, newPutRequest("upload", make([]byte, 100_000)))
		require.NoError(t, err)
		limited.expectHTTP(t, "GET /v1/keys/upload", "", http.StatusTooManyRequests, "limit of 100 bytes per second")
		billing.expectHTTP(t, "GET /v1/keys/upload", "", http.StatusOK, "")
	})
}
