package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/poll"
)

func TestDeleteJobFailsIfAFailoverHasLostWhatItRead(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 2})
	runCommand := func(arguments ...string) {
		t.Helper()
		poll.Poller{Timeout: 2 * time.Minute, Interval: 50 * time.Millisecond}.WaitForSuccess(t, "the command succeeds", func() error {
			_, err := localclustertest.RunCommand(t, append(arguments, "--dir", cluster.Directory())...)
			return err
		})
	}
	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	runCommand("put", "row/1", "value")
	target := job.Target{DB: localclustertest.OpenClient(t, cluster), Config: clientConfig}
	running, err := job.Start(t.Context(), target, job.Definition{Name: "delete"}, nil)
	require.NoError(t, err)
	runCommand("verify")
	runCommand("standby", "suspend")
	runCommand("local", "link", "--cut")
	runCommand("delete", "row/1")
	require.NoError(t, DeleteRange(t.Context(), running, client.Range{Start: []byte("row/"), End: []byte("row0")}, new(Progress)))

	require.NoError(t, cluster.Kill(cluster.NodeIDsOf(localcluster.East)...))
	runCommand("promote", "--force", "--allow-unreported-loss", "--site", localcluster.West)
	runCommand("local", "link", "--heal")
	runCommand("local", "restart", localcluster.East)
	runCommand("rejoin", "--site", localcluster.East)
	runCommand("status", "--check")
	require.ErrorIs(t, running.Finish(t.Context(), nil), job.ErrProgressLost)
}

func TestDeleteJobRecordsItsRangeBeforeItsFirstScan(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true, ShardCount: 1})
	running, err := job.Start(t.Context(), job.Target{DB: localclustertest.OpenClient(t, cluster)}, job.Definition{Name: "delete"}, nil)
	require.NoError(t, err)
	// The scan fails, because its start is longer than any key.
	unscannable := client.Range{Start: make([]byte, 2*client.MaxKeyBytes)}
	require.ErrorIs(t, DeleteRange(t.Context(), running, unscannable, new(Progress)), client.ErrLimitExceeded)
	require.NotEmpty(t, running.OpenCursor(0, 0).Position())
}
