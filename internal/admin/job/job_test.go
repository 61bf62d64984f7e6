package job

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestJobNoticesEveryChangeOfItsProgress(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true})
	requireError := func(err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("got error %v, expected %v", err, expected)
		}
	}
	clientConfig, err := cluster.LoadClientConfig()
	requireError(err, nil)
	ctx, db, definition := t.Context(), localclustertest.OpenClient(t, cluster), Definition{"test", "a test"}
	startJob := func() (*Job, *Cursor) {
		job, err := Start(ctx, Target{DB: db, Config: clientConfig}, definition, nil)
		requireError(err, nil)
		return job, job.OpenCursor(5, 0)
	}
	job, cursor := startJob()
	overwriteCursor := func(value []byte) error {
		var transaction client.OneShot
		transaction.RequirePresent(cursor.key)
		transaction.Put(cursor.key, value)
		_, err := db.Commit(ctx, &transaction)
		return err
	}
	requireError(cursor.Commit(ctx, new(client.OneShot), []byte("a")), nil)
	firstValue := cursor.value
	requireError(cursor.Commit(ctx, new(client.OneShot), []byte("b")), nil)

	// This is the state after the shard has lost its last commit.
	requireError(overwriteCursor(firstValue), nil)
	requireError(cursor.Commit(ctx, new(client.OneShot), []byte("c")), ErrProgressLost)
	requireError(job.Finish(ctx, nil), ErrProgressLost)
	if job, cursor = startJob(); string(cursor.Position()) != "a" || db.ShardOfKey(cursor.key) != 5 {
		t.Fatalf("the cursor %q resumes at %q, expected one on shard 5 at a", cursor.key, cursor.Position())
	}

	requireError(overwriteCursor([]byte{formatVersion + 1}), nil)
	if _, err := Start(ctx, job.target, definition, nil); err == nil || !strings.Contains(err.Error(), "a newer binary") {
		t.Fatalf("got error %v, expected a refusal of the format", err)
	}
	requireError(Discard(ctx, db, definition.Name), nil)
	requireError(job.Finish(ctx, nil), ErrProgressLost)
	if _, cursor = startJob(); cursor.Position() != nil {
		t.Fatalf("a discarded job resumes at %q", cursor.Position())
	}
}

func TestRunWritesNothingOnceItsJobHasEnded(t *testing.T) {
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, OmitStandby: true})
	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	ctx, db := t.Context(), localclustertest.OpenClient(t, cluster)
	startJob := func() *Job {
		job, err := Start(ctx, Target{DB: db, Config: clientConfig}, Definition{Name: RestoreName}, nil)
		require.NoError(t, err)
		return job
	}
	stalled := startJob()
	requireFenced := func() {
		t.Helper()
		var transaction client.OneShot
		transaction.Put([]byte("row"), nil)
		require.ErrorIs(t, stalled.OpenCursor(0, 0).Commit(ctx, &transaction, []byte("a")), ErrProgressLost)
		value, err := db.Get(ctx, []byte("row"))
		require.NoError(t, err)
		require.False(t, value.Found)
	}
	require.NoError(t, startJob().Finish(ctx, nil))
	requireFenced()
	// The header exists again, but belongs to another instance.
	startJob()
	requireFenced()
	require.ErrorIs(t, stalled.Finish(ctx, nil), ErrProgressLost)

	_, err = Start(ctx, Target{DB: db, Config: clientConfig}, Definition{Name: "delete"}, nil)
	require.ErrorContains(t, err, "unfinished restore")
}
