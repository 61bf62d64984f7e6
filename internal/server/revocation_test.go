package server_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// revocationDelay is the time within which a revocation is documented to take effect.
const revocationDelay = time.Second

func getTLSDirectory(cluster *localcluster.Cluster) security.Directory {
	return security.Directory(cluster.Config().Security.TLSDirectory)
}

// openBatch returns a stream that the node has accepted.
func openBatch(t *testing.T, store pb.KeyValueClient) pb.KeyValue_BatchClient {
	t.Helper()
	stream, err := store.Batch(newContext(t))
	requireSuccess(t, err)
	requireSuccess(t, stream.Send(&pb.BatchRequest{Requests: []*pb.Request{{GetTopology: &pb.GetTopologyRequest{}}}}))
	_, err = stream.Recv()
	requireSuccess(t, err)
	return stream
}

func waitForStreamEnd(stream pb.KeyValue_BatchClient) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
	}
}

// startUpload sends the headers of an HTTP request, and leaves its body to the caller.
func startUpload(t *testing.T, node *endpoint, line string, bodyBytes int) *tls.Conn {
	t.Helper()
	address := strings.TrimPrefix(node.baseURL, "https://")
	socket, err := tls.Dial("tcp", address, node.httpClient.Transport.(*http.Transport).TLSClientConfig)
	requireSuccess(t, err)
	t.Cleanup(func() { socket.Close() })
	requireSuccess(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	_, err = fmt.Fprintf(socket, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", line, address, node.token, bodyBytes)
	requireSuccess(t, err)
	// The node sends this once it has authenticated the request and begun to read the body.
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	requireSuccess(t, err)
	response.Body.Close()
	require.Equal(t, http.StatusContinue, response.StatusCode)
	return socket
}

func TestRequestsThatArriveAfterRevocationDoNotRun(t *testing.T) {
	t.Parallel()
	ctx, cluster := newContext(t), startSingleNode(t, localcluster.Options{UseTLS: true})
	writer, reader := connect(t, cluster, createToken(t, cluster, security.RoleWrite)), connect(t, cluster, createToken(t, cluster, security.RoleRead))
	call, err := writer.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.KeyValue_Commit_FullMethodName)
	requireSuccess(t, err)
	openBatch(t, writer) // It follows the call's headers on the connection.
	upload := startUpload(t, writer, "PUT /v1/keys/http", 1)

	requireSuccess(t, getTLSDirectory(cluster).RevokeToken(security.RoleWrite.String()))
	time.Sleep(revocationDelay)
	// The node may have ended both requests already.
	_ = call.SendMsg(newPutRequest("grpc", nil))
	_, _ = upload.Write([]byte("v"))
	require.Error(t, call.RecvMsg(&pb.CommitResponse{}))
	_, _ = upload.Read(make([]byte, 1))
	for _, key := range []string{"grpc", "http"} {
		reader.expectHTTP(t, "GET /v1/keys/"+key, "", http.StatusNotFound, "")
	}
}

func TestRevocationEndsIdleStreams(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{UseTLS: true})
	revoked := openBatch(t, connect(t, cluster, createToken(t, cluster, security.RoleRead)))
	kept := openBatch(t, connect(t, cluster, createToken(t, cluster, security.RoleWrite)))
	requireSuccess(t, getTLSDirectory(cluster).RevokeToken(security.RoleRead.String()))
	require.Equal(t, codes.Unauthenticated, status.Code(waitForStreamEnd(revoked)))
	requireSuccess(t, kept.Send(&pb.BatchRequest{Requests: []*pb.Request{{GetTopology: &pb.GetTopologyRequest{}}}}))
	_, err := kept.Recv()
	requireSuccess(t, err)
}

// openFeeds opens feeds until the node refuses one, and returns their number. It reads one response of each.
func openFeeds(t *testing.T, node *endpoint) (feedCount int) {
	t.Helper()
	for ; ; feedCount++ {
		feed, err := pb.NewFeedClient(node).Watch(t.Context(), &pb.WatchRequest{})
		requireSuccess(t, err)
		if _, err := feed.Recv(); getErrorDetail(err).GetCode() == pb.Error_THROTTLED {
			return feedCount
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestRevocationFreesFeedsThatAreNotRead(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{UseTLS: true, Budgets: config.Budgets{Memory: 512 * config.MiB}})
	consumer, writer := connect(t, cluster, createToken(t, cluster, security.RoleRead)), connect(t, cluster, createToken(t, cluster, security.RoleWrite))
	require.Positive(t, openFeeds(t, consumer))
	// This exceeds the flow-control windows, so that every feed blocks.
	for index := range 12 {
		_, err := writer.Commit(newContext(t), newPutRequest(fmt.Sprint(index), make([]byte, 2<<20)))
		requireSuccess(t, err)
	}
	time.Sleep(2 * revocationDelay)
	requireSuccess(t, getTLSDirectory(cluster).RevokeToken(security.RoleRead.String()))
	waitUntil(t, "the node has no feed", func() bool {
		_, text := writer.sendHTTP(t, "GET /metrics", "")
		return strings.Contains(text, "\nplimsoll_feeds 0\n")
	})
}

func TestRetirementClosesConnectionsAndKeepsRenewedClients(t *testing.T) {
	t.Parallel()
	ctx, cluster := newContext(t), startSingleNode(t, localcluster.Options{UseTLS: true})
	files, nodes := getTLSDirectory(cluster), cluster.Config().Nodes
	authority, err := security.LoadAuthority(cluster.Config())
	requireSuccess(t, err)
	requireSuccess(t, authority.IssueClientCertificate("leaked", security.RoleAdmin, time.Hour))
	tlsConfig, err := security.LoadClientConfig(files.CABundlePath(), files.ClientPath("leaked"))
	requireSuccess(t, err)
	leaked, err := adminclient.Dial(client.Config{TLS: tlsConfig}, nodes[0].ClientAddress)
	requireSuccess(t, err)
	defer leaked.Close()
	stream := openBatch(t, pb.NewKeyValueClient(leaked))
	renewed, err := client.Open(ctx, client.Config{Endpoints: config.ClientAddresses(nodes), CAFile: files.CABundlePath(), CertificateFile: files.ClientPath(security.AdminClientName)})
	requireSuccess(t, err)
	defer renewed.Close()

	requireSuccess(t, authority.Rotate())
	requireSuccess(t, os.Remove(files.ClientPath("leaked")))
	requireSuccess(t, authority.RenewAll(nodes, time.Hour))
	requireSuccess(t, authority.RetirePrevious())
	for start := time.Now(); time.Since(start) < 2*revocationDelay; {
		requireSuccess(t, renewed.Put(ctx, []byte("key"), nil))
	}
	_, err = leaked.GetStatus(ctx, &pb.GetStatusRequest{})
	require.Error(t, err)
	require.Equal(t, codes.Unavailable, status.Code(waitForStreamEnd(stream)))
}

func TestConnectionsEndWithTheNodesCertificate(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{UseTLS: true})
	authority, err := security.LoadAuthority(cluster.Config())
	requireSuccess(t, err)
	writer := connect(t, cluster, createToken(t, cluster, security.RoleWrite))
	stream, upload := openBatch(t, writer), startUpload(t, writer, "PUT /v1/keys/http", 1)
	_, err = upload.Write([]byte("v"))
	requireSuccess(t, err)

	requireSuccess(t, authority.Rotate())
	requireSuccess(t, authority.RenewAll(cluster.Config().Nodes, time.Hour))
	time.Sleep(revocationDelay)
	requireSuccess(t, stream.Send(&pb.BatchRequest{Requests: []*pb.Request{{GetTopology: &pb.GetTopologyRequest{}}}}))
	_, err = stream.Recv()
	require.NoError(t, err, "the replaced certificate is still valid")

	requireSuccess(t, authority.RetirePrevious())
	require.Equal(t, codes.Unavailable, status.Code(waitForStreamEnd(stream)))
	_, err = io.ReadAll(upload)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
