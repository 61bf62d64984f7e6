package cli

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestBackupMetricsOfADeploymentWithTLSAreNotOpen(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, PrimaryNodeCount: 1, OmitStandby: true})
	a, logger := &app{target: targetFlags{directory: cluster.Directory()}}, slog.New(slog.DiscardHandler)
	address, err := a.restrictPlaintextAddress(":7399", logger)
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7399", address)
	_, err = a.restrictPlaintextAddress("backup.invalid:7399", logger)
	require.ErrorContains(t, err, "needs --metrics-cert")

	files := security.Directory(cluster.Config().Security.TLSDirectory)
	_, err = a.serveMetrics(metricsFlags{"127.0.0.1:0", files.ClientPath(security.AdminClientName)}, prometheus.NewRegistry(), logger)
	require.ErrorContains(t, err, "key usage")
	authority, err := security.LoadAuthority(cluster.Config())
	require.NoError(t, err)
	require.NoError(t, authority.IssueClientCertificate("backup", security.RoleMonitor, time.Hour, "127.0.0.1"))
	require.NoError(t, authority.RenewAll(nil, time.Hour))
	server, err := a.serveMetrics(metricsFlags{"127.0.0.1:0", files.ClientPath("backup")}, prometheus.NewRegistry(), logger)
	require.NoError(t, err)
	defer server.Close()

	token, err := files.CreateToken("prometheus", security.RoleMonitor)
	require.NoError(t, err)
	tlsConfig, err := security.LoadClientConfig(files.CABundlePath(), "")
	require.NoError(t, err)
	scraper := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for authorization, expected := range map[string]int{"": http.StatusUnauthorized, "Bearer " + strings.ToUpper(token): http.StatusUnauthorized, "Bearer " + token: http.StatusOK} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.Addr+"/metrics", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", authorization)
		response, err := scraper.Do(request)
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, expected, response.StatusCode)
	}
}
