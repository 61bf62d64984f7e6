package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestCopyOfStaleStandbyNeedsAcceptableAge(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 2, PrimaryNodeCount: 1, StandbyNodeCount: 1})
	c, outputDirectory := commandLine{t: t, directory: cluster.Directory()}, t.TempDir()
	c.run("put", "order/1", "accepted")
	c.waitForOutput("order/1", "export", "--standby")
	c.expectFailure("--max-age needs --standby", "export", "--max-age", "1h")

	c.run("local", "link", "--cut")
	c.waitForFailure("--max-age", "export", "--standby")
	// Only the error of a failed command has its stderr.
	c.expectFailure("The standby's state is", "get", "--standby", "--max-age", "0", "order/2")
	for _, command := range []string{"get", "scan"} {
		c.expectFailure("--max-age 0", command, "--standby", "order/1")
		c.expectOutput("accepted", command, "--standby", "--max-age", "1h", "order/1")
	}
	// A restarted standby must still know the age of its state.
	c.run("local", "restart", "west")
	c.waitForOutput("observers vouch", "status")
	c.expectOutput("no group was re-formed", "node", "recover", "--force", "--allow-unreported-loss")
	c.waitForOutput("order/1", "export", "--standby", "--max-age", "1h")
	for _, command := range []string{"backup", "export"} {
		path := filepath.Join(outputDirectory, command)
		c.expectFailure("--max-age", command, "--standby", path)
		c.expectFailure("--max-age", command, "--standby", "--max-age", "5s", path)
		require.NoFileExists(t, path)
		c.expectOutput("1 rows", command, "--standby", "--max-age", "1h", path)
	}
	c.expectOutput("order/1", "export", "--standby", "--max-age", "0")
	c.waitForOutput("No snapshot is pinned", "snapshot", "list")
}
