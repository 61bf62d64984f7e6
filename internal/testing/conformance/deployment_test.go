//go:build slow

package conformance

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

var poller = poll.Poller{Timeout: 2 * callTimeout, Interval: 50 * time.Millisecond}

// deployment is a cluster with TLS whose nodes advertise the addresses of proxies. The methods of Cluster bypass those.
type deployment struct {
	*localcluster.Cluster
	// openRequest has a token with the role write.
	openRequest request
	proxyGroup
}

func startDeployment(t *testing.T, options localcluster.Options) *deployment {
	t.Helper()
	options.UseTLS, options.ShardCount = true, 4
	d := &deployment{Cluster: localclustertest.Create(t, options)}
	directory := security.Directory(d.Config().Security.TLSDirectory)
	token, err := directory.CreateToken("conformance", security.RoleWrite)
	require.NoError(t, err)
	d.openRequest = request{Op: "open", CAFile: directory.CABundlePath(), Token: token}
	text, err := os.ReadFile(d.ConfigPath())
	require.NoError(t, err)
	for _, node := range d.Config().Nodes {
		address := d.startProxy(t, "127.0.0.1", node.ClientAddress)
		pattern := regexp.MustCompile(`client_address\s*=\s*.` + regexp.QuoteMeta(node.ClientAddress) + `.`)
		require.Regexp(t, pattern, string(text))
		text = pattern.ReplaceAll(text, fmt.Appendf(nil, "client_address = %q\nclient_listen_address = %q", address, node.ClientAddress))
		// The client must discover all but the first node of each site.
		if node.ID == d.NodeIDsOf(node.Site)[0] {
			d.openRequest.Endpoints = append(d.openRequest.Endpoints, address)
		}
	}
	require.NoError(t, os.WriteFile(d.ConfigPath(), text, 0o600))
	require.NoError(t, d.Up(t.Context()))
	require.NoError(t, d.WaitUntilStarted(t.Context()))
	return d
}

// hasKey asks the first node over HTTP.
func (d *deployment) hasKey(t *testing.T, key string) bool {
	t.Helper()
	httpClient, baseURL, err := d.NewHTTPClient(d.NodeIDs()[0])
	require.NoError(t, err)
	defer httpClient.CloseIdleConnections()
	reply, err := httpClient.Get(baseURL + "/v1/keys/" + key)
	require.NoError(t, err)
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

func (d *deployment) runCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	return localclustertest.RunCommand(t, append(arguments, "--dir", d.Directory())...)
}
