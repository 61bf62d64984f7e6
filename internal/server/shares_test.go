package server_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// startSmallNode returns a node with TLS and the lowest limits, and an endpoint for each role.
func startSmallNode(t *testing.T) (cluster *localcluster.Cluster, reader, writer, admin *endpoint) {
	cluster = startSingleNode(t, localcluster.Options{UseTLS: true, Budgets: config.Budgets{Memory: 512 * config.MiB}})
	connectAs := func(role security.Role) *endpoint { return connect(t, cluster, createToken(t, cluster, role)) }
	return cluster, connectAs(security.RoleRead), connectAs(security.RoleWrite), connectAs(security.RoleAdmin)
}

func (e *endpoint) cloneTLSConfig() *tls.Config {
	return e.httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()
}

func TestOneCallerGetsEightFeedsAndTheAdministratorTwoMore(t *testing.T) {
	t.Parallel()
	_, reader, writer, admin := startSmallNode(t)
	require.Equal(t, []int{8, 2, 2}, []int{openFeeds(t, reader), openFeeds(t, writer), openFeeds(t, admin)})
}

func TestUnreadResponsesLeaveDecodingMemoryForOthers(t *testing.T) {
	t.Parallel()
	cluster, reader, writer, _ := startSmallNode(t)
	_, err := writer.Commit(newContext(t), newPutRequest("row", make([]byte, 50)))
	requireSuccess(t, err)
	connection, err := grpc.NewClient(cluster.Config().Nodes[0].ClientAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(reader.cloneTLSConfig())), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10))
	requireSuccess(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(newContext(t), "authorization", "Bearer "+reader.token)
	for range 3 {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.KeyValue_Get_FullMethodName)
		requireSuccess(t, err)
		requireSuccess(t, stream.SendMsg(&pb.GetRequest{Keys: slices.Repeat([][]byte{[]byte("row")}, kv.MaxTransactionKeys)}))
		requireSuccess(t, stream.CloseSend())
		_, err = stream.Header()
		requireSuccess(t, err)
	}
	_, err = writer.Commit(newContext(t), newPutRequest("invoice", make([]byte, 20_000)))
	requireSuccess(t, err)
}

func TestChunkedUploadProceedsBesideSlowUpload(t *testing.T) {
	t.Parallel()
	_, reader, writer, _ := startSmallNode(t)
	// The write exceeds the socket buffers, so the node has reserved the declared length when it returns.
	_, err := startUpload(t, reader, "POST /v1/KeyValue/Get", 64<<20).Write(make([]byte, 40<<20))
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 8*revocationDelay) // The upload times out after 10 s.
	defer cancel()
	body := fmt.Sprintf(`{"mutations":[{"kind":"PUT","key":"a2V5","value":"%s"}]}`, strings.Repeat("AAAA", 7000))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, writer.baseURL+"/v1/KeyValue/Commit", strings.NewReader(body))
	requireSuccess(t, err)
	request.ContentLength = -1
	request.Header.Set("Authorization", "Bearer "+writer.token)
	response, err := writer.httpClient.Do(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestHealthWatchesWithLargeMetadataAreLimitedPerNode(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{})
	startWatch := func(ctx context.Context, node *endpoint) error {
		watch, err := healthpb.NewHealthClient(node).Watch(ctx, &healthpb.HealthCheckRequest{})
		requireSuccess(t, err)
		_, err = watch.Recv()
		return err
	}
	ctx := metadata.AppendToOutgoingContext(newContext(t), "trace", strings.Repeat("a", 30_000))
	var err error
	for range 40 {
		node := connect(t, cluster, "")
		for range 8 {
			err = startWatch(ctx, node)
		}
	}
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	requireSuccess(t, startWatch(newContext(t), connect(t, cluster, "")))
}

func TestInvalidTokensFileFailsReadinessAndIsAFindingOnOtherNodes(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, OmitStandby: true})
	createToken(t, cluster, security.RoleWrite)
	admin, baseURL, err := cluster.NewHTTPClient(1)
	requireSuccess(t, err)
	defer admin.CloseIdleConnections()
	node := &endpoint{httpClient: admin, baseURL: baseURL}
	waitForHealth := func(expectedCode, expectedNodeCount int) {
		waitUntil(t, fmt.Sprintf("/readyz returns %d, and %d nodes report the file", expectedCode, expectedNodeCount), func() bool {
			code, _ := node.sendHTTP(t, "GET /readyz", "")
			_, text := node.sendHTTP(t, "POST /v1/Admin/GetStatus", "{}")
			return code == expectedCode && strings.Count(text, `"tokens.json"`) == expectedNodeCount
		})
	}
	waitForHealth(http.StatusOK, 0)
	path := getTLSDirectory(cluster).TokensPath()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(path, content[:20], 0o600))
	waitForHealth(http.StatusServiceUnavailable, 3)
	requireSuccess(t, os.WriteFile(path, content, 0o600))
	waitForHealth(http.StatusOK, 0)
}
