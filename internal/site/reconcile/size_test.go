package reconcile_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestEntryAtTheSizeLimitIsApplied(t *testing.T) {
	t.Parallel()
	const keyBytes, keyCount = 4000, client.MaxTransactionBytes / 4001
	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 2, LagLimit: 5 * time.Minute})
	c.runCommand("put", "base", "0")
	c.runCommand("verify")
	database := localclustertest.OpenClient(t, c.Cluster)
	c.loseCommits(localcluster.East, localcluster.West, func() {
		var puts client.OneShot
		for index := range keyCount {
			puts.Put(fmt.Appendf(nil, "%0*d", keyBytes, index), []byte("x"))
		}
		_, err := database.Commit(t.Context(), &puts)
		c.require(err)
	})
	c.runCommand("reconcile", "apply", "--all", "--include-inserts")
	c.requireValues(map[string]string{fmt.Sprintf("%0*d", keyBytes, keyCount-1): "x"})
}
