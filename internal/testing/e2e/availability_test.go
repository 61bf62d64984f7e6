package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestReadinessAndStatusFollowRefusedReads(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 2, PrimaryNodeCount: 1, StandbyNodeCount: 1})
	c, cfg := commandLine{t: t, directory: cluster.Directory()}, cluster.Config()
	waitForStatusCode := func(path string, expected int) {
		t.Helper()
		waitUntil(t, func() (bool, string) {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cfg.Nodes[0].HTTPAddress+path, nil)
			require.NoError(t, err)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			return response.StatusCode == expected, path + ": " + response.Status
		})
	}
	c.run("put", "order", "accepted")
	waitForStatusCode("/readyz/primary", http.StatusOK)

	c.run("local", "link", "--cut")
	for _, path := range []string{"/v1/keys/order", "/readyz/primary", "/readyz"} {
		waitForStatusCode(path, http.StatusServiceUnavailable)
	}
	c.expectOutput("refusing reads and writes", "status")

	c.run("local", "link", "--heal")
	waitForStatusCode("/readyz/primary", http.StatusOK)
	c.expectOutput("accepted", "get", "order")
}
