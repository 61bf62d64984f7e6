package acceptance

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

var newFixtureName = flag.String("new-fixture", "", "make TestGenerateFixture write testdata/`NAME`.tar.zst")

// A fixture is an archive with these entries.
const (
	fixtureDataName     = "data"
	fixtureBackupName   = "backup"
	fixtureConfigName   = "plimsoll.toml"
	fixtureContentsName = "contents.json"
)

// fixtureCluster is the shape of the fixtures without outage logs: one site has a Raft group of three, and the other a sole voter.
var fixtureCluster = localcluster.Options{ShardCount: 2, StandbyNodeCount: 1}

// fixtureContents is what the deployment served just before it was killed.
type fixtureContents struct {
	DeploymentID string
	Rows         []history.Row
	Entries      []exportedEntry
}

// TestGenerateFixture records the formats of this commit. The earlier fixtures must stay.
func TestGenerateFixture(t *testing.T) {
	path := getNewFixturePath(t, "testdata")
	o := operator{t, localclustertest.Start(t, fixtureCluster)}
	database := localclustertest.OpenClient(t, o.cluster)
	o.createLostEntries(database)
	o.waitForCheckpoints(o.writeCheckpointedRows(database))
	o.runTransaction("put tail/1 logged", "put tail/2 logged", "delete row/0", "add account/1 7", `put "binary/\x00\x01" "\x00"`)
	o.requireNoError(o.runCommand(nil, "verify"))

	staging := t.TempDir()
	o.requireNoError(o.runCommand(nil, "backup", filepath.Join(staging, fixtureBackupName)))
	o.writeFixture(path, staging, fixtureContents{database.DeploymentID(), o.readAllRows(database, false), o.exportEntries()})
}

// getNewFixturePath skips the test unless -new-fixture is set.
func getNewFixturePath(t *testing.T, directory string) string {
	if *newFixtureName == "" {
		t.Skip("needs -new-fixture NAME")
	}
	path := filepath.Join(directory, *newFixtureName+".tar.zst")
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("%s already exists", path)
	}
	return path
}

// writeFixture kills all nodes, adds their files and contents to the directory staging, and archives that as path.
func (o operator) writeFixture(path, staging string, contents fixtureContents) {
	encoded, err := json.Marshal(contents)
	o.requireNoError(errors.Join(err, os.WriteFile(filepath.Join(staging, fixtureContentsName), encoded, 0o600)))
	o.requireNoError(o.cluster.Kill(o.cluster.NodeIDs()...))
	for _, node := range o.cluster.NodeIDs() {
		// This file is only allocated space.
		o.requireNoError(os.Remove(filepath.Join(o.getDataDirectory(node), "wal", "RESERVE")))
	}
	o.requireNoError(os.CopyFS(filepath.Join(staging, fixtureDataName), os.DirFS(filepath.Join(o.cluster.Directory(), fixtureDataName))))
	configuration, err := os.ReadFile(o.cluster.ConfigPath())
	configuration = bytes.ReplaceAll(configuration, []byte(o.cluster.Directory()+"/"), nil)
	o.requireNoError(errors.Join(err, os.WriteFile(filepath.Join(staging, fixtureConfigName), configuration, 0o600)))
	o.requireNoError(errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), writeArchive(path, staging)))
}

func (o operator) runTransaction(statements ...string) {
	o.t.Helper()
	o.requireNoError(o.runCommand(nil, append([]string{"txn"}, statements...)...))
}

// createLostEntries forks the timeline, and leaves an applied, a dismissed and two pending entries.
// One of those writes a key that has a tombstone.
func (o operator) createLostEntries(database *client.Client) {
	o.runTransaction("put order/1 accepted", "put order/2 accepted", "add account/1 1000")
	o.requireNoError(o.runCommand(nil, "verify"))
	o.changeLink("--cut")
	o.runTransaction("put invoice/1 due", "add account/1 -500 min 0", "add account/2 200", "add account/3 300")
	o.runTransaction("put invoice/2 due")
	o.runTransaction("put order/1 shipped")
	o.runTransaction("delete order/2", "put invoice/3 due", "put invoice/4 due", "add account/2 1")
	o.requireNoError(o.runCommand(nil, "promote", "--force", "--allow-fewer-replicas", "--site", localcluster.West))
	o.changeLink("--reset")
	o.requireNoError(o.runCommand(nil, "rejoin", "--site", localcluster.East))
	o.waitUntilHealthy()
	o.requireNoError(database.Delete(o.t.Context(), []byte("order/1")))
	entries := o.exportEntries()
	o.requireNoError(o.runCommand(nil, "reconcile", "apply", "--allow-affected", entries[0].ID))
	o.requireNoError(o.runCommand(nil, "reconcile", "dismiss", entries[1].ID))
}

// writeCheckpointedRows writes enough that no shard counts as idle, and returns the commit timestamp.
func (o operator) writeCheckpointedRows(database *client.Client) client.Timestamp {
	var transaction client.OneShot
	for index := range 100 {
		transaction.Put(fmt.Append(nil, "row/", index), []byte(strings.Repeat(fmt.Sprint(index, " "), 1000)))
	}
	result, err := database.Commit(o.t.Context(), &transaction)
	o.requireNoError(err)
	return result.CommitTimestamp
}

// waitForCheckpoints waits until the tables of every replica include timestamp.
func (o operator) waitForCheckpoints(timestamp client.Timestamp) {
	for _, node := range o.cluster.NodeIDs() {
		for shard := range fixtureCluster.ShardCount {
			path := filepath.Join(o.getDataDirectory(node), "base", fmt.Sprintf("shard-%04d", shard), "STATE")
			o.waitUntil("a checkpoint is written", func() error {
				var state struct{ Timestamp client.Timestamp }
				content, err := os.ReadFile(path)
				// A decoder stops before the checksum that follows the JSON.
				if err = errors.Join(err, json.NewDecoder(bytes.NewReader(content)).Decode(&state)); err == nil && state.Timestamp < timestamp {
					return fmt.Errorf("%s has the timestamp %d, expected at least %d", path, state.Timestamp, timestamp)
				}
				return err
			})
		}
	}
}
