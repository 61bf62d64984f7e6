package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// runWithConfig runs action while the cluster's configuration file has change, as another machine's file might.
func runWithConfig(t *testing.T, cluster *localcluster.Cluster, change func(*config.Config), action func()) {
	t.Helper()
	changed := *cluster.Config()
	changed.Sites, changed.Nodes = slices.Clone(changed.Sites), slices.Clone(changed.Nodes)
	change(&changed)
	_, err := changed.Save(cluster.ConfigPath())
	require.NoError(t, err)
	action()
	_, err = cluster.Config().Save(cluster.ConfigPath())
	require.NoError(t, err)
}

func restartWithConfig(t *testing.T, cluster *localcluster.Cluster, change func(*config.Config), nodes ...kv.NodeID) {
	t.Helper()
	runWithConfig(t, cluster, change, func() {
		require.NoError(t, cluster.Restart(t.Context(), nodes...))
		require.NoError(t, cluster.WaitUntilListening(t.Context(), nodes...))
	})
}

func TestNodeInitializedWithOtherSettingsIsRefusedByName(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		expected string
		node     kv.NodeID
		change   func(*config.Config)
	}{
		{"shard_count cannot change", 4, func(c *config.Config) { c.ShardCount = 1 }},
		{"sites.replica_count cannot change", 1, func(c *config.Config) { c.Sites[0].ReplicaCount = 1 }},
		{"the same sites.role", 4, func(c *config.Config) { c.Sites[0].Role, c.Sites[1].Role = config.Standby, config.Primary }},
		{`sites.name "north"`, 4, func(c *config.Config) { c.Sites[1].Name, c.Nodes[3].Site = "north", "north" }},
	} {
		t.Run(test.expected, func(t *testing.T) {
			cluster := localclustertest.Create(t, localcluster.Options{ShardCount: 2, StandbyNodeCount: 1})
			c := commandLine{t: t, directory: cluster.Directory()}
			require.NoError(t, cluster.Wipe(test.node))
			runWithConfig(t, cluster, test.change, func() { c.run("init", "--node", fmt.Sprint(test.node)) })
			restartWithConfig(t, cluster, test.change, test.node)
			require.NoError(t, cluster.StartNodes(t.Context(), cluster.NodeIDs()...))
			c.waitForOutput(test.expected, "status")
			// Until the first election, each call may show the view of another node.
			c.expectFailure("not healthy", "status", "--check")
			c.waitForFailure(test.expected, "status", "--check")
			for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
				c.expectFailure("not healthy", "status", "--check")
			}
			c.expectFailure(test.expected, "status", "--check")
			if test.expected == "shard_count cannot change" {
				c.expectFailure("no complete cut", "promote", "--force", "--site", localcluster.West)
			}
		})
	}
}

func TestNodeWithoutTLSIsRefusedByName(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 1, OmitStandby: true, UseTLS: true})
	c := commandLine{t: t, directory: cluster.Directory()}
	runWithConfig(t, cluster, func(c *config.Config) { c.Security.TLSDirectory = "" }, func() {
		require.NoError(t, cluster.Restart(t.Context(), 3))
		c.waitForOutput("security.tls_directory", "status")
	})
	c.waitForOutput("security.tls_directory", "status")
}

func TestLagLimitRisesOnlyOnceAllNodesHaveIt(t *testing.T) {
	t.Parallel()
	const lowLimit = 2 * time.Second
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 2, PrimaryNodeCount: 1, StandbyNodeCount: 1, LagLimit: lowLimit})
	c := commandLine{t: t, directory: cluster.Directory()}
	raiseLimit := func(c *config.Config) { c.LagLimit.Duration = time.Minute }
	restartWithConfig(t, cluster, raiseLimit, 1, 2)
	c.waitForOutput("(limit 1m0s)", "status", "--check", "--strict")

	require.NoError(t, cluster.Restart(t.Context(), 2))
	c.waitForOutput("uses a lag_limit of 2s, although it is 1m0s on node 1", "status", "--check")
	c.run("verify")
	database := localclustertest.OpenClient(t, cluster)
	c.run("local", "link", "--cut")
	var lastSendTime time.Time
	ctx, cancel := context.WithTimeout(t.Context(), 2*lowLimit)
	defer cancel()
	for cutTime := time.Now(); ctx.Err() == nil; time.Sleep(pollInterval) {
		if sendTime := time.Now(); database.Put(ctx, []byte("key"), nil) == nil {
			if lastSendTime = sendTime; sendTime.Sub(cutTime) > lowLimit {
				t.Fatalf("a write was accepted %v after the link was cut, expected at most %v", sendTime.Sub(cutTime), lowLimit)
			}
		}
	}
	promotion := runForJSON[struct {
		Window struct {
			End int64 `json:"end_unix_ms,string"`
		} `json:"loss_window"`
	}](c, "promote", "--force", "--site", localcluster.West)
	if end := time.UnixMilli(promotion.Window.End); end.Before(lastSendTime) {
		t.Errorf("the loss window ends at %v, before the lost commit at %v", end, lastSendTime)
	}
}

func TestCallerThatNamesAnotherDeploymentIsRefused(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 1, PrimaryNodeCount: 1, StandbyNodeCount: 1})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("put", "key", "kept")
	runWithConfig(t, cluster, func(c *config.Config) { c.DeploymentID = "staging" }, func() {
		for _, arguments := range [][]string{{"delete", "key"}, {"promote", "--force", "--site", localcluster.West}, {"standby", "suspend"}} {
			c.expectFailure(`expected "staging"`, arguments...)
		}
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, cluster.Config().FormatHTTPURL(cluster.Config().Nodes[0])+"/v1/keys/key", nil)
	require.NoError(t, err)
	request.Header.Set(kv.DeploymentHeader, "staging")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusForbidden {
		t.Errorf("HTTP status is %d, expected %d", response.StatusCode, http.StatusForbidden)
	}
	c.expectOutput("kept", "get", "key")
	c.expectOutput("Site west: standby", "status")
}

func TestNodeMovesToOtherAddresses(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 3, OmitStandby: true})
	c := commandLine{t: t, directory: cluster.Directory()}
	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	connection, err := adminclient.Dial(clientConfig, clientConfig.Endpoints[0])
	require.NoError(t, err)
	defer connection.Close()
	const newHost = "127.0.0.2"
	moveNode := func(c *config.Config) {
		node := &c.Nodes[2]
		for _, address := range []*string{&node.PeerAddress, &node.PeerListenAddress, &node.ClientAddress, &node.ClientListenAddress} {
			*address = strings.Replace(*address, "127.0.0.1", newHost, 1)
		}
	}
	// The other nodes keep the file that they have read.
	runWithConfig(t, cluster, moveNode, func() {
		require.NoError(t, cluster.Restart(t.Context(), 3))
		waitUntil(t, func() (bool, string) {
			topology, err := pb.NewKeyValueClient(connection).GetTopology(t.Context(), &pb.GetTopologyRequest{})
			return err == nil && strings.HasPrefix(topology.Nodes[2].ClientAddress, newHost), fmt.Sprint(topology, err)
		})
		c.waitForOutput("No problems", "status", "--check")
		c.run("verify")
	})
}
