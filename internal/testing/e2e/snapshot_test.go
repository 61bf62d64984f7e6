package e2e

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestSnapshotsAreListedAndReleased(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, PrimaryNodeCount: 1, OmitStandby: true})
	c := commandLine{t: t, directory: cluster.Directory()}
	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	database, err := client.Open(t.Context(), clientConfig)
	require.NoError(t, err)
	defer database.Close()
	first, err := database.OpenSnapshot(t.Context(), client.SnapshotOptions{Label: "month\nend"})
	require.NoError(t, err)
	second, err := database.OpenSnapshot(t.Context(), client.SnapshotOptions{})
	require.NoError(t, err)

	c.expectOutput(`"month\nend"`, "snapshot", "list")
	listed := runForJSON[struct{ Snapshots []struct{ ID, Holder string } }](c, "snapshot", "list").Snapshots
	if len(listed) != 2 {
		t.Fatalf("the list is %v, expected two snapshots", listed)
	}
	tokenPath := writeTemporaryFile(t, c.run("token", "create", "dashboard", "--role", "read"))
	c.expectFailure("needs role admin", "snapshot", "release", listed[0].ID, "--token-file", tokenPath)
	c.expectFailure("no pinned snapshot has the ID", "snapshot", "release", listed[1].ID, "12")
	c.expectFailure("either IDs", "snapshot", "release")

	c.expectOutput(listed[0].ID, "snapshot", "release", listed[0].ID)
	if _, err := first.Get(t.Context(), []byte("key")); !errors.Is(err, client.ErrSnapshotExpired) {
		t.Errorf("a read of the released snapshot returned %v, expected ErrSnapshotExpired", err)
	}
	_, err = second.Get(t.Context(), []byte("key"))
	require.NoError(t, err)
	c.expectOutput(listed[1].ID, "snapshot", "release", "--holder", listed[1].Holder)
	c.expectOutput("No snapshot is pinned", "snapshot", "list")
}
