package server_test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

func (e *endpoint) waitForHTTP(t *testing.T, line string, expectedStatus int, expectedText string) {
	t.Helper()
	waitUntil(t, line+" returns "+expectedText, func() bool {
		statusCode, text := e.sendHTTP(t, line, "")
		return statusCode == expectedStatus && strings.Contains(text, expectedText)
	})
}

func TestReadiness(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := localclustertest.Start(t, localcluster.Options{StandbyNodeCount: 1, Debug: config.Debug{FaultControls: true}})
	primary, standby := connect(t, cluster, ""), connectToNode(t, cluster, cluster.Config().Nodes[3], "")
	primary.waitForHTTP(t, "GET /readyz/primary", http.StatusOK, "ready")
	standby.waitForHTTP(t, "GET /readyz", http.StatusOK, "ready")
	standby.waitForHTTP(t, "GET /readyz/primary", http.StatusServiceUnavailable, "STANDBY")

	requireSuccess(t, cluster.SetFaults(ctx, faults.Set{LogStalled: true}, 1))
	primary.waitForHTTP(t, "GET /readyz", http.StatusServiceUnavailable, "replicas are current")
	requireSuccess(t, cluster.SetFaults(ctx, faults.Set{}, 1))

	watch, err := healthpb.NewHealthClient(primary).Watch(ctx, &healthpb.HealthCheckRequest{Service: "primary"})
	requireSuccess(t, err)
	for response := (&healthpb.HealthCheckResponse{}); response.Status != healthpb.HealthCheckResponse_SERVING; {
		response, err = watch.Recv()
		requireSuccess(t, err)
	}
	requireSuccess(t, cluster.Stop(ctx, 1))
	log, err := os.ReadFile(cluster.LogPath(1))
	requireSuccess(t, err)
	if strings.Contains(string(log), "unfinished requests") {
		t.Error("the open health watch delayed the shutdown")
	}
}
