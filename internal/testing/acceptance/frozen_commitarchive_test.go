package acceptance

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

const (
	commitArchiveFixtureDirectory = "testdata/commit-archive"
	// These writes exceed the memory for unmerged commits, which forces a checkpoint past the standby's cut.
	archivedDocumentCount = 50
	archivedDocumentBytes = 2_000_000
)

// TestGenerateFixtureWithCommitArchive records an old primary that has not rejoined, and whose logs lack its first lost commits.
func TestGenerateFixtureWithCommitArchive(t *testing.T) {
	path := getNewFixturePath(t, commitArchiveFixtureDirectory)
	o := operator{t, localclustertest.Start(t, fixtureCluster)}
	database := localclustertest.OpenClient(t, o.cluster)
	o.runTransaction("put order/0 open")
	o.requireNoError(o.runCommand(nil, "verify"))
	o.requireNoError(o.runCommand(nil, "standby", "suspend"))
	o.changeLink("--cut")
	o.runTransaction("delete order/0", "put order/1 accepted", "put order/2 accepted", "add order/count 2")
	// Compressed, the document is too large for the archive's metadata, but it keeps the fixture small.
	block := make([]byte, archivedDocumentBytes/10)
	_, _ = rand.Read(block) // It never fails.
	document := bytes.Repeat([]byte(hex.EncodeToString(block)), 5)
	for range archivedDocumentCount {
		o.requireNoError(database.Put(t.Context(), []byte("document"), document))
	}
	oldPrimary := o.cluster.NodeIDsOf(localcluster.East)
	for _, node := range oldPrimary {
		o.requireNoError(o.cluster.Wipe(node))
		o.requireNoError(o.cluster.StartNodes(t.Context(), node))
		o.waitUntil("the node is rebuilt", func() error {
			if segments, _ := filepath.Glob(filepath.Join(o.getDataDirectory(node), "base", "*", "*.commits")); len(segments) == 0 { // The pattern is valid.
				return fmt.Errorf("node %d has no segment of the commit archive", node)
			}
			return nil
		})
		o.requireNoError(o.cluster.WaitUntilSynchronized(t.Context(), oldPrimary...))
	}
	o.requireNoError(o.cluster.Kill(oldPrimary...))
	o.requireNoError(o.runCommand(nil, "promote", "--force", "--allow-unreported-loss", "--allow-fewer-replicas", "--site", localcluster.West))
	o.writeFixture(path, t.TempDir(), fixtureContents{DeploymentID: database.DeploymentID()})
}

func TestFrozenCommitArchivesAreExportedWhole(t *testing.T) {
	runOnFixtures(t, commitArchiveFixtureDirectory, func(t *testing.T, directory string, expected fixtureContents) {
		o := startOnDataOf(t, fixtureCluster, directory, expected.DeploymentID, localcluster.West)
		o.waitForRole(localcluster.East, "FENCED")
		o.requireNoError(o.runCommand(nil, "rejoin", "--site", localcluster.East))
		entries := o.exportEntries()
		require.Equal(t, 1+archivedDocumentCount, len(entries), "entry count")
		var mutationCount, valueBytes int
		for _, entry := range entries {
			require.True(t, entry.Complete, "entry %s is incomplete", entry.ID)
			for _, mutation := range entry.Mutations {
				if mutationCount++; mutation.Key == "document" {
					valueBytes += len(mutation.Value)
				}
			}
		}
		require.Equal(t, 4+archivedDocumentCount, mutationCount)
		require.Equal(t, archivedDocumentCount*archivedDocumentBytes, valueBytes)
	})
}
