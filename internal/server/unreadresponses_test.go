package server_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// Three responses with unreadValueCount values of documentBytes exceed the budget of a small node.
const unreadValueCount, documentBytes = 12, 2 << 20

// leaveCallUnread returns once the node has started the response to a large Get, or has refused that.
func leaveCallUnread(ctx context.Context, t *testing.T, connection *grpc.ClientConn) {
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, pb.KeyValue_Get_FullMethodName)
	require.NoError(t, err)
	_ = stream.SendMsg(&pb.GetRequest{Keys: slices.Repeat([][]byte{[]byte("document")}, unreadValueCount)}) // The node may close the connection.
	_, _ = stream.Header()
}

// leaveHTTPResponseUnread is leaveCallUnread for HTTP.
func leaveHTTPResponseUnread(t *testing.T, node *endpoint) {
	body := fmt.Sprintf(`{"keys": [%s"ZG9jdW1lbnQ="]}`, strings.Repeat(`"ZG9jdW1lbnQ=",`, unreadValueCount-1))
	address := strings.TrimPrefix(node.baseURL, "https://")
	socket, err := tls.Dial("tcp", address, node.cloneTLSConfig())
	require.NoError(t, err)
	t.Cleanup(func() { socket.NetConn().Close() })
	_, err = fmt.Fprintf(socket, "POST /v1/KeyValue/Get HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", address, node.token, len(body), body)
	require.NoError(t, err)
	_, err = socket.Read(make([]byte, 1))
	require.NoError(t, err)
}

func startNodeWithDocument(t *testing.T) (cluster *localcluster.Cluster, reader, writer *endpoint) {
	cluster, reader, writer, _ = startSmallNode(t)
	_, err := writer.Commit(newContext(t), newPutRequest("document", make([]byte, documentBytes)))
	require.NoError(t, err)
	return cluster, reader, writer
}

func TestUnreadResponsesHoldOnlyTheirCallersShare(t *testing.T) {
	t.Parallel()
	cluster, reader, writer := startNodeWithDocument(t)
	ctx, connection := openWindowedConnection(t, cluster, reader)
	_, err := writer.Commit(newContext(t), newPutRequest("row", make([]byte, 3000)))
	require.NoError(t, err)
	// These reads keep the connection from counting as stalled.
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = pb.NewKeyValueClient(connection).Get(ctx, newGetRequest("row"))
		}
	}()
	for range 3 {
		leaveCallUnread(ctx, t, connection)
	}
	_, err = writer.Get(newContext(t), newGetRequest("document"))
	require.NoError(t, err)
	writer.expectHTTP(t, "GET /v1/keys/document", "", http.StatusOK, "")
}

func TestPausedClientsDoNotStopTheirCallersOtherClients(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"gRPC", "HTTP"} {
		t.Run(protocol, func(t *testing.T) {
			cluster, reader, _ := startNodeWithDocument(t)
			for range 3 {
				if protocol == "HTTP" {
					leaveHTTPResponseUnread(t, reader)
				} else {
					ctx, connection := openWindowedConnection(t, cluster, reader)
					leaveCallUnread(ctx, t, connection)
				}
			}
			// Each refusal follows a wait of 2 s, and the transfer timeouts are at least 10 s.
			var err error
			for range 4 {
				if _, err = reader.Get(newContext(t), newGetRequest("document")); status.Code(err) != codes.ResourceExhausted {
					break
				}
			}
			require.NoError(t, err)
		})
	}
}

func TestUnreadResponsesDoNotFailTheirCallersAdminCalls(t *testing.T) {
	t.Parallel()
	cluster, _, writer, admin := startSmallNode(t)
	_, err := writer.Commit(newContext(t), newPutRequest("row", make([]byte, 10<<10)))
	require.NoError(t, err)
	batch := &pb.BatchRequest{Requests: slices.Repeat([]*pb.Request{{Get: newGetRequest("row")}}, 100)}
	for range 20 {
		ctx, connection := openWindowedConnection(t, cluster, admin)
		stream, err := pb.NewKeyValueClient(connection).Batch(ctx)
		require.NoError(t, err)
		go func() {
			for range 200 {
				_ = stream.Send(batch) // The node may close the connection.
			}
		}()
	}
	for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
		// The load may also cause other refusals.
		_, err := admin.ListSnapshots(newContext(t), &pb.ListSnapshotsRequest{})
		require.NotContains(t, status.Convert(err).Message(), "response bytes")
	}
}
