package storage_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

const (
	queueKeyCount = 8
	// paddingKeyCount deleted keys are enough for a scan to record a gap.
	paddingKeyCount = 70
)

// queueModel scans a few keys behind many deleted ones. Unlike storeModel, it also
// commits and rolls back below earlier scans, as a deposed leader does.
type queueModel struct {
	store   *storage.Store
	history history
	newest  kv.Timestamp
	// timestamps has those of all commits, in arrival order.
	timestamps []kv.Timestamp
	// lastWrites has the timestamp of each key's latest mutation.
	lastWrites  map[string]kv.Timestamp
	pendingJobs []func(*rapid.T)
}

func formatQueueKey(index int) string { return fmt.Sprint("q", index) }

func newPaddingDeletes() (deletes []kv.Mutation) {
	for index := range paddingKeyCount {
		deletes = append(deletes, newDelete(fmt.Sprint(formatQueueKey(1), "/", index)))
	}
	return deletes
}

func (model *queueModel) applyCommit(timestamp kv.Timestamp, mutations ...kv.Mutation) {
	commit := newCommit(timestamp, mutations...)
	commit.ID.High, model.newest = uint64(len(model.timestamps)), max(model.newest, timestamp)
	model.history, model.timestamps = append(model.history, commit), append(model.timestamps, timestamp)
	slices.SortStableFunc(model.history, func(left, right kv.Commit) int { return cmp.Compare(left.Timestamp, right.Timestamp) })
	model.store.Apply(commit)
}

func (model *queueModel) drawReadableTimestamp(t *rapid.T) kv.Timestamp {
	return drawTimestamp(t, model.store.CheckpointTimestamp(), model.newest)
}

func (model *queueModel) write(t *rapid.T) {
	key := formatQueueKey(rapid.IntRange(0, queueKeyCount-1).Draw(t, "key"))
	timestamp := max(model.drawReadableTimestamp(t), model.lastWrites[key]) + 1
	model.lastWrites[key] = timestamp
	model.applyCommit(timestamp, rapid.SampledFrom([]kv.Mutation{newDelete(key), newPut(key, "1"), newAdd(key, 1), newDelete(key)}).Draw(t, "mutation"))
}

func (model *queueModel) beginScan(t *rapid.T) {
	r := kv.Range{
		Start: []byte(rapid.SampledFrom([]string{"", formatQueueKey(1)}).Draw(t, "start")),
		End:   []byte(rapid.SampledFrom([]string{"", formatQueueKey(4), formatQueueKey(0)}).Draw(t, "end")),
	}
	at := model.drawReadableTimestamp(t)
	expected, appliedCount := model.history.scan(r, at), len(model.timestamps)
	scan, _ := model.store.NewScan(r, at, queueKeyCount, nil)
	model.pendingJobs = append(model.pendingJobs, func(t *rapid.T) {
		rows, _, err := scan.Run()
		require.NoError(t, err)
		// NewScan does not define the result after a commit at or below at, but the gap that it records must hold.
		if later := model.timestamps[appliedCount:]; len(later) == 0 || slices.Min(later) > at {
			requireEqual(t, "rows", rows, expected)
		}
	})
}

func (model *queueModel) finishJobs(t *rapid.T) {
	for _, job := range rapid.Permutation(model.pendingJobs).Draw(t, "jobs") {
		job(t)
	}
	model.pendingJobs = nil
}

func (model *queueModel) disrupt(t *rapid.T) {
	switch at := model.drawReadableTimestamp(t); rapid.IntRange(0, 3).Draw(t, "disruption") {
	case 0:
		model.applyCommit(model.newest+1, newPaddingDeletes()...)
	case 1:
		model.store.Rollback(at)
		model.history = model.history.getCommits(0, at)
	case 2:
		runCheckpoint(t, model.store, at)
	}
}

func TestScansAcrossGapsMatchModel(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		rapid.Check(t, func(t *rapid.T) {
			model := &queueModel{lastWrites: map[string]kv.Timestamp{}}
			model.store, _ = openStore(t, newEngine(t, false), 0)
			model.applyCommit(1, newPaddingDeletes()...)
			scan := func(t *rapid.T) { model.beginScan(t); model.finishJobs(t) }
			for range 4 {
				t.Repeat(map[string]func(*rapid.T){"write": model.write, "begin": model.beginScan, "scan": scan, "disrupt": model.disrupt})
			}
			model.finishJobs(t)
		})
	})
}

// rangeRecorder is a Base whose views record the start of each scan.
type rangeRecorder struct {
	storage.Base
	starts []string
}

type recordingView struct {
	storage.View
	recorder *rangeRecorder
}

func (recorder *rangeRecorder) NewView() (storage.View, error) {
	view, err := recorder.Base.NewView()
	return recordingView{view, recorder}, err
}

func (view recordingView) Scan(r kv.Range, visit func(kv.Row) bool) error {
	return view.ScanCountingDeletions(r, new(int), visit)
}

func (view recordingView) ScanCountingDeletions(r kv.Range, deletionCount *int, visit func(kv.Row) bool) error {
	view.recorder.starts = append(view.recorder.starts, string(r.Start))
	if counting, ok := view.View.(storage.DeletionCountingView); ok {
		return counting.ScanCountingDeletions(r, deletionCount, visit)
	}
	return view.View.Scan(r, visit)
}

func TestSecondScanOfQueueStartsAtItsHead(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		base, err := newEngine(t, false).OpenBase(0)
		require.NoError(t, err)
		recorder := &rangeRecorder{Base: base}
		store, _, err := storage.Open(recorder, storage.Options{})
		require.NoError(t, err)
		store.Apply(newCommit(1, append(newPaddingDeletes(), newPut("q2", ""), newPut("q3", ""))...))
		scanAll(t, store, 1)
		store.Apply(newCommit(2, newDelete("q2")))
		scanAll(t, store, 2)
		scanAll(t, store, 2)
		requireEqual(t, "starts of the scans", recorder.starts, []string{"", "q2", "q3"})
	})
}
