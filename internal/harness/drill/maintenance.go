package drill

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

var maintenanceScenarios = []Scenario{
	{
		Name: "rolling-restart", Description: "replace the certificate authority, and restart each primary node under a health watch", script: runRollingRestart,
		configure: configureMemoryBudgetAndTLS,
	},
	{Name: "low-disk-restart", Description: "restart one primary node and then all below min_free_disk, and delete a row", script: runLowDiskRestart, configure: configureMemoryBudget},
}

// runRollingRestart restarts the nodes after the rotation, because only a new connection checks certificates.
func runRollingRestart(t *trial) {
	t.runProbed(func() {
		t.replaceAuthority()
		for _, node := range t.listPrimaryNodes() {
			t.stopWatchedNode(node)
			t.startNodes(node)
			t.waitForHTTPResponse(node, "/readyz/primary", http.StatusOK, "ready")
		}

		standby, lagging := t.listStandbyNodes()[0], t.selectNode(t.primarySite)
		t.waitForHTTPResponse(standby, "/readyz", http.StatusOK, "ready")
		t.waitForHTTPResponse(standby, "/readyz/primary", http.StatusServiceUnavailable, "STANDBY")
		t.setFaults(faults.Set{LogStalled: true}, lagging)
		t.waitForHTTPResponse(lagging, "/readyz", http.StatusServiceUnavailable, "replicas are current")
		t.setFaults(faults.Set{}, lagging)
		t.waitForHTTPResponse(lagging, "/readyz", http.StatusOK, "ready")
	})
}

// replaceAuthority waits for a warning of expiring certificates, and then does the work of cert rotate-ca, cert renew and cert retire-ca.
func (t *trial) replaceAuthority() {
	t.logf("replacing the certificate authority and all certificates")
	nodes := t.cluster.NodeIDs()
	expiryBefore := t.fetchMetric(nodes, "certificate_expiry_timestamp_seconds")
	authority, err := security.LoadAuthority(t.cluster.Config())
	t.require(err)
	t.require(authority.RenewAll(t.cluster.Config().Nodes, time.Hour))
	t.waitForMetric(float64(len(nodes)), nodes, "finding", "expiring_node_certificate")
	t.require(authority.Rotate())
	t.require(authority.RenewAll(t.cluster.Config().Nodes, security.DefaultValidity/2))
	t.require(authority.RetirePrevious())
	if t.fetchMetric(nodes, "certificate_expiry_timestamp_seconds") >= expiryBefore {
		t.fail("the expiry metric does not show the shorter validity of the new certificates")
	}
}

// stopWatchedNode stops node while a gRPC health watch is open. The node must end the watch
// with its own error. After a shutdown that timed out, the client would get a transport error.
func (t *trial) stopWatchedNode(node kv.NodeID) {
	ctx, cancel := context.WithTimeout(t.ctx, 2*waitTimeout)
	defer cancel()
	var watch healthpb.Health_WatchClient
	t.waitUntil(fmt.Sprintf("a health watch on node %d", node), func(context.Context) (err error) {
		// This call closes a connection whose certificate has been retired, which the node would otherwise do under the watch.
		if _, err = t.connections[node].GetStatus(ctx, &pb.GetStatusRequest{}); err != nil {
			return err
		}
		if watch, err = healthpb.NewHealthClient(t.connections[node]).Watch(ctx, &healthpb.HealthCheckRequest{}); err == nil {
			_, err = watch.Recv()
		}
		return err
	})
	t.logf("stopping node %d under a health watch", node)
	t.require(t.cluster.Stop(ctx, node))
	var err error
	for err == nil {
		_, err = watch.Recv()
	}
	if !strings.Contains(err.Error(), "the node is stopping") {
		t.fail("the health watch on node %d ended with %q, expected the node to end it", node, err)
	}
}

// waitForHTTPResponse waits until a GET of path on node returns expectedCode, and a body that contains expectedText.
func (t *trial) waitForHTTPResponse(node kv.NodeID, path string, expectedCode int, expectedText string) {
	httpClient, baseURL, err := t.cluster.NewHTTPClient(node)
	t.require(err)
	t.waitUntil(fmt.Sprintf("status %d and %q from %s on node %d", expectedCode, expectedText, path, node), func(context.Context) error {
		response, err := httpClient.Get(baseURL + path)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && (response.StatusCode != expectedCode || !strings.Contains(string(body), expectedText)) {
			return fmt.Errorf("the response has status %d and the body %q", response.StatusCode, body)
		}
		return err
	})
}

// runLowDiskRestart raises min_free_disk above the size of any disk. Unlike an injected fault, that applies while a node starts.
func runLowDiskRestart(t *trial) {
	nodes, original := t.listPrimaryNodes(), t.cluster.Config()
	lowSpace := *original
	lowSpace.Budgets.MinFreeDisk = config.GiB << 20
	t.putRows(t.database, "deleted", 1, probeKey)

	t.saveConfig(&lowSpace)
	t.runProbed(func() {
		t.restartNodes(nodes[0])
		t.waitForMetric(1, nodes[:1], "disk_space_low")
		t.sleep(t.options.FaultDuration)
	})

	// The probe has ended, because its writes must now be refused.
	t.killNodes(nodes...)
	t.startNodes(nodes...)
	t.waitForMetric(float64(len(nodes)), nodes, "disk_space_low")
	t.waitForRefusal("disk")
	t.waitUntil("a delete", func(ctx context.Context) error { return t.database.Delete(ctx, formatKey("deleted", 0)) })

	t.killNodes(nodes...)
	t.saveConfig(original)
	t.startNodes(nodes...)
	t.waitUntil("a read of the deleted row", func(ctx context.Context) error {
		value, err := t.database.Get(ctx, formatKey("deleted", 0))
		if len(value.Data) > 0 {
			t.fail("the row that was deleted with low disk space has the value %q after a restart", value.Data)
		}
		return err
	})
}

// saveConfig replaces the file that nodes read when they start.
func (t *trial) saveConfig(cfg *config.Config) {
	_, err := cfg.Save(t.cluster.ConfigPath())
	t.require(err)
}
