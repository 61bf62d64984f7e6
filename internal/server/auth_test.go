package server_test

import (
	"net/http"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

const noRole security.Role = 0

func TestRoles(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{UseTLS: true, Debug: config.Debug{Profiling: true, FaultControls: true}})
	callers := map[security.Role]*endpoint{noRole: connect(t, cluster, "")}
	for _, role := range []security.Role{security.RoleMonitor, security.RoleRead, security.RoleWrite, security.RoleAdmin} {
		callers[role] = connect(t, cluster, createToken(t, cluster, role))
		waitUntil(t, "the node accepts the new token", func() bool {
			statusCode, _ := callers[role].sendHTTP(t, "GET /metrics", "")
			return statusCode == http.StatusOK
		})
	}
	for role, node := range callers {
		checkGRPCRoles(t, role, node)
		checkHTTPRoles(t, role, node)
	}
	connect(t, cluster, "wrong").expectHTTP(t, "GET /metrics", "", http.StatusUnauthorized, "unknown or revoked")

	t.Run("stream checks each request", func(t *testing.T) {
		stream := sendAndCloseStream(t, callers[security.RoleRead], 2, func(index int) *pb.Request {
			return []*pb.Request{{Get: newGetRequest("key")}, {Commit: newPutRequest("key", nil)}}[index]
		})
		if counts := countResponses(t, stream, 2); counts[pb.Error_PERMISSION_DENIED] != 1 {
			t.Errorf("response counts are %v, expected one PERMISSION_DENIED", counts)
		}
	})
	t.Run("reader may wait for the standby", func(t *testing.T) {
		const standby = pb.Durability_DURABILITY_STANDBY
		_, err := callers[security.RoleRead].Commit(newContext(t), &pb.CommitRequest{Durability: standby})
		requireSuccess(t, err)
		for _, request := range []*pb.CommitRequest{
			{Durability: standby, Mutations: newPutRequest("key", nil).Mutations},
			{Durability: standby, Conditions: []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: []byte("key")}}},
			{Durability: standby, LockOwner: 1},
		} {
			if _, err := callers[security.RoleRead].Commit(newContext(t), request); status.Code(err) != codes.PermissionDenied {
				t.Errorf("Commit of {%v} returned %v, expected PERMISSION_DENIED", request, err)
			}
		}
	})
	t.Run("stream checks each request of a compressed batch", func(t *testing.T) {
		stream, err := callers[security.RoleRead].Batch(newContext(t))
		requireSuccess(t, err)
		encoded, err := (&pb.BatchRequest{Requests: []*pb.Request{{Get: newGetRequest("key")}, {Id: 1, Commit: newPutRequest("key", make([]byte, 8000))}}}).MarshalVT()
		requireSuccess(t, err)
		compressed := &pb.BatchRequest{}
		requireSuccess(t, compressed.UnmarshalVTUnsafe(new(grpccodec.BatchCompressor).Compress(encoded)))
		requireSuccess(t, stream.Send(&pb.BatchRequest{Compressed: compressed.Compressed}))
		requireSuccess(t, stream.CloseSend())
		if counts := countResponses(t, stream, 2); counts[pb.Error_PERMISSION_DENIED] != 1 {
			t.Errorf("response counts are %v, expected one PERMISSION_DENIED", counts)
		}
	})
	t.Run("revocation ends an open stream", func(t *testing.T) {
		stream, err := callers[security.RoleWrite].Batch(newContext(t))
		requireSuccess(t, err)
		exchange := func() error {
			// If the stream has ended, Recv returns the reason.
			_ = stream.Send(&pb.BatchRequest{Requests: []*pb.Request{{GetTopology: &pb.GetTopologyRequest{}}}})
			_, err := stream.Recv()
			return err
		}
		requireSuccess(t, exchange())
		requireSuccess(t, security.Directory(cluster.Config().Security.TLSDirectory).RevokeToken(security.RoleWrite.String()))
		waitUntil(t, "the stream is refused", func() bool { return status.Code(exchange()) == codes.Unauthenticated })
	})
}

func checkGRPCRoles(t *testing.T, role security.Role, node *endpoint) {
	ctx := newContext(t)
	check := func(name string, required security.Role, err error) {
		t.Helper()
		code := status.Code(err)
		isRefused := code == codes.Unauthenticated && getErrorDetail(err).GetCode() == pb.Error_UNAUTHENTICATED && role == noRole || code == codes.PermissionDenied
		if isRefused != (role < required) {
			t.Errorf("%s with role %q returned %v, and needs role %q", name, role, err, required)
		}
	}
	_, err := healthpb.NewHealthClient(node).Check(ctx, &healthpb.HealthCheckRequest{})
	check("Health", noRole, err)
	_, err = node.Get(ctx, newGetRequest("key"))
	check("Get", security.RoleRead, err)
	_, err = node.Get(ctx, &pb.GetRequest{Keys: [][]byte{[]byte("locked")}, LockOwner: 1})
	check("Get with a lock", security.RoleWrite, err)
	_, err = node.Commit(ctx, newPutRequest("key", nil))
	check("Commit", security.RoleWrite, err)
	_, err = node.Resolve(ctx, &pb.ResolveRequest{})
	check("Resolve", security.RoleWrite, err)
	_, err = node.GetStatus(ctx, &pb.GetStatusRequest{})
	check("GetStatus", security.RoleMonitor, err)
	_, err = node.RecordCommand(ctx, &pb.RecordCommandRequest{Command: "export"})
	check("RecordCommand", security.RoleRead, err)
	_, err = node.FindLostTransactions(ctx, &pb.FindLostTransactionsRequest{})
	check("FindLostTransactions", security.RoleRead, err)
	_, err = node.SampleLoad(ctx, &pb.SampleLoadRequest{})
	check("SampleLoad", security.RoleMonitor, err)
	_, err = node.EstimateUsage(ctx, &pb.EstimateUsageRequest{})
	check("EstimateUsage", security.RoleRead, err)
	if role == security.RoleAdmin {
		return // These calls would change the site.
	}
	for _, method := range pb.Admin_ServiceDesc.Methods {
		if !slices.Contains([]string{"GetStatus", "RecordCommand", "FindLostTransactions", "SampleLoad", "EstimateUsage"}, method.MethodName) {
			name := "/plimsoll.v1.Admin/" + method.MethodName
			check(name, security.RoleAdmin, node.Invoke(ctx, name, &pb.GetStatusRequest{}, &pb.GetStatusRequest{}))
		}
	}
}

func checkHTTPRoles(t *testing.T, role security.Role, node *endpoint) {
	for line, required := range map[string]security.Role{
		"GET /healthz": noRole, "GET /readyz": noRole, "GET /": noRole,
		"GET /metrics": security.RoleMonitor, "GET /status/site.json": security.RoleMonitor, "GET /status/overview.json": security.RoleMonitor,
		"GET /v1/keys/key": security.RoleRead, "POST /v1/KeyValue/Get": security.RoleRead,
		"PUT /v1/keys/key": security.RoleWrite, "DELETE /v1/keys/key": security.RoleWrite, "POST /v1/KeyValue/Commit": security.RoleWrite,
		"GET /debug/pprof/": security.RoleAdmin, "PUT /debug/faults": security.RoleAdmin,
	} {
		statusCode, _ := node.sendHTTP(t, line, "{}")
		isRefused := statusCode == http.StatusUnauthorized && role == noRole || statusCode == http.StatusForbidden
		if isRefused != (role < required) {
			t.Errorf("%s with role %q returned status %d, and needs role %q", line, role, statusCode, required)
		}
	}
}
