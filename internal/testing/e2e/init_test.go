package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

type initResult struct {
	InitializedNodes []int `json:"initialized_nodes"`
}

func TestInitOnOneMachineIsSecureAndComplete(t *testing.T) {
	t.Parallel()
	c := commandLine{t: t, directory: t.TempDir()}
	result := runForJSON[initResult](c, "init", "--primary-hosts", "localhost,localhost,localhost", "--standby-hosts", "localhost", "--shards", "2")
	if !slices.Equal(result.InitializedNodes, []int{1, 2, 3, 4}) {
		t.Errorf("initialized nodes %v", result.InitializedNodes)
	}
	cfg, err := config.Load(filepath.Join(c.directory, config.FileName))
	require.NoError(t, err)
	if !cfg.UsesTLS() || cfg.Debug != (config.Debug{}) || cfg.ShardCount != 2 {
		t.Errorf("unexpected configuration: %+v", cfg)
	}
	c.expectOutput("node-4.pem", "cert", "list")
	c.expectFailure("ca.crt already exists", "init")
	c.expectFailure("--shards applies only when the configuration is created", "init", "--shards", "8")
	c.expectFailure("already initialized", "init", "--node", "4")
}

func TestInitForSeveralMachinesLeavesDataDirectoriesToEachNode(t *testing.T) {
	t.Parallel()
	c, dataRoot := commandLine{t: t, directory: t.TempDir()}, filepath.Join(t.TempDir(), "data")
	arguments := []string{"init", "--primary-hosts", "a.example,b.example,c.example", "--data-root", dataRoot}
	c.expectFailure("beyond loopback and TLS is off", append(arguments, "--no-tls")...)
	c.expectFailure("replica_count: 5 exceeds the 3 nodes", append(arguments, "--primary-replicas", "5")...)
	c.run(arguments...)
	if _, err := os.Stat(dataRoot); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the data root exists before any node is initialized: %v", err)
	}
	c.expectOutput(filepath.Join(dataRoot, "node-2"), "init", "--node", "2")
}

// reinitializePrimary runs `init` again on every node of the primary, and starts them without a link to the standby.
func reinitializePrimary(t *testing.T, cluster *localcluster.Cluster) {
	t.Helper()
	c, nodes := commandLine{t: t, directory: cluster.Directory()}, cluster.NodeIDsOf("east")
	require.NoError(t, cluster.Kill(nodes...))
	require.NoError(t, cluster.Wipe(nodes...))
	for _, node := range nodes {
		c.run("init", "--node", fmt.Sprint(node))
	}
	c.run("local", "link", "--cut")
	require.NoError(t, cluster.StartNodes(t.Context(), nodes...))
	require.NoError(t, cluster.WaitUntil(t.Context(), nodes, func(status *pb.SiteStatus) error {
		if status.ControlLeader == 0 || len(adminclient.FindLeaderlessShards(status)) > 0 {
			return errors.New("lacks a leader")
		}
		return nil
	}))
}

func TestReinitializedPrimaryNeverReadsAsEmpty(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("put", "order/1", "accepted")
	c.waitForOutput("accepted", "get", "--standby", "order/1")
	reinitializePrimary(t, cluster)
	c.expectFailure("unavailable", "get", "order/1", "--timeout", "2s")
	// A client that hears of the standby's later timeline does not ask the primary at all.
	for _, node := range cluster.Config().NodesOf("east") {
		response, err := http.Get("http://" + node.HTTPListenAddress + "/v1/keys/order/1")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, string(body), "has not heard from its standby")
	}

	c.run("local", "link", "--heal")
	require.NoError(t, cluster.WaitUntil(t.Context(), cluster.NodeIDsOf("east"), func(status *pb.SiteStatus) error {
		if !strings.Contains(status.FenceReason, "has been initialized again") {
			return errors.New("is not fenced")
		}
		return nil
	}))
	c.expectOutput("may be lost", "promote", "--force")
	c.expectOutput("accepted", "get", "order/1")
	c.run("rejoin")
	c.waitForOutput("(1 row", "verify")
}

func TestNewPrimaryServesWithoutStandbyAfterSuspension(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{})
	c := commandLine{t: t, directory: cluster.Directory()}
	reinitializePrimary(t, cluster)
	c.run("standby", "suspend", "--allow-unreported-loss")
	c.run("put", "order/1", "accepted")
	c.expectOutput("accepted", "get", "order/1")
}

func TestErrorsGoToStderrInTheSelectedFormat(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"status"}, {"local", "unknown"}, {"version", "extra"}} {
		stdout, err := commandLine{t: t, directory: t.TempDir()}.tryRun(append(arguments, "--output", "json")...)
		if err == nil || stdout != "" {
			t.Fatalf("%q printed %q and returned %v", arguments, stdout, err)
		}
		_, stderr, _ := strings.Cut(err.Error(), "\n")
		var failure map[string]string
		if json.Unmarshal([]byte(stderr), &failure) != nil || failure["error"] == "" {
			t.Errorf("%q wrote %q to stderr, expected a JSON error", arguments, stderr)
		}
	}
}

func TestShellCompletionListsCommands(t *testing.T) {
	t.Parallel()
	if script := localclustertest.MustRunCommand(t, "completion", "bash"); !strings.Contains(script, "__start_plimsoll") {
		t.Errorf("unexpected completion script:\n%s", script)
	}
	if candidates := localclustertest.MustRunCommand(t, "__complete", "local", "re"); !strings.Contains(candidates, "restart") {
		t.Errorf("unexpected candidates:\n%s", candidates)
	}
}
