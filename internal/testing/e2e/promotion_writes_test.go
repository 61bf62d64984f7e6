package e2e

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestPromotionThatEndsAllWritesSparesWorkingPrimary(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 2, PrimaryNodeCount: 3, StandbyNodeCount: 1})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.waitForOutput("node add", "promote", "--dry-run")
	c.expectFailure("--allow-fewer-replicas", "promote", "--force")
	c.expectFailure("no site would then accept writes", "promote", "--force", "--site", localcluster.West)
	c.run("put", "order/1", "accepted")

	c.run("local", "kill", localcluster.East)
	c.expectOutput("serves only reads", "promote", "--force")
	c.run("promote", "--force", "--allow-fewer-replicas", "--site", localcluster.West)
	c.run("put", "order/2", "accepted")
}
