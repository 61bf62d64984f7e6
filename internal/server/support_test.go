package server_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

const testTimeout = 90 * time.Second

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var waitUntil = poll.Poller{Timeout: testTimeout, Interval: 20 * time.Millisecond}.WaitUntil

func startSingleNode(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	options.PrimaryNodeCount, options.OmitStandby = 1, true
	return localclustertest.Start(t, options)
}

func createToken(t *testing.T, cluster *localcluster.Cluster, role security.Role) string {
	t.Helper()
	token, err := security.Directory(cluster.Config().Security.TLSDirectory).CreateToken(role.String(), role)
	requireSuccess(t, err)
	return token
}

// endpoint calls a node over gRPC and HTTP.
type endpoint struct {
	*adminclient.Connection
	pb.KeyValueClient
	httpClient     *http.Client
	baseURL, token string
}

// connect reaches node 1, and uses no client certificate. token may be empty.
func connect(t *testing.T, cluster *localcluster.Cluster, token string) *endpoint {
	t.Helper()
	return connectToNode(t, cluster, cluster.Config().Nodes[0], token)
}

func connectToNode(t *testing.T, cluster *localcluster.Cluster, node config.Node, token string) *endpoint {
	t.Helper()
	settings, err := cluster.LoadClientConfig()
	requireSuccess(t, err)
	settings.Token = token
	if settings.TLS != nil {
		settings.TLS.Certificates, settings.TLS.GetClientCertificate = nil, nil
	}
	connection, err := adminclient.Dial(settings, node.ClientAddress)
	requireSuccess(t, err)
	t.Cleanup(func() { connection.Close() })
	return &endpoint{
		Connection: connection, KeyValueClient: pb.NewKeyValueClient(connection), token: token,
		baseURL: cluster.Config().FormatHTTPURL(node),
		httpClient: &http.Client{
			Timeout: testTimeout, Transport: &http.Transport{TLSClientConfig: settings.TLS, DisableKeepAlives: true},
		},
	}
}

// sendHTTP sends a line such as "GET /metrics". headers are name, value, name, value.
func (e *endpoint) sendHTTP(t *testing.T, line, body string, headers ...string) (statusCode int, responseBody string) {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequest(method, e.baseURL+path, strings.NewReader(body))
	requireSuccess(t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded") // As curl -d does.
	if e.token != "" {
		request.Header.Set("Authorization", "Bearer "+e.token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := e.httpClient.Do(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return response.StatusCode, string(text)
}

func (e *endpoint) expectHTTP(t *testing.T, line, body string, expectedStatus int, expectedText string, headers ...string) {
	t.Helper()
	if statusCode, text := e.sendHTTP(t, line, body, headers...); statusCode != expectedStatus || !strings.Contains(text, expectedText) {
		t.Errorf("%s: status %d with body %.300q, expected %d with %q", line, statusCode, text, expectedStatus, expectedText)
	}
}

func newPutRequest(key string, value []byte) *pb.CommitRequest {
	return &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte(key), Value: value}}}
}

func newGetRequest(key string) *pb.GetRequest { return &pb.GetRequest{Keys: [][]byte{[]byte(key)}} }

// getErrorDetail returns nil if err has no Error in its details.
func getErrorDetail(err error) *pb.Error {
	for _, detail := range status.Convert(err).Details() {
		if failure, ok := detail.(*pb.Error); ok {
			return failure
		}
	}
	return nil
}
