package acceptance

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// runOnFixtures runs test on an extracted copy of each fixture in fixtureDirectory.
func runOnFixtures(t *testing.T, fixtureDirectory string, test func(t *testing.T, directory string, expected fixtureContents)) {
	paths, _ := filepath.Glob(filepath.Join(fixtureDirectory, "*.tar.zst")) // The pattern is valid.
	if len(paths) == 0 {
		t.Fatalf("%s has no fixture", fixtureDirectory)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := t.TempDir()
			if err := extractArchive(path, directory); err != nil {
				t.Fatal(err)
			}
			var expected fixtureContents
			encoded, err := os.ReadFile(filepath.Join(directory, fixtureContentsName))
			if err := errors.Join(err, json.Unmarshal(encoded, &expected)); err != nil {
				t.Fatal(err)
			}
			test(t, directory, expected)
		})
	}
}

func TestFrozenDataDirectoriesOpen(t *testing.T) {
	runOnFixtures(t, "testdata", func(t *testing.T, directory string, expected fixtureContents) {
		localclustertest.MustRunCommand(t, "config", "check", "--config", filepath.Join(directory, fixtureConfigName))
		o := startOnDataOf(t, fixtureCluster, directory, expected.DeploymentID, localcluster.West)
		o.requireNoError(o.cluster.WaitUntilAvailable(t.Context()))
		o.waitForRole(localcluster.West, "PRIMARY")
		o.waitUntilHealthy()
		database := localclustertest.OpenClient(t, o.cluster)
		requireEqual(t, "rows of the primary", o.readAllRows(database, false), expected.Rows)
		requireEqual(t, "rows of the standby", o.readAllRows(database, true), expected.Rows)
		requireEqual(t, "reconciliation entries", o.exportEntries(), expected.Entries)

		// The marks and the tombstone are still in effect, and the last entry is applied once.
		for index, reason := range []string{"already applied", "already dismissed", "deleted since the fork"} {
			o.waitForRefusal(expected.Entries[index], reason)
		}
		o.waitForRefusal(expected.Entries[3], "already applied")
		balance, err := database.Get(t.Context(), []byte("account/2"))
		o.requireNoError(err)
		requireEqual(t, "balance", string(balance.Data), "201")
		o.repeatCommand(nil, "verify")
	})
}

// waitForRefusal applies entry until that is refused for reason.
func (o operator) waitForRefusal(entry exportedEntry, reason string) {
	o.t.Helper()
	o.waitUntil("the entry is refused", func() error {
		if err := o.runCommand(nil, "reconcile", "apply", "--allow-affected", entry.ID); err == nil || !strings.Contains(err.Error(), reason) {
			return fmt.Errorf("applying entry %s was not refused with %q: %w", entry.ID, reason, err)
		}
		return nil
	})
}

// startOnDataOf starts a cluster with free ports on the data directories of a fixture.
func startOnDataOf(t *testing.T, options localcluster.Options, directory, deploymentID, primarySite string) operator {
	o := operator{t, localclustertest.Create(t, options)}
	configuration, err := os.ReadFile(o.cluster.ConfigPath())
	o.requireNoError(err)
	configuration = bytes.ReplaceAll(configuration, []byte(o.cluster.Config().DeploymentID), []byte(deploymentID))
	o.cluster.Config().DeploymentID = deploymentID
	dataDirectory := filepath.Join(o.cluster.Directory(), fixtureDataName)
	o.requireNoError(errors.Join(
		os.WriteFile(o.cluster.ConfigPath(), configuration, 0o600),
		os.RemoveAll(dataDirectory),
		os.Rename(filepath.Join(directory, fixtureDataName), dataDirectory),
	))
	var identity struct {
		FormatVersion version.Deployment `json:"format_version"`
	}
	encoded, err := os.ReadFile(filepath.Join(o.getDataDirectory(1), "identity.json"))
	o.requireNoError(errors.Join(err, json.Unmarshal(encoded, &identity)))
	o.requireNoError(o.cluster.StartNodes(t.Context(), o.cluster.NodeIDs()...))
	if identity.FormatVersion >= version.V5 {
		// The extracted directories are copies. From this version on, two copied sites serve only once an operator asserts that the originals have stopped.
		o.repeatCommand(nil, "standby", "suspend", "--allow-unreported-loss", "--site", primarySite)
		o.repeatCommand(nil, "standby", "resume", "--site", primarySite)
	}
	// A node repairs what it takes for damage from its peers, which would hide a misread format.
	t.Cleanup(func() {
		for _, node := range o.cluster.NodeIDs() {
			log, err := os.ReadFile(o.cluster.LogPath(node))
			if err != nil || bytes.Contains(log, []byte("level=ERROR")) {
				t.Errorf("node %d logged an error (%v):\n%s", node, err, log)
			}
		}
	})
	return o
}

func TestFrozenBackupsRestore(t *testing.T) {
	runOnFixtures(t, "testdata", func(t *testing.T, directory string, expected fixtureContents) {
		o := operator{t, localclustertest.Start(t, localcluster.Options{ShardCount: 3, PrimaryNodeCount: 1, OmitStandby: true})}
		o.requireNoError(o.runCommand(nil, "restore", filepath.Join(directory, fixtureBackupName)))
		rows, entries := o.readAllRows(localclustertest.OpenClient(t, o.cluster), false), o.exportEntries()
		// A backup has no versions, on which changed_since_fork depends.
		for _, list := range [][]history.Row{rows, expected.Rows} {
			for index := range list {
				list[index].Version = 0
			}
		}
		for _, entry := range slices.Concat(entries, expected.Entries) {
			for index := range entry.Mutations {
				entry.Mutations[index].ChangedSinceFork = false
			}
		}
		requireEqual(t, "rows", rows, expected.Rows)
		requireEqual(t, "reconciliation entries", entries, expected.Entries)
	})
}

func requireEqual[Value any](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s: got %v, expected %v", name, actual, expected)
	}
}
