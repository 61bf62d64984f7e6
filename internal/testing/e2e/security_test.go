package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestCredentialsGrantTheirRoles(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, PrimaryNodeCount: 1, OmitStandby: true})
	c, files := commandLine{t: t, directory: cluster.Directory()}, security.Directory(cluster.Config().Security.TLSDirectory)

	c.run("cert", "issue", "billing", "--role", "read")
	c.run("cert", "issue", "billing", "--role", "write", "--replace")
	c.expectFailure("--replace", "cert", "issue", "billing", "--role", "read")
	c.run("put", "key", "value", "--cert-file", files.ClientPath("billing"))
	tokenPath := writeTemporaryFile(t, c.run("token", "create", "dashboard", "--role", "read"))
	c.expectOutput("value", "get", "key", "--token-file", tokenPath)
	c.expectOutput("Site east", "status", "--token-file", tokenPath)
	c.expectFailure("needs role write", "put", "key", "other", "--token-file", tokenPath)
	c.run("token", "revoke", "dashboard")
	c.expectFailure("unknown or revoked", "get", "key", "--token-file", tokenPath)

	endpoint := cluster.Config().Nodes[0].ClientAddress
	if _, err := localclustertest.RunCommand(t, "get", "key", "--endpoints", endpoint, "--ca-file", files.CABundlePath()); err == nil ||
		!strings.Contains(err.Error(), "a client certificate or a bearer token is required") {
		t.Errorf("an anonymous client got error %v", err)
	}
	if output, err := localclustertest.RunCommand(t, "status", "--endpoints", endpoint); err == nil || !strings.Contains(output, "TLS") {
		t.Errorf("a client without TLS got error %v and output:\n%s", err, output)
	}
}

func TestAuthorityIsReplacedWithoutDowntime(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, StandbyNodeCount: 1})
	c, files := commandLine{t: t, directory: cluster.Directory()}, security.Directory(cluster.Config().Security.TLSDirectory)
	previousAdmin := writeTemporaryFile(t, readFile(t, files.ClientPath(security.AdminClientName)))
	database := localclustertest.OpenClient(t, cluster)

	var isDone atomic.Bool
	var writer errgroup.Group
	writeCount := 0
	writer.Go(func() error {
		for ; !isDone.Load(); writeCount++ {
			if err := database.Put(t.Context(), []byte("counter"), fmt.Append(nil, writeCount+1)); err != nil {
				return err
			}
		}
		return nil
	})
	for _, step := range []string{"rotate-ca", "renew", "retire-ca"} {
		c.run("cert", step)
		c.run("put", "step", step) // A new process, so new handshakes.
	}
	isDone.Store(true)
	require.NoError(t, writer.Wait())

	if output, err := c.tryRun("status", "--cert-file", previousAdmin); err == nil {
		t.Errorf("a certificate of the retired authority is accepted:\n%s", output)
	}
	// The restarted nodes trust only the new authority, so they can rejoin only if the others have reloaded.
	require.NoError(t, cluster.Restart(t.Context(), 1, 4))
	c.waitForOutput("No problems", "status")
	c.expectOutput(fmt.Sprint(writeCount), "get", "counter")
}

func TestNodeRefusesToStartUnsafely(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.expectFailure("in use by another process", "start", "--node", "1")
	c.expectFailure("node 2 is not in the configuration", "start", "--node", "2")
	c.run("put", "key", "value")
	require.NoError(t, cluster.Stop(t.Context(), 1))
	c.expectFailure("already initialized", "init", "--node", "1")

	original := readFile(t, cluster.ConfigPath())
	for _, test := range []struct{ old, replacement, expected string }{
		{cluster.Config().DeploymentID, "foreign", "belongs to deployment"},
		{"\ndata_directory =", "\nclient_listen_address = \"0.0.0.0:7400\"\ndata_directory =", "beyond loopback and TLS is off"},
		{"format_version = 1", "format_version = 2", "upgrade plimsoll"},
	} {
		require.NoError(t, os.WriteFile(cluster.ConfigPath(), []byte(strings.Replace(original, test.old, test.replacement, 1)), 0o644))
		c.expectFailure(test.expected, "start", "--node", "1")
	}
	require.NoError(t, os.WriteFile(cluster.ConfigPath(), []byte(original), 0o644))
	require.NoError(t, cluster.Up(t.Context()))
	c.expectOutput("value", "get", "key")
}

func TestPeerOfAnotherDeploymentIsRefused(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{OmitStandby: true})
	c := commandLine{t: t, directory: cluster.Directory()}
	require.NoError(t, cluster.Wipe(3))

	// Node 3 returns at its own address, configured for another deployment.
	foreign := *cluster.Config()
	foreign.DeploymentID = config.NewDeploymentID()
	_, err := foreign.Save(cluster.ConfigPath())
	require.NoError(t, err)
	require.NoError(t, cluster.StartNodes(t.Context(), 3))
	waitUntil(t, func() (bool, string) {
		log := readFile(t, cluster.LogPath(1))
		return strings.Contains(log, "is not the deployment of node"), log
	})
	_, err = cluster.Config().Save(cluster.ConfigPath())
	require.NoError(t, err)
	c.waitForOutput("site east has lost contact with node 3", "status", "--endpoints", foreign.Nodes[0].ClientAddress)
	c.run("put", "key", "value", "--endpoints", foreign.Nodes[0].ClientAddress)
}
