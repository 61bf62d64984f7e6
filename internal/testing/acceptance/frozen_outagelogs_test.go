package acceptance

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
)

const (
	outageLogFixtureDirectory = "testdata/outage-logs"
	// loggedNode is the standby node that is dead in those fixtures.
	loggedNode kv.NodeID = 6
)

// outageLogFixtureCluster has no witness, because the nodes would dial its stored address.
var outageLogFixtureCluster = localcluster.Options{ShardCount: 3}

// TestGenerateFixtureWithOutageLogs records a standby that has some commits only in the outage logs of loggedNode.
func TestGenerateFixtureWithOutageLogs(t *testing.T) {
	path := getNewFixturePath(t, outageLogFixtureDirectory)
	o := operator{t, localclustertest.Start(t, outageLogFixtureCluster)}
	database := localclustertest.OpenClient(t, o.cluster)
	o.runTransaction("put order/0 open")
	o.requireNoError(o.runCommand(nil, "verify"))
	o.requireNoError(o.cluster.Kill(loggedNode))
	o.runTransaction("delete order/0")
	o.writeCheckpointedRows(database)
	// A snapshot of the primary opens only once the standby has confirmed its commits.
	rows := o.readAllRows(database, false)
	segments, _ := filepath.Glob(filepath.Join(o.cluster.Directory(), fixtureDataName, "*", "base", "outage-*.batches")) // The pattern is valid.
	require.NotEmpty(t, segments, "segments of outage logs")
	o.writeFixture(path, t.TempDir(), fixtureContents{DeploymentID: database.DeploymentID(), Rows: rows})
}

func TestFrozenOutageLogsOpen(t *testing.T) {
	runOnFixtures(t, outageLogFixtureDirectory, func(t *testing.T, directory string, expected fixtureContents) {
		// The primary would send again what the standby misreads, so the logs are also read directly.
		shards, values := readOutageLogs(t, directory)
		require.NotEmpty(t, shards, "shards with an outage log")
		for _, row := range expected.Rows {
			if shards[kv.ShardOfKey([]byte(row.Key), outageLogFixtureCluster.ShardCount)] {
				require.Equal(t, row.Value, values[row.Key], "logged value of %q", row.Key)
			}
		}

		o := startOnDataOf(t, outageLogFixtureCluster, directory, expected.DeploymentID, localcluster.East)
		o.waitUntilHealthy()
		database := localclustertest.OpenClient(t, o.cluster)
		requireEqual(t, "rows of the primary", o.readAllRows(database, false), expected.Rows)
		requireEqual(t, "rows of the standby", o.readAllRows(database, true), expected.Rows)
		o.repeatCommand(nil, "verify")
	})
}

// readOutageLogs returns the logged shards of the fixture in directory, and the last logged value of each key.
func readOutageLogs(t *testing.T, directory string) (shards map[kv.ShardID]bool, values map[string]string) {
	shards, values = map[kv.ShardID]bool{}, map[string]string{}
	addRecord := func(record []byte) bool {
		var batch wire.ChangeBatch
		require.NoError(t, batch.UnmarshalVT(record))
		commits, err := batch.DecodeCommits()
		require.NoError(t, err)
		for _, commit := range commits {
			for mutation := range commit.Mutations.All() {
				values[string(mutation.Key)] = string(mutation.Payload)
			}
		}
		return true
	}
	basePaths, _ := filepath.Glob(filepath.Join(directory, fixtureDataName, "*", "base")) // The pattern is valid.
	for _, path := range basePaths {
		engine, err := diskbase.Open(path, diskbase.Options{Gate: version.NewGate(version.Latest)})
		require.NoError(t, err)
		segments, err := engine.ListOutageSegments()
		require.NoError(t, err)
		for _, segment := range segments {
			shards[segment.Shard] = true
			require.NoError(t, engine.ReadOutageRecords(segment.OutageSegmentID, 0, addRecord))
		}
		require.NoError(t, engine.Close())
	}
	return shards, values
}
