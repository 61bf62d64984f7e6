package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

func TestAPI(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{})
	for name, test := range map[string]func(*testing.T, *endpoint){
		"unary calls": testUnaryCalls, "health and reflection": testHealthAndReflection,
		"half-closed stream": testHalfClosedStream, "slow reader": testSlowReader,
		"decoding limits": testDecodingLimits, "reservations": testReservationsAreReleased, "anonymous limits": testAnonymousLimits,
		"JSON": testJSON, "raw keys": testRawKeys, "closed by default": testClosedByDefault, "oversized upload": testOversizedUpload,
		"content length": testResponsesHaveContentLength, "literal braces": testLiteralBracesKeepEscapes,
	} {
		t.Run(name, func(t *testing.T) { test(t, connect(t, cluster, "")) })
	}
}

func testUnaryCalls(t *testing.T, node *endpoint) {
	ctx, value := newContext(t), bytes.Repeat([]byte("v"), kv.MaxValueBytes)
	committed, err := node.Commit(ctx, newPutRequest("unary", value))
	requireSuccess(t, err)
	read, err := node.Get(ctx, newGetRequest("unary"))
	requireSuccess(t, err)
	if found := read.Values[0]; !bytes.Equal(found.Value, value) || found.Version != committed.CommitTimestamp {
		t.Errorf("read %d bytes at version %d, expected %d at %d", len(found.Value), found.Version, len(value), committed.CommitTimestamp)
	}
	insert := newPutRequest("unary", nil)
	insert.Conditions = []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: []byte("unary")}}
	for _, test := range []struct {
		request    *pb.CommitRequest
		statusCode codes.Code
		errorCode  pb.Error_Code
	}{
		{insert, codes.FailedPrecondition, pb.Error_CONDITION_FAILED},
		{newPutRequest("unary", append(value, 0)), codes.InvalidArgument, pb.Error_LIMIT_EXCEEDED},
	} {
		if _, err := node.Commit(ctx, test.request); status.Code(err) != test.statusCode || getErrorDetail(err).GetCode() != test.errorCode {
			t.Errorf("error is %v with detail %v, expected %s with %s", err, getErrorDetail(err), test.statusCode, test.errorCode)
		}
	}
}

func testHealthAndReflection(t *testing.T, node *endpoint) {
	ctx := newContext(t)
	waitUntil(t, "the node is serving", func() bool {
		response, err := healthpb.NewHealthClient(node).Check(ctx, &healthpb.HealthCheckRequest{})
		requireSuccess(t, err)
		return response.Status == healthpb.HealthCheckResponse_SERVING
	})
	stream, err := reflectionpb.NewServerReflectionClient(node).ServerReflectionInfo(ctx)
	requireSuccess(t, err)
	requireSuccess(t, stream.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "plimsoll.v1.KeyValue"},
	}))
	response, err := stream.Recv()
	requireSuccess(t, err)
	if len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Errorf("reflection returned %v, expected a file descriptor", response)
	}
}

// sendAndCloseStream sends count requests with IDs from zero.
func sendAndCloseStream(t *testing.T, node *endpoint, count int, newRequest func(index int) *pb.Request) pb.KeyValue_BatchClient {
	t.Helper()
	stream, err := node.Batch(newContext(t))
	requireSuccess(t, err)
	batch := &pb.BatchRequest{}
	for index := range count {
		request := newRequest(index)
		request.Id = uint64(index)
		batch.Requests = append(batch.Requests, request)
	}
	requireSuccess(t, stream.Send(batch))
	requireSuccess(t, stream.CloseSend())
	return stream
}

// countResponses checks that each of count requests has one response, and counts them by error code.
func countResponses(t *testing.T, stream pb.KeyValue_BatchClient, count int) map[pb.Error_Code]int {
	t.Helper()
	counts, answered := map[pb.Error_Code]int{}, map[uint64]bool{}
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		}
		requireSuccess(t, err)
		for _, response := range batch.Responses {
			if answered[response.Id] {
				t.Fatalf("request %d has two responses", response.Id)
			}
			answered[response.Id] = true
			counts[response.Error.GetCode()]++
		}
	}
	if len(answered) != count {
		t.Fatalf("%d requests have a response, expected %d", len(answered), count)
	}
	return counts
}

func testHalfClosedStream(t *testing.T, node *endpoint) {
	const countPerKind = 1000
	stream := sendAndCloseStream(t, node, 3*countPerKind, func(index int) *pb.Request {
		return []*pb.Request{{Commit: newPutRequest(fmt.Sprint("stream/", index), nil)}, {GetTopology: &pb.GetTopologyRequest{}}, {}}[index%3]
	})
	counts := countResponses(t, stream, 3*countPerKind)
	if counts[pb.Error_INVALID_ARGUMENT] != countPerKind || counts[pb.Error_CODE_UNSPECIFIED]+counts[pb.Error_THROTTLED] != 2*countPerKind {
		t.Errorf("response counts are %v, expected %d invalid requests and no other failure", counts, countPerKind)
	}
}

func testSlowReader(t *testing.T, node *endpoint) {
	const readCount, maxBufferedReadCount = 100, 50
	_, err := node.Commit(newContext(t), newPutRequest("large", make([]byte, kv.MaxValueBytes)))
	requireSuccess(t, err)
	stream := sendAndCloseStream(t, node, readCount, func(int) *pb.Request { return &pb.Request{Get: newGetRequest("large")} })
	waitUntil(t, "the reads are answered", func() bool {
		_, text := node.sendHTTP(t, "GET /metrics", "")
		return regexp.MustCompile(`(?m)^plimsoll_reads_total \d{3,}$`).MatchString(text)
	})
	counts := countResponses(t, stream, readCount)
	if served := counts[pb.Error_CODE_UNSPECIFIED]; served == 0 || served > maxBufferedReadCount || served+counts[pb.Error_THROTTLED] != readCount {
		t.Errorf("response counts are %v, expected 1 to %d values and THROTTLED for the rest", counts, maxBufferedReadCount)
	}
}

func testJSON(t *testing.T, node *endpoint) {
	const insert = `{"conditions": [{"kind": "ABSENT", "key": "Yg=="}], "mutations": [{"kind": "PUT", "key": "Yg==", "value": "Ym9va2Vk"}]}`
	node.expectHTTP(t, "POST /v1/KeyValue/Commit", strings.Replace(insert, "conditions", "conditons", 1), http.StatusBadRequest, "conditons")
	node.expectHTTP(t, "POST /v1/KeyValue/Commit", insert[:20], http.StatusBadRequest, "")
	node.expectHTTP(t, "POST /v1/KeyValue/Commit", insert, http.StatusOK, "commit_timestamp")
	node.expectHTTP(t, "POST /v1/KeyValue/Commit", insert, http.StatusBadRequest, "CONDITION_FAILED")
	node.expectHTTP(t, "POST /v1/KeyValue/Scan", `{"reverse": true, "limit": 1}`, http.StatusOK, `"reverse"`)
	node.expectHTTP(t, "PUT /v1/keys/x1", "row", http.StatusNoContent, "")
	const deleteRange = `{"mutations": [{"kind": "DELETE_RANGE", "range": {"start": "eA==", "end": "eQ=="}}]}`
	node.expectHTTP(t, "POST /v1/KeyValue/Commit", deleteRange, http.StatusOK, "commit_timestamp")
	node.expectHTTP(t, "GET /v1/keys/x1", "", http.StatusNotFound, "")
	absent, err := node.httpClient.Get(node.baseURL + "/v1/keys/x1")
	requireSuccess(t, err)
	requireSuccess(t, absent.Body.Close())
	if cacheControl := absent.Header.Get("Cache-Control"); absent.StatusCode != http.StatusNotFound || cacheControl != "no-cache" {
		t.Errorf("an absent key has the status %d and Cache-Control %q, expected 404 and no-cache", absent.StatusCode, cacheControl)
	}
	node.expectHTTP(t, "POST /v1/KeyValue/Get", `{"keys": ["Yg=="]}`, http.StatusOK, "Ym9va2Vk")
	node.expectHTTP(t, "POST /v1/Admin/GetStatus", "", http.StatusOK, "PRIMARY")
	node.expectHTTP(t, "POST /v1/Admin/PurgeLostTransactions?dry_run=true", "", http.StatusBadRequest, "query")
	node.expectHTTP(t, "POST /v1/KeyValue/Get?standby=true", `{"keys": ["Yg=="]}`, http.StatusBadRequest, "query")
	node.expectHTTP(t, "GET /v1/KeyValue/Commit", "", http.StatusMethodNotAllowed, "")
}

func testRawKeys(t *testing.T, node *endpoint) {
	const path, value = " /v1/keys/raw/%7B42%7D%00%2F%2F", "a=b&\x00\xff"
	node.expectHTTP(t, "PUT"+path, value, http.StatusNoContent, "")
	node.expectHTTP(t, "GET"+path, "", http.StatusOK, value)
	read, err := node.Get(newContext(t), newGetRequest("raw/{42}\x00//"))
	requireSuccess(t, err)
	if found := string(read.Values[0].Value); found != value {
		t.Errorf("gRPC read %q, expected %q", found, value)
	}
	node.expectHTTP(t, "DELETE"+path+"?rest", "", http.StatusBadRequest, "%3F")
	for _, key := range []string{"https://host/a", "/a", "a//", "a/./b", "a/../b"} {
		node.expectHTTP(t, "PUT /v1/keys/"+key, value, http.StatusBadRequest, "%2F")
	}
	for _, base := range []string{"/", "/.", "/base/.."} {
		node.expectHTTP(t, "PUT "+base+"/v1/keys/raw/%7B42%7D", value, http.StatusBadRequest, "base URL")
	}
	node.expectHTTP(t, "PUT /v1/keys/a/.b/", value, http.StatusNoContent, "")
	node.expectHTTP(t, "PUT /v1/keys/%2E", value, http.StatusNoContent, "")
	node.expectHTTP(t, "PUT"+path, strings.Repeat("v", kv.MaxValueBytes+1), http.StatusBadRequest, "LIMIT_EXCEEDED")
	node.expectHTTP(t, "DELETE"+path, "", http.StatusNoContent, "")
	node.expectHTTP(t, "GET"+path, "", http.StatusNotFound, "does not exist")
}

func testClosedByDefault(t *testing.T, node *endpoint) {
	node.expectHTTP(t, "GET /debug/pprof/", "", http.StatusNotFound, "")
	node.expectHTTP(t, "PUT /debug/faults", "{}", http.StatusNotFound, "")
	node.expectHTTP(t, "POST /v1/Admin/GetStatus", "{}", http.StatusForbidden, "cross-origin", "Sec-Fetch-Site", "cross-site")
	node.expectHTTP(t, "GET /metrics", "", http.StatusMisdirectedRequest, "Host", "Host", "rebound.example")
}
