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
		deletes = append(deletes, newDelete(fmt.Sprint(formatQueueKey(1), "/", index)), newDelete(fmt.Sprint(formatQueueKey(5), "/", index)))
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
		Start: []byte(rapid.SampledFrom([]string{"", formatQueueKey(1), formatQueueKey(1) + "/3"}).Draw(t, "start")),
		End:   []byte(rapid.SampledFrom([]string{"", formatQueueKey(4), formatQueueKey(0)}).Draw(t, "end")),
	}
	at := model.drawReadableTimestamp(t)
	expected, appliedCount := model.history.scan(r, at), len(model.timestamps)
	rowLimit := rapid.SampledFrom([]int{queueKeyCount, 1}).Draw(t, "rowLimit")
	scan, _ := model.store.NewScan(r, at, rowLimit, nil)
	if rapid.Bool().Draw(t, "isReverse") {
		scan.SetDirection(kv.Descending)
		slices.Reverse(expected)
	}
	expected = expected[:min(len(expected), rowLimit)]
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

// rangeRecorder is a Base whose views record the range of each scan.
type rangeRecorder struct {
	storage.Base
	ranges []string
}

type recordingView struct {
	storage.View
	recorder *rangeRecorder
}

func (recorder *rangeRecorder) NewView() (storage.View, error) {
	view, err := recorder.Base.NewView()
	return recordingView{view, recorder}, err
}

func (view recordingView) ScanCountingDeletions(r kv.Range, direction kv.Direction, _ *int, visit func(kv.Row) bool) error {
	view.recorder.ranges = append(view.recorder.ranges, fmt.Sprintf("%s..%s", r.Start, r.End))
	if direction == kv.Descending {
		return view.ScanReverse(r, visit)
	}
	return view.Scan(r, visit)
}

func openRecordingStore(t *testing.T, newEngine engineFactory) (*storage.Store, *rangeRecorder) {
	base, err := newEngine(t, false).OpenBase(0)
	require.NoError(t, err)
	recorder := &rangeRecorder{Base: base}
	store, _, err := storage.Open(recorder, storage.Options{})
	require.NoError(t, err)
	return store, recorder
}

// listScannedRanges returns the ranges of the base that a scan of r reads.
func (recorder *rangeRecorder) listScannedRanges(t *testing.T, store *storage.Store, r kv.Range, direction kv.Direction, at kv.Timestamp) []string {
	recorder.ranges = nil
	scan, _ := store.NewScan(r, at, 0, nil)
	scan.SetDirection(direction)
	_, _, err := scan.Run()
	require.NoError(t, err)
	return recorder.ranges
}

func TestScansInBothDirectionsSkipRecordedGaps(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		store, recorder := openRecordingStore(t, newEngine)
		store.Apply(newCommit(1, append(newPaddingDeletes(), newPut("q2", ""), newPut("q3", ""), newPut("q6", ""))...))
		require.Equal(t, []string{".."}, recorder.listScannedRanges(t, store, kv.Range{}, kv.Descending, 1))
		require.Equal(t, []string{"q6..", "q2..q3\x00"}, recorder.listScannedRanges(t, store, kv.Range{}, kv.Descending, 1))
		store.Apply(newCommit(2, newDelete("q2")))
		require.Equal(t, []string{"q2..q3\x00", "q6.."}, recorder.listScannedRanges(t, store, kv.Range{}, kv.Ascending, 2))
		require.Equal(t, []string{"q3..q3\x00", "q6.."}, recorder.listScannedRanges(t, store, kv.Range{}, kv.Ascending, 2))
		require.Empty(t, recorder.listScannedRanges(t, store, kv.PrefixRange([]byte("q1/")), kv.Ascending, 2))
		require.Equal(t, []string{"q3..q3\x00", "q6.."}, recorder.listScannedRanges(t, store, kv.Range{}, kv.Ascending, 2), "after a scan of a part of a gap")
	})
}

func TestGapsOfManyQueuesAreKept(t *testing.T) {
	const queueCount = 1000
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		store, recorder := openRecordingStore(t, newEngine)
		for queue := range queueCount {
			var deletes []kv.Mutation
			for index := range paddingKeyCount {
				deletes = append(deletes, newDelete(fmt.Sprintf("%04d/%d", queue, index)))
			}
			store.Apply(newCommit(kv.Timestamp(queue+1), deletes...))
		}
		for _, expectedCount := range []int{1, 0} {
			for queue := range queueCount {
				require.Len(t, recorder.listScannedRanges(t, store, kv.PrefixRange(fmt.Appendf(nil, "%04d/", queue)), kv.Ascending, queueCount), expectedCount)
			}
		}
	})
}
