package bulk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

type jobFixture struct {
	t  *testing.T
	db *client.Client
}

func startJobFixture(t *testing.T) jobFixture {
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true, ShardCount: 1})
	return jobFixture{t, localclustertest.OpenClient(t, cluster)}
}

func (f jobFixture) startRun() *job.Job {
	running, err := job.Start(f.t.Context(), job.Target{DB: f.db}, job.Definition{Name: "test"}, nil)
	require.NoError(f.t, err)
	return running
}

func (f jobFixture) put(key, value string) {
	require.NoError(f.t, f.db.Put(f.t.Context(), []byte(key), []byte(value)))
}

func (f jobFixture) readRows() map[string]string {
	rows := map[string]string{}
	for row, err := range f.db.Scan(f.t.Context(), client.Range{}) {
		require.NoError(f.t, err)
		rows[string(row.Key)] = string(row.Value)
	}
	return rows
}

func TestResumedLoaderKeepsLaterWritesAndOverwritesItsOwn(t *testing.T) {
	f := startJobFixture(t)
	input := [][2]string{
		{"changed", "1"}, {"deleted", "1"}, {"repeated", "1"},
		{"repeated", "2"},
		{"repeated", "3"}, {"old", "3"}, {"first pause", "3"}, {"second pause", "3"}, {"concurrent", "3"}, {"repeated", "4"},
	}
	load := func(running *job.Job, rowCount int) *Progress {
		progress := new(Progress)
		loader := NewLoader(t.Context(), running, 0, progress)
		loader.batchBytes = 1
		for _, row := range input[:rowCount] {
			require.NoError(t, loader.Put([]byte(row[0]), []byte(row[1])))
		}
		require.NoError(t, loader.Flush())
		return progress
	}
	f.put("old", "before the job")
	load(f.startRun(), 3)
	f.put("changed", "later")
	require.NoError(t, f.db.Delete(t.Context(), []byte("deleted")))
	f.put("first pause", "later")
	load(f.startRun(), 4)
	f.put("second pause", "later")
	lastRun := f.startRun()
	f.put("concurrent", "later")
	progress := load(lastRun, len(input))
	require.Equal(t, map[string]string{
		"changed": "later", "repeated": "4", "old": "3", "first pause": "later", "second pause": "later", "concurrent": "later",
	}, f.readRows())
	require.EqualValues(t, 4, progress.GetSkippedRowCount())
	require.EqualValues(t, 3, progress.GetKeptRowCount())
}

func TestResumedDeletionKeepsLaterWrites(t *testing.T) {
	f := startJobFixture(t)
	f.put("row/old", "old")
	f.put("row/changed", "old")
	f.startRun()
	f.put("row/changed", "later")
	f.put("row/new", "later")
	var progress Progress
	require.NoError(t, DeleteRange(t.Context(), f.startRun(), client.PrefixRange([]byte("row/")), &progress))
	require.Equal(t, map[string]string{"row/changed": "later", "row/new": "later"}, f.readRows())
	require.EqualValues(t, 1, progress.GetCounts().RowCount)
	require.EqualValues(t, 2, progress.GetKeptRowCount())
}
