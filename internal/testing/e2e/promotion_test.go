package e2e

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestStandbyThatCannotGrowWritesOnlyAfterOperatorAllowsIt(t *testing.T) {
	t.Parallel()
	const remedy = "plimsoll promote --force --allow-fewer-replicas --site west"
	cluster := localclustertest.Start(t, localcluster.Options{ShardCount: 2, StandbyNodeCount: 2})
	c := commandLine{t: t, directory: cluster.Directory()}
	c.run("put", "order/1", "accepted")
	c.waitForOutput("accepted", "get", "--standby", "order/1")
	c.waitForOutput(remedy, "status")
	c.expectOutput(remedy, "promote", "--dry-run")

	c.run("local", "link", "--cut")
	c.run("put", "order/2", "lost")
	c.run("local", "kill", "east")
	c.expectOutput("may be lost", "promote", "--force")
	c.expectOutput(remedy, "promote", "--force", "--site", "west")
	c.expectOutput("accepted", "get", "order/1")
	c.expectFailure(remedy, "put", "--timeout", "5s", "order/1", "shipped")
	c.waitForOutput("available for reads, refusing writes", "status")

	c.run("local", "link", "--heal")
	c.run("local", "restart", "east")
	c.waitForOutput("a later history", "status")
	c.expectOutput("has caught up", "rejoin", "--site", "east")
	// Without --site, the command would promote the new standby.
	c.expectFailure("choose one with --site", "promote", "--force", "--allow-fewer-replicas")
	c.expectOutput("may be lost", "promote", "--force", "--allow-fewer-replicas", "--site", "west")
	c.waitForOutput("from 2 to 3 nodes", "status")
	c.run("put", "order/1", "shipped")
	c.waitForOutput("order/2", "reconcile", "list")
}
