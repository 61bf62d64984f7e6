package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

type localNodes struct {
	Nodes []struct {
		ID    int    `json:"id"`
		State string `json:"state"`
	} `json:"nodes"`
}

func (c commandLine) expectState(expected string, nodeCount int, arguments ...string) {
	c.t.Helper()
	nodes := runForJSON[localNodes](c, arguments...).Nodes
	if len(nodes) != nodeCount {
		c.t.Fatalf("%q listed %d nodes, expected %d", arguments, len(nodes), nodeCount)
	}
	for _, node := range nodes {
		if node.State != expected {
			c.t.Fatalf("after %q node %d is %s, expected %s", arguments, node.ID, node.State, expected)
		}
	}
}

// closeAtCleanup stops the processes of a cluster that the test did not start in-process.
func closeAtCleanup(t *testing.T, directory string) {
	t.Cleanup(func() {
		if cluster, err := localcluster.Open(directory, ""); err == nil {
			require.NoError(t, cluster.Close())
		}
	})
}

// This test is not parallel: another `local up` would take the default ports while its cluster is down.
func TestLocalClusterLifecycle(t *testing.T) {
	c := commandLine{t: t, directory: filepath.Join(t.TempDir(), "a cluster")}
	closeAtCleanup(t, c.directory)
	c.expectFailure("no local cluster", "local", "down")
	c.expectState("running", 4, "local", "up", "--shards", "4", "--standby-nodes", "1", "--memory", "256MiB")
	c.expectFailure("--shards applies only to a new cluster", "local", "up", "--shards", "8")
	c.run("put", "key", "first")

	c.expectState("stopped", 1, "local", "kill", "1")
	c.run("put", "key", "second")
	c.expectOutput("node 1 of site east did not reply", "status")
	c.expectFailure("not healthy", "status", "--check")
	c.expectState("running", 1, "local", "restart", "1")
	c.waitForOutput("No problems", "status", "--check")

	c.run("local", "pause", "2")
	c.expectOutput("second", "get", "key")
	c.expectOutput("node 2 of site east did not reply: timed out", "status")
	c.expectState("running", 1, "local", "resume", "2")
	c.waitForOutput("No problems", "status", "--check")

	c.expectState("stopped", 1, "local", "wipe", "3")
	c.run("local", "restart", "3")
	c.waitForOutput("No problems", "status", "--check")

	c.expectFailure("node 9 is not in the configuration", "local", "kill", "1", "9")
	c.expectState("running", 4, "local", "list")

	c.run("local", "down")
	c.expectState("stopped", 4, "local", "list")
	c.expectFailure("no node replied", "status")
	c.run("local", "up")
	c.expectOutput("second", "get", "key")

	c.run("local", "down", "--delete")
	if _, err := os.Stat(c.directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the directory remains after --delete: %v", err)
	}
}

func TestStatusExplainsACutLinkAndALostQuorum(t *testing.T) {
	t.Parallel()
	c := commandLine{t: t, directory: localclustertest.Start(t, localcluster.Options{StandbyNodeCount: 1, LagLimit: 3 * time.Second}).Directory()}
	c.expectFailure("link loss 100% is outside", "local", "link", "--loss", "100")
	link := runForJSON[localcluster.LinkStatus](c, "local", "link", "--cut", "--from", "west")
	if link.EastToWest.IsCut || !link.WestToEast.IsCut || link.WestToEast.Delay != localcluster.DefaultLinkDelay {
		t.Fatalf("unexpected link after a one-way cut: %+v", link)
	}
	c.waitForOutput("refuses writes because of standby lag", "status")
	c.expectOutput(`the link from site "west" has been silent`, "status")
	c.run("local", "link", "--heal")
	c.waitForOutput("No problems", "status")

	c.run("local", "kill", "1", "2")
	c.waitForOutput("site east has no control leader", "status")
	c.expectOutput("Site east: primary, unavailable", "status")
	c.expectFailure("not healthy", "status", "--check")
	c.expectOutput("Site west: standby", "status")
}

func TestRestoredNodeCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{OmitStandby: true})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("put", "key", "old")
	require.NoError(t, cluster.SaveDisk(1))
	c.run("put", "key", "new")
	require.NoError(t, cluster.RestoreDisk(1))
	require.NoError(t, cluster.StartRestored(t.Context(), 1))
	require.NoError(t, cluster.WaitUntilSynchronized(t.Context()))
	c.run("verify")

	// The only majority now includes the restored node.
	require.NoError(t, cluster.Kill(2))
	c.expectOutput("new", "get", "key")
	c.run("put", "key", "newest")
}

func TestNodesDieWithTheirOwner(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	t.Parallel()
	parent := t.TempDir()
	owner := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "bench", "--data-parent", parent,
		"--rate", "1", "--scale", "0.001", "--duration", "5m", "--shards", "2", "--primary-nodes", "1", "--no-standby")
	require.NoError(t, owner.Start())
	var c commandLine
	waitUntil(t, func() (bool, string) {
		paths, _ := filepath.Glob(filepath.Join(parent, "*", "run", "node-1.pid"))
		if len(paths) == 1 {
			c = commandLine{t: t, directory: filepath.Dir(filepath.Dir(paths[0]))}
		}
		return len(paths) == 1, fmt.Sprintf("found PID files %q", paths)
	})
	closeAtCleanup(t, c.directory)
	c.expectState("running", 1, "local", "list")

	require.NoError(t, owner.Process.Kill())
	_ = owner.Wait() // Reports the kill.
	c.waitForOutput("stopped", "local", "list")
	waitUntil(t, func() (bool, string) {
		_, err := c.tryRun("local", "link")
		return err != nil, "the link emulator still replies"
	})
}
