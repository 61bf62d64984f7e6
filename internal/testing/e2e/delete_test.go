package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// startWithRowsToDelete returns a cluster with 10,000 rows under "old/", and one on each side of that prefix.
func startWithRowsToDelete(t *testing.T) (*localcluster.Cluster, commandLine) {
	t.Helper()
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 3})
	c := commandLine{t: t, directory: cluster.Directory()}
	var input strings.Builder
	input.WriteString(`{"key":"old","value":1}` + "\n" + `{"key":"old0","value":1}` + "\n")
	for index := range 10_000 {
		fmt.Fprintf(&input, `{"key":"old/%05d","value":1}`+"\n", index)
	}
	c.run("import", writeTemporaryFile(t, input.String()))
	c.run("verify")
	return cluster, c
}

func TestPrefixDeletionThatAFailoverLosesFailsAndIsRepeatable(t *testing.T) {
	t.Parallel()
	_, c := startWithRowsToDelete(t)
	c.expectFailure("neither empty", "delete", "--prefix", "")
	c.expectFailure("either keys or --prefix", "delete", "old", "--prefix", "old/")
	c.expectFailure("--dry-run needs --prefix", "delete", "old", "--dry-run")
	c.expectOutput("would delete 10000 rows", "delete", "--prefix", "old/", "--dry-run")

	c.run("local", "link", "--cut")
	failures := make(chan error, 1)
	go func() {
		_, err := c.tryRun("delete", "--prefix", "old/")
		failures <- err
	}()
	c.waitForOutput("would delete 0 rows", "delete", "--prefix", "old/", "--dry-run")
	c.run("promote", "--force", "--site", localcluster.West)
	c.run("local", "kill", "1")
	if err := <-failures; err == nil || !strings.Contains(err.Error(), "the deletion is incomplete") {
		t.Fatalf("the deletion returned %v, expected it to be incomplete", err)
	}
	c.expectOutput("deleted 10000 rows", "delete", "--prefix", "old/", "--without-standby")
	c.expectOutput("would delete 2 rows", "delete", "--prefix", "old", "--dry-run")
	c.expectOutput("No unfinished jobs", "job", "list")
}

func TestResumedPrefixDeletionCountsLaterRowsBehindItsPosition(t *testing.T) {
	t.Parallel()
	cluster, c := startWithRowsToDelete(t)
	config, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	target := job.Target{DB: localclustertest.OpenClient(t, cluster), Config: config}
	running, err := job.Start(t.Context(), target, job.Definition{Name: fmt.Sprintf("delete-%016x", xxhash.Sum64String("old/"))}, nil)
	require.NoError(t, err)
	var progress bulk.Progress
	require.NoError(t, bulk.DeleteRange(t.Context(), running, client.PrefixRange([]byte("old/")), &progress))
	require.EqualValues(t, 10_000, progress.GetCounts().RowCount)
	c.run("put", "old/00000", "behind the position")
	c.run("put", "old/99999", "after the position")
	c.expectFailure("kept 2 rows", "delete", "--prefix", "old/")
	c.expectOutput("deleted 2 rows", "delete", "--prefix", "old/")
}

func TestPrefixDeletionWorksWithLowDiskSpace(t *testing.T) {
	t.Parallel()
	cluster, c := startWithRowsToDelete(t)
	settings := *cluster.Config()
	settings.Budgets.MinFreeDisk = 1 << 50
	_, err := settings.Save(cluster.ConfigPath())
	require.NoError(t, err)
	c.run("local", "restart", localcluster.East)
	c.waitForFailure("low on disk space", "put", "new", "1", "--timeout", "500ms")
	c.expectOutput("deleted 10000 rows", "delete", "--prefix", "old/")
	c.expectOutput("No unfinished jobs", "job", "list")
}
