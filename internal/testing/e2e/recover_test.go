package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// The control group survives, and still has the last reports of the leaders on the wiped nodes.
func TestRecoveryRightAfterRestartWithEmptyDisksWaitsForTheCut(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 8, PrimaryNodeCount: 4, OmitStandby: true})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("put", "order/1", "accepted")
	c.run("verify")
	require.NoError(t, cluster.Wipe(3, 4))
	require.NoError(t, cluster.StartNodes(t.Context(), 3, 4))
	require.NoError(t, cluster.WaitUntilListening(t.Context(), 3, 4))
	c.expectOutput("all shards have gone back to that cut", "node", "recover", "--force", "--allow-unreported-loss")
	c.expectOutput("accepted", "get", "order/1")
}
