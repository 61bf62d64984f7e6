package server_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

func TestOneCallerLeavesResourcesForOthers(t *testing.T) {
	t.Parallel()
	cluster := startSingleNode(t, localcluster.Options{UseTLS: true, Budgets: config.Budgets{Memory: 512 * config.MiB}})
	tokens := map[security.Role]string{}
	for _, role := range []security.Role{security.RoleMonitor, security.RoleRead, security.RoleWrite, security.RoleAdmin} {
		tokens[role] = createToken(t, cluster, role)
	}
	connectAs := func(t *testing.T, role security.Role) *endpoint { return connect(t, cluster, tokens[role]) }

	t.Run("feeds", func(t *testing.T) {
		require.Positive(t, openFeeds(t, connectAs(t, security.RoleRead)))
		require.Positive(t, openFeeds(t, connectAs(t, security.RoleWrite)))
	})
	t.Run("HTTP connections", func(t *testing.T) {
		const connectionLimit = 512
		leaker := connectAs(t, security.RoleWrite)
		for range connectionLimit + 1 {
			startUpload(t, leaker, "PUT /v1/keys/key", 1)
		}
		connectAs(t, security.RoleAdmin).expectHTTP(t, "POST /v1/Admin/GetStatus", "", http.StatusOK, "")
	})
	t.Run("slow upload", func(t *testing.T) {
		// The write exceeds the socket buffers, so the node has reserved the declared length when it returns.
		_, err := startUpload(t, connectAs(t, security.RoleRead), "POST /v1/KeyValue/Get", 64<<20).Write(make([]byte, 40<<20))
		requireSuccess(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 8*revocationDelay) // The upload times out after 10 s.
		defer cancel()
		_, err = connectAs(t, security.RoleWrite).Commit(ctx, newPutRequest("invoice", make([]byte, 20_000)))
		requireSuccess(t, err)
	})
	t.Run("large requests of the role monitor", func(t *testing.T) {
		monitor := connectAs(t, security.RoleMonitor)
		monitor.expectHTTP(t, "POST /v1/Admin/GetStatus", "{}"+strings.Repeat(" ", 1<<20), http.StatusBadRequest, "LIMIT_EXCEEDED")
		stream, err := reflectionpb.NewServerReflectionClient(monitor).ServerReflectionInfo(newContext(t))
		requireSuccess(t, err)
		// Recv reports a refusal.
		_ = stream.Send(&reflectionpb.ServerReflectionRequest{Host: strings.Repeat("a", 1<<20), MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}})
		_, err = stream.Recv()
		require.Equal(t, pb.Error_LIMIT_EXCEEDED, getErrorDetail(err).GetCode())
	})
	t.Run("one HTTP request per connection", func(t *testing.T) {
		anonymous := connect(t, cluster, "")
		tlsConfig := anonymous.httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		socket, err := tls.Dial("tcp", strings.TrimPrefix(anonymous.baseURL, "https://"), tlsConfig)
		requireSuccess(t, err)
		defer socket.Close()
		require.Equal(t, "http/1.1", socket.ConnectionState().NegotiatedProtocol)
	})
	t.Run("calls", func(t *testing.T) {
		for isRefused := false; !isRefused; {
			leaker := connectAs(t, security.RoleRead)
			for range 2000 {
				_, err := leaker.Batch(t.Context())
				requireSuccess(t, err)
			}
			probe, err := leaker.Batch(t.Context())
			requireSuccess(t, err)
			requireSuccess(t, probe.CloseSend())
			if err = waitForStreamEnd(probe); !errors.Is(err, io.EOF) {
				require.Equal(t, pb.Error_THROTTLED, getErrorDetail(err).GetCode(), err)
				isRefused = true
			}
		}
		_, err := connectAs(t, security.RoleAdmin).GetStatus(newContext(t), &pb.GetStatusRequest{})
		requireSuccess(t, err)
		_, err = connectAs(t, security.RoleWrite).Commit(newContext(t), newPutRequest("key", nil))
		requireSuccess(t, err)
	})
}
