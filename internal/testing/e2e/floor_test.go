package e2e

import (
	"crypto/tls"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/floor"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// findFreePorts returns the first of count consecutive loopback ports that are free now, below those of local clusters.
func findFreePorts(count int) int {
	for port, freeCount := floor.DefaultPort+1000, 0; ; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			freeCount = 0
			continue
		}
		listener.Close()
		if freeCount++; freeCount == count {
			return port - count + 1
		}
	}
}

func TestBenchReportsTheFloorOfTheMachinesThatAreUp(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{StandbyNodeCount: 1, UseTLS: true})
	c := commandLine{t: t, directory: cluster.Directory()}
	nodes := cluster.Config().NodesOf("east")
	firstPort := findFreePorts(len(nodes))
	port := strconv.Itoa(firstPort)
	c.expectFailure("run `plimsoll floor serve`", listBenchArguments("--floor", "--floor-port", port)...)

	for _, node := range nodes[:2] {
		responder := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "floor", "serve", "--dir", c.directory, "--port", port, "--node", fmt.Sprint(node.ID))
		require.NoError(t, responder.Start())
		t.Cleanup(func() { _ = responder.Wait() }) // The test's context kills it.
	}
	c.waitForOutput("probes", "floor", "measure", "--site", "east", "--port", port, "--duration", "200ms")
	report := expectVerifiedReport(t, c.run(listBenchArguments("--floor", "--floor-port", port)...))
	if report.Floor == nil || report.IdleFloor == nil || report.Floor.P50Ms <= 0 || report.IdleFloor.P50Ms <= 0 {
		t.Errorf("expected both floors in the report:\n%s", report)
	}

	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	withoutCertificate := &tls.Config{RootCAs: clientConfig.TLS.RootCAs, MinVersion: tls.VersionTLS13}
	if latencies, err := floor.Measure(t.Context(), cluster.Config(), nodes, firstPort, withoutCertificate, 200*time.Millisecond); err == nil {
		t.Errorf("%d probes without a certificate were answered", len(latencies))
	}
}
