package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/backup/changelog"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/admin/objectstore"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// version1Directory is a backup in format version 1. It must stay readable.
const version1Directory = "testdata/version1"

var version1Rows = map[string]string{"account/{1}": "-500", "shipment/{42}": "booked", "empty": "", "\x00\xff": "\xfe\x00"}

func openLocation(t *testing.T, location string) objectstore.Store {
	t.Helper()
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	return store
}

func verifyLocation(t *testing.T, location string) error {
	_, err := Verify(t.Context(), openLocation(t, location), RestoreOptions{}, new(bulk.Progress))
	return err
}

func startEmptyCluster(t *testing.T) *localcluster.Cluster {
	t.Helper()
	return localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true})
}

func openStore(t *testing.T, cluster *localcluster.Cluster) workload.Store {
	t.Helper()
	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	store, err := workload.OpenClientStore(t.Context(), clientConfig, 1)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func openTarget(t *testing.T, cluster *localcluster.Cluster) job.Target {
	t.Helper()
	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	return job.Target{DB: localclustertest.OpenClient(t, cluster), Config: clientConfig}
}

// replaceableStore lets the verifier read another cluster than the workload wrote.
type replaceableStore struct{ workload.Store }

// To the verifier, a restored backup is a fork at the backup's timestamp: every
// commit at or below it must be present and whole, and every later one absent.
func TestBackupUnderLoadRestoresAnExactPrefix(t *testing.T) {
	t.Parallel()
	source := localclustertest.Start(t, localcluster.Options{})
	store := &replaceableStore{openStore(t, source)}
	session, err := bench.NewSession(store, bench.Options{Workload: workload.Config{Name: "freight", Scale: 0.002, Seed: 1, Namespace: "backup"}})
	require.NoError(t, err)
	require.NoError(t, session.Load(t.Context()))

	db := localclustertest.OpenClient(t, source)
	run := session.Start(t.Context(), bench.Stage{Rate: 500})
	summaries := make(map[string]Summary)
	for _, standby := range []bool{false, true} {
		time.Sleep(time.Second)
		directory := t.TempDir()
		result, err := Create(t.Context(), db, openLocation(t, directory), CreateOptions{SnapshotOptions: client.SnapshotOptions{Standby: standby}}, new(bulk.Progress))
		require.NoError(t, err)
		summaries[directory] = result.Summary
	}
	time.Sleep(time.Second)
	run.Stop()
	run.Wait()

	for directory, summary := range summaries {
		target := startEmptyCluster(t)
		_, err := Restore(t.Context(), openTarget(t, target), openLocation(t, directory), RestoreOptions{}, new(bulk.Progress))
		require.NoError(t, err)
		store.Store = openStore(t, target)
		fork := workload.CommitPoint{Timeline: summary.Timeline, Timestamp: summary.Timestamp}
		verdict, err := session.Verify(t.Context(), workload.VerifyOptions{SkipStandby: true, IsRestored: true, Forks: []workload.CommitPoint{fork}})
		require.NoError(t, err)
		if verdict.ViolationCount > 0 || len(verdict.LostCommits) == 0 {
			t.Errorf("got violations %q and %d commits after the backup, expected none and some", verdict.Violations, len(verdict.LostCommits))
		}
	}
}

func TestRestoreNeedsAnEmptyDeploymentOrItsOwnMarker(t *testing.T) {
	t.Parallel()
	target := openTarget(t, startEmptyCluster(t))
	// The first release leaves this key after an interruption.
	db, restoreMarkerKey := target.DB, []byte("\x00plimsoll/restore-in-progress")
	putMarker := func(value string) error {
		return db.Update(t.Context(), func(txn *client.Txn) error {
			_, err := txn.Get(restoreMarkerKey)
			txn.Put(restoreMarkerKey, []byte(value))
			return err
		})
	}
	restore := func(ctx context.Context, directory string) error {
		_, err := Restore(ctx, target, openLocation(t, directory), RestoreOptions{}, new(bulk.Progress))
		return err
	}
	require.NoError(t, db.Put(t.Context(), []byte("existing"), nil))
	require.ErrorContains(t, restore(t.Context(), version1Directory), "not empty")
	require.NoError(t, db.Delete(t.Context(), []byte("existing")))

	damaged := copyVersion1(t)
	require.NoError(t, os.Truncate(filepath.Join(damaged, "shard-0001.zst"), 5))
	require.ErrorContains(t, restore(t.Context(), damaged), "is damaged")
	requireRows(t, db, nil)

	require.NoError(t, putMarker("another backup"))
	require.ErrorContains(t, restore(t.Context(), version1Directory), "unfinished restore of another backup")
	_, err := Create(t.Context(), db, openLocation(t, t.TempDir()), CreateOptions{}, new(bulk.Progress))
	require.ErrorContains(t, err, "unfinished restore")

	// This is the state after an interruption.
	state, err := findState(t.Context(), openLocation(t, version1Directory), changelog.Point{}, "")
	require.NoError(t, err)
	require.NoError(t, errors.Join(db.Put(t.Context(), []byte("empty"), nil), putMarker(state.describe())))
	require.NoError(t, restore(t.Context(), version1Directory))
	requireRows(t, db, version1Rows)

	_, err = Create(t.Context(), db, openLocation(t, damaged), CreateOptions{}, new(bulk.Progress))
	require.ErrorContains(t, err, "not empty")
}

// The archive has a base in format version 3, and a log with every kind of mutation. It must stay readable.
func TestFrozenContinuousBackupRestores(t *testing.T) {
	t.Parallel()
	target := openTarget(t, startEmptyCluster(t))
	incomplete := t.TempDir()
	require.NoError(t, errors.Join(os.CopyFS(incomplete, os.DirFS("testdata/continuous1")), os.Remove(incomplete+"/log/000000000002")))
	_, err := Restore(t.Context(), target, openLocation(t, incomplete), RestoreOptions{}, new(bulk.Progress))
	require.ErrorContains(t, err, "000000000002")
	requireRows(t, target.DB, nil)
	_, err = Restore(t.Context(), target, openLocation(t, "testdata/continuous1"), RestoreOptions{}, new(bulk.Progress))
	require.NoError(t, err)
	requireRows(t, target.DB, version1Rows)
}

func requireRows(t *testing.T, db *client.Client, expected map[string]string) {
	t.Helper()
	actual := make(map[string]string)
	for row, err := range db.Scan(t.Context(), client.Range{}) {
		require.NoError(t, err)
		actual[string(row.Key)] = string(row.Value)
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("the deployment has the rows %q, expected %q", actual, expected)
	}
}

func copyVersion1(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(version1Directory)))
	return directory
}

func TestVerifyDetectsEveryChangedByteAndTruncation(t *testing.T) {
	directory := copyVersion1(t)
	path := filepath.Join(directory, "shard-0000.zst")
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	variants := [][]byte{append(slices.Clone(original), 0)}
	for index := range original {
		flipped := slices.Clone(original)
		flipped[index] ^= 0x10
		variants = append(variants, flipped, original[:index])
	}
	for _, variant := range variants {
		require.NoError(t, os.WriteFile(path, variant, 0o600))
		require.ErrorContains(t, verifyLocation(t, directory), "shard-0000.zst is damaged")
	}
}

func TestInvalidManifestIsRefused(t *testing.T) {
	for contents, expectedMessage := range map[string]string{
		`{"timeline": {}, "format_version": 6}`:   "format version 6",
		`{"format_version": 1, "shard_count": 2}`: "is damaged",
		`{"format_version": 1,`:                   "is damaged",
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, manifestName), []byte(contents), 0o600))
		require.ErrorContains(t, verifyLocation(t, directory), expectedMessage)
	}
	require.ErrorContains(t, verifyLocation(t, t.TempDir()), "not a complete backup")
}
