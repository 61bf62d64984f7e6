package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

const witnessLagLimit = 4 * time.Second

// startWitnessCluster returns a cluster whose standby has order/1.
func startWitnessCluster(t *testing.T, options localcluster.Options) (*localcluster.Cluster, commandLine) {
	t.Parallel()
	options.ShardCount, options.LagLimit = 2, witnessLagLimit
	cluster := localclustertest.Start(t, options)
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("put", "order/1", "accepted")
	c.waitForOutput("accepted", "get", "--standby", "order/1")
	return cluster, c
}

func (c commandLine) waitForVotingWitness() {
	c.t.Helper()
	c.waitForOutput(", voting", "status", "--check")
}

// requireReadsWithoutStandby fails unless a read succeeds after any lease of the standby has expired.
func (c commandLine) requireReadsWithoutStandby() {
	c.t.Helper()
	c.waitForOutput("writes are refused", "status")
	time.Sleep(witnessLagLimit)
	c.expectOutput("accepted", "get", "order/1")
}

func TestLosingOnlyTheWitnessStopsNothing(t *testing.T) {
	_, c := startWitnessCluster(t, localcluster.Options{HasWitness: true})
	c.run("local", "kill", "witness")
	c.waitForFailure("gets no answer from the witness", "status", "--check")
	time.Sleep(witnessLagLimit)
	c.run("put", "order/2", "accepted")
	c.run("local", "restart", "east")
	c.waitForOutput("accepted", "get", "order/2")
	c.run("standby", "suspend")
	c.run("standby", "resume")
	c.waitForOutput("(limit", "status")
	c.switchOver("--site", "east", "--allow-fewer-replicas")
	c.run("put", "order/3", "accepted")
	c.run("local", "restart", "witness")
	c.waitForVotingWitness()
}

func TestPrimaryAndWitnessContinueWithoutStandby(t *testing.T) {
	_, c := startWitnessCluster(t, localcluster.Options{HasWitness: true, UseTLS: true})
	c.run("local", "kill", "west")
	c.requireReadsWithoutStandby()
	c.run("standby", "suspend")
	c.run("put", "order/2", "accepted")

	c.run("local", "kill", "east")
	c.run("local", "restart", "east")
	c.waitForOutput("accepted", "get", "order/2")

	// With the lifted limit too, the primary serves only under a lease.
	c.run("local", "link", "--cut", "--between", "east,witness")
	c.waitForFailure("lease", "get", "order/1", "--timeout", "1s")
	c.run("local", "link", "--heal", "--between", "east,witness")
	c.waitForOutput("accepted", "get", "order/1")

	c.run("local", "restart", "west")
	c.waitForOutput("accepted", "get", "--standby", "order/2")
	c.waitForVotingWitness()
}

func TestStandbyAndWitnessReplaceALostPrimary(t *testing.T) {
	_, c := startWitnessCluster(t, localcluster.Options{HasWitness: true})
	// Without a witness, this makes the promotion need the override.
	c.run("standby", "suspend")
	c.run("local", "kill", "east")
	c.run("promote", "--force", "--allow-fewer-replicas")
	c.run("put", "order/1", "shipped")
	c.run("local", "restart", "east")
	c.run("rejoin", "--site", "east")
	c.waitForOutput("shipped", "get", "--standby", "order/1")
	c.waitForVotingWitness()
}

// The witness has voted for the promotion, and forgets that before the cut-off old primary asks to continue alone.
func TestEmptyOrOldWitnessDiskEnablesNoSecondPrimary(t *testing.T) {
	for name, loseDisk := range map[string]func(*localcluster.Cluster, kv.NodeID) error{
		"empty": func(cluster *localcluster.Cluster, id kv.NodeID) error { return cluster.Wipe(id) },
		"old":   (*localcluster.Cluster).RestoreDisk,
	} {
		t.Run(name, func(t *testing.T) {
			cluster, c := startWitnessCluster(t, localcluster.Options{HasWitness: true})
			require.NoError(t, cluster.SaveDisk(kv.WitnessNode))
			c.run("local", "link", "--cut")
			c.run("local", "link", "--cut", "--between", "east,witness")
			c.run("promote", "--force", "--allow-fewer-replicas", "--site", "west")
			c.run("put", "order/1", "shipped")

			require.NoError(t, loseDisk(cluster, kv.WitnessNode))
			c.run("local", "pause", "west")
			c.run("local", "link", "--heal", "--between", "east,witness")
			c.run("local", "restart", "witness")
			c.waitForOutput("not enrolled", "status")
			c.expectFailure("--allow-unreported-loss", "standby", "suspend")
			oldPrimary := cluster.Config().Nodes[0].ClientAddress
			_, err := localclustertest.RunCommand(t, "get", "order/1", "--endpoints", oldPrimary, "--timeout", "3s")
			require.ErrorContains(t, err, "lease")

			c.run("local", "resume", "west")
			c.run("local", "link", "--heal")
			c.run("rejoin", "--site", "east")
			c.waitForVotingWitness()
			c.expectOutput("shipped", "get", "order/1")
		})
	}
}

func TestWitnessIsAddedReplacedAndRemovedWithoutRestarts(t *testing.T) {
	cluster, c := startWitnessCluster(t, localcluster.Options{UseTLS: true})
	c.expectFailure("the configuration has no witness", "witness", "add")
	c.run("local", "add", "witness")
	c.expectFailure("that of the configuration file", "status", "--check", "--strict")
	c.run("witness", "add")
	require.Equal(t, 2, strings.Count(c.run("status"), ", voting"))

	// The successor has another directory and, without the link emulator, other addresses.
	c.run("local", "kill", "witness")
	cfg, err := config.Load(cluster.ConfigPath())
	require.NoError(t, err)
	cfg.Witness.SitePeerAddresses, cfg.Witness.DataDirectory = nil, cfg.Witness.DataDirectory+"-2"
	_, err = cfg.Save(cluster.ConfigPath())
	require.NoError(t, err)
	c.run("local", "link", "--cut", "--between", "east,witness")
	c.run("local", "link", "--cut", "--between", "west,witness")
	c.run("local", "restart", "witness")
	c.run("witness", "replace")
	c.waitForOutput(cfg.Witness.PeerAddress+", voting", "status", "--check")
	c.run("local", "link", "--cut")
	c.requireReadsWithoutStandby()
	_, err = c.tryRun("witness", "remove")
	require.Error(t, err, "the standby would still count the witness")

	c.run("local", "link", "--heal")
	c.waitForVotingWitness()
	c.run("witness", "remove")
	require.NotContains(t, c.run("status"), "  Witness ")
	c.run("local", "link", "--cut")
	c.waitForFailure("lease", "get", "order/1", "--timeout", "1s")

	auditLog := c.run("audit")
	for _, expected := range []string{"ADD_WITNESS", cfg.Witness.PeerAddress, "REMOVE_WITNESS"} {
		require.Contains(t, auditLog, expected)
	}
}

func TestWitnessProcess(t *testing.T) {
	cluster, c := startWitnessCluster(t, localcluster.Options{HasWitness: true, UseTLS: true})
	c.expectFailure("is in use by another process", "witness", "start")

	tlsDirectory := security.Directory(cluster.Config().Security.TLSDirectory)
	fetchStatusCode := func(id kv.NodeID, keyPairPath, path string) int {
		httpClient, baseURL, err := cluster.NewHTTPClient(id)
		require.NoError(t, err)
		httpClient.Transport.(*http.Transport).TLSClientConfig, err = security.LoadClientConfig(tlsDirectory.CABundlePath(), keyPairPath)
		require.NoError(t, err)
		response, err := httpClient.Get(baseURL + path)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, fetchStatusCode(kv.WitnessNode, "", "/healthz"))
	require.Equal(t, http.StatusUnauthorized, fetchStatusCode(kv.WitnessNode, "", "/metrics"))
	require.Equal(t, http.StatusOK, fetchStatusCode(kv.WitnessNode, tlsDirectory.ClientPath(security.AdminClientName), "/metrics"))
	require.Equal(t, http.StatusOK, fetchStatusCode(1, tlsDirectory.NodePath(2), "/metrics"))
	require.Zero(t, fetchStatusCode(1, tlsDirectory.WitnessPath(), "/metrics"), "a node refuses the witness's certificate")

	_, pid := cluster.GetState(kv.WitnessNode)
	require.NoError(t, syscall.Kill(pid, syscall.SIGHUP))
	require.NoError(t, cluster.Stop(t.Context(), kv.WitnessNode))
	log, err := os.ReadFile(cluster.LogPath(kv.WitnessNode))
	require.NoError(t, err)
	require.Contains(t, string(log), "witness stopping", "SIGHUP must not end the process before SIGTERM does")
}

func TestInitDescribesTheWitness(t *testing.T) {
	t.Parallel()
	c := commandLine{t: t, directory: t.TempDir()}
	arguments := []string{"init", "--primary-hosts", "a.example,b.example,c.example", "--witness", "w.example"}
	c.expectFailure("has no standby site", arguments...)
	c.expectOutput("plimsoll witness start", append(slices.Clone(arguments), "--standby-hosts", "d.example")...)
	c.expectOutput("w.example:7402", "config", "check")
	c.expectOutput("witness.pem", "cert", "list")

	require.NoError(t, os.Remove(filepath.Join(c.directory, "tls", "witness.pem")))
	c.expectFailure("plimsoll cert renew --witness", "witness", "start")
	c.expectOutput("witness.pem", "cert", "renew", "--witness")
}

// The witness was added at run time, and the file from which the primary is initialized again lacks it.
func TestReinitializedPrimaryCannotBypassTheWitness(t *testing.T) {
	cluster, c := startWitnessCluster(t, localcluster.Options{HasWitness: true})
	outdated := *cluster.Config()
	outdated.Witness = nil
	_, err := outdated.Save(cluster.ConfigPath())
	require.NoError(t, err)
	reinitializePrimary(t, cluster)
	c.expectFailure("--allow-unreported-loss", "standby", "suspend", "--site", "east")
}

func TestFencedSiteIsNotAdvisedToDeposeServingPrimary(t *testing.T) {
	_, c := startWitnessCluster(t, localcluster.Options{HasWitness: true})
	c.waitForVotingWitness()
	c.waitForOutput(`warning: site "east" is not lost`, "promote", "--dry-run", "--site", "west")
	c.run("local", "link", "--cut")
	c.run("promote", "--force", "--allow-fewer-replicas", "--site", "west")
	c.waitForOutput("Site east: fenced", "status")
	c.waitForOutput("site east has lost contact with site west", "status")
	require.NotContains(t, c.run("status"), "plimsoll promote")
	c.waitForOutput(`warning: site "west" has replaced this one`, "promote", "--dry-run", "--site", "east")
	c.waitForOutput(`warning: site "west" is not lost`, "promote", "--dry-run", "--site", "east")
}
