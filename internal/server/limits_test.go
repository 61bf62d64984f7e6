package server_test

import (
	"bufio"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/grpccodec"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func newPaddedCommit(unknownBytes int) *pb.CommitRequest {
	condition := &pb.Condition{Kind: pb.Condition_ABSENT, Key: []byte("absent")}
	condition.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, unknownBytes)))
	return &pb.CommitRequest{Conditions: []*pb.Condition{condition}}
}

func testDecodingLimits(t *testing.T, node *endpoint) {
	commits := []*pb.CommitRequest{
		newPaddedCommit(1 << 20), {Mutations: slices.Repeat([]*pb.Mutation{{}}, grpccodec.MaxElementCount+1)}, newPaddedCommit(100),
	}
	for index, expected := range []error{grpccodec.ErrTooManyUnknownBytes, grpccodec.ErrTooManyElements} {
		if _, err := node.Commit(newContext(t), commits[index]); getErrorDetail(err).GetMessage() != expected.Error() {
			t.Errorf("the error is %v, expected %v", err, expected)
		}
	}
	stream := sendAndCloseStream(t, node, len(commits), func(index int) *pb.Request { return &pb.Request{Commit: commits[index]} })
	if counts := countResponses(t, stream, len(commits)); counts[pb.Error_LIMIT_EXCEEDED] != 2 {
		t.Errorf("response counts are %v, expected two LIMIT_EXCEEDED", counts)
	}
	node.expectHTTP(t, "POST /v1/KeyValue/Commit", `{"mutations": [{}`+strings.Repeat(",{}", 1<<20)+`]}`, http.StatusBadRequest, grpccodec.ErrTooManyElements.Error())
}

func testReservationsAreReleased(t *testing.T, node *endpoint) {
	// Each interface sends more than the largest budget. The empty key is refused after decoding.
	value := make([]byte, kv.MaxValueBytes)
	for range 70 {
		if _, err := node.Commit(newContext(t), newPutRequest("", value)); getErrorDetail(err).GetCode() != pb.Error_INVALID_ARGUMENT {
			t.Fatalf("the error is %v, expected INVALID_ARGUMENT", err)
		}
		countResponses(t, sendAndCloseStream(t, node, 1, func(int) *pb.Request { return &pb.Request{Commit: newPutRequest("", value)} }), 1)
		node.expectHTTP(t, "PUT /v1/keys/", string(value), http.StatusBadRequest, "empty")
	}
}

func testAnonymousLimits(t *testing.T, node *endpoint) {
	ctx, health := newContext(t), healthpb.NewHealthClient(node)
	if _, err := health.Check(ctx, &healthpb.HealthCheckRequest{Service: strings.Repeat("x", 1<<20)}); getErrorDetail(err).GetCode() != pb.Error_LIMIT_EXCEEDED {
		t.Errorf("the error of a large health check is %.100v, expected LIMIT_EXCEEDED", err)
	}
	for range 100 {
		watch, err := health.Watch(ctx, &healthpb.HealthCheckRequest{})
		requireSuccess(t, err)
		if _, err := watch.Recv(); getErrorDetail(err).GetCode() == pb.Error_THROTTLED {
			return
		}
	}
	t.Error("one connection opened 100 health watches")
}

// Many clients read no response until they have sent the whole body.
func testOversizedUpload(t *testing.T, node *endpoint) {
	request, err := http.NewRequest(http.MethodPut, node.baseURL+"/v1/keys/oversized", strings.NewReader(strings.Repeat("v", kv.MaxMessageBytes)))
	requireSuccess(t, err)
	socket, err := net.Dial("tcp", request.URL.Host)
	requireSuccess(t, err)
	defer socket.Close()
	requireSuccess(t, request.Write(socket))
	response, err := http.ReadResponse(bufio.NewReader(socket), request)
	requireSuccess(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("the status is %d, expected %d", response.StatusCode, http.StatusBadRequest)
	}
}
