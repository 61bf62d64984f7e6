package storage_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

// modelKeys includes keys that differ only beyond the sort prefix or by padding.
var modelKeys = []string{"", "a", "a\x00", "b", "c", "long-shared-key-prefix/1", "long-shared-key-prefix/2", "\xff\xff"}

var (
	cacheBytesGenerator = rapid.SampledFrom([]int{0, 1 << 10, 2 << 10, 1 << 20})
	keyGenerator        = rapid.SampledFrom(modelKeys)
	rangeGenerator      = rapid.Custom(func(t *rapid.T) kv.Range {
		return kv.Range{Start: []byte(keyGenerator.Draw(t, "start")), End: []byte(keyGenerator.Draw(t, "end"))}
	})
)

// storeModel drives a Store with every order of calls that its contract allows.
type storeModel struct {
	engine     storage.Engine
	store      *storage.Store
	cacheBytes int
	history    history
	meta       map[string][]byte
	// closed is the timestamp at or below which no more commits arrive.
	closed kv.Timestamp
	newest kv.Timestamp
	nextID uint64

	checkpoint       *storage.Checkpoint
	checkpointHasRun bool
	// pendingJobs each complete one job that an earlier action began.
	pendingJobs []func(t *rapid.T)
	lastLoad    *storage.Load
}

func TestStoreMatchesModel(t *testing.T) {
	slowtest.Require(t)
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		rapid.Check(t, func(t *rapid.T) {
			model := &storeModel{engine: newEngine(t, false), meta: map[string][]byte{}}
			model.cacheBytes = cacheBytesGenerator.Draw(t, "cacheBytes")
			model.store, _ = openStore(t, model.engine, model.cacheBytes)
			actions := map[string]func(*rapid.T){
				"apply": model.apply, "applyMany": model.applyMany, "close": model.advanceClosed,
				"checkpoint": model.stepCheckpoint, "checkpointAgain": model.stepCheckpoint,
				"read": model.checkRead, "readAll": model.checkAllReads, "changes": model.checkChanges,
				"load": model.beginLoad, "scan": model.beginScan, "pin": model.beginPin,
				"index": model.checkIndexBuild, "job": model.finishJob, "disrupt": model.disrupt,
			}
			// Long sequences are needed to span several checkpoints.
			for range 8 {
				t.Repeat(actions)
			}
			model.reopen(t)
			model.checkAllReads(t)
		})
	})
}

// canApply reports whether mutation at timestamp respects the per-key order.
func (model *storeModel) canApply(mutation kv.Mutation, timestamp kv.Timestamp) bool {
	for _, commit := range model.history.getCommits(timestamp-1, kv.MaxTimestamp) {
		for other := range commit.Mutations.All() {
			if bytes.Equal(other.Key, mutation.Key) && (other.Kind != kv.Add || mutation.Kind != kv.Add) {
				return false
			}
		}
	}
	row, exists := model.history.getRows(timestamp)[string(mutation.Key)]
	_, isInteger := kv.ParseInteger(row.Value)
	return mutation.Kind != kv.Add || !exists || isInteger
}

func drawMutation(t *rapid.T, key string) kv.Mutation {
	number := rapid.Int64Range(-99, 99).Draw(t, "number")
	switch rapid.SampledFrom([]string{"add", "add", "add", "add", "integer", "text", "delete"}).Draw(t, "kind") {
	case "add":
		return newAdd(key, number)
	case "integer":
		return newPut(key, fmt.Sprintf(rapid.SampledFrom([]string{"%d", "%d", "%+d", "%04d"}).Draw(t, "format"), number))
	case "text":
		return newPut(key, strings.Repeat("x", rapid.SampledFrom([]int{0, 3, 3000}).Draw(t, "length")))
	default:
		return newDelete(key)
	}
}

func (model *storeModel) apply(t *rapid.T) {
	timestamp := max(model.closed+1, model.newest+3-min(model.newest, kv.Timestamp(rapid.IntRange(0, 8).Draw(t, "age"))))
	commit := newCommit(timestamp)
	model.nextID++
	commit.ID = kv.TxnID{High: rapid.Uint64Range(0, 3).Draw(t, "id"), Low: model.nextID}
	if model.nextID%2 == 0 {
		commit.Participants = kv.ShardList{}.Append(0).Append(7)
	}
	for _, key := range rapid.SliceOfNDistinct(keyGenerator, 0, 3, rapid.ID).Draw(t, "keys") {
		if mutation := drawMutation(t, key); model.canApply(mutation, timestamp) {
			commit.Mutations = commit.Mutations.Append(mutation)
		}
	}
	model.history = append(model.history, commit)
	slices.SortFunc(model.history, func(left, right kv.Commit) int {
		return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), left.ID.Compare(right.ID))
	})
	model.newest = max(model.newest, timestamp)

	commit.Mutations = slices.Clone(commit.Mutations)
	model.store.Apply(commit)
	clear(commit.Mutations) // The store must have made a copy.
}

func (model *storeModel) applyMany(t *rapid.T) {
	for range 4 {
		model.apply(t)
	}
}

func drawTimestamp(t *rapid.T, low, high kv.Timestamp) kv.Timestamp {
	return high - kv.Timestamp(rapid.Uint64Range(0, uint64(high-low)).Draw(t, "timestampOffset"))
}

func (model *storeModel) advanceClosed(t *rapid.T) {
	model.closed = drawTimestamp(t, model.closed, model.newest)
}

func (model *storeModel) stepCheckpoint(t *rapid.T) {
	switch {
	case model.checkpoint == nil:
		model.advanceClosed(t)
		update := storage.Meta{Key: keyGenerator.Draw(t, "metaKey")}
		if length := rapid.SampledFrom([]int{-1, 0, 10, 5000}).Draw(t, "metaLength"); length >= 0 {
			update.Value = bytes.Repeat([]byte{byte(model.nextID)}, length)
		}
		if model.meta[update.Key] = update.Value; update.Value == nil {
			delete(model.meta, update.Key)
		}
		at := drawTimestamp(t, model.store.CheckpointTimestamp(), model.closed)
		model.checkpoint = model.store.BeginCheckpoint(at, []storage.Meta{update})
		requireEqual(t, "CheckpointTimestamp", model.store.CheckpointTimestamp(), at)
	case !model.checkpointHasRun:
		require.NoError(t, model.checkpoint.Run())
		model.checkpointHasRun = true
	default:
		model.store.FinishCheckpoint(model.checkpoint)
		model.checkpoint, model.checkpointHasRun = nil, false
	}
}

func (model *storeModel) checkRead(t *rapid.T) {
	at := drawTimestamp(t, model.store.CheckpointTimestamp(), model.newest+1)
	model.checkKey(t, keyGenerator.Draw(t, "key"), at)
	if checkpoint := model.store.CheckpointTimestamp(); checkpoint > 0 {
		_, _, result := model.store.Get(nil, checkpoint-1, nil)
		requireEqual(t, "Get below the checkpoint", result, storage.Expired)
		_, isPinned := model.store.NewSnapshot(checkpoint - 1)
		requireEqual(t, "Pin below the checkpoint", isPinned, false)
	}
}

func (model *storeModel) checkAllReads(t *rapid.T) {
	at := drawTimestamp(t, model.store.CheckpointTimestamp(), model.newest)
	rows := model.history.getRows(kv.MaxTimestamp)
	for _, key := range modelKeys {
		integer, result := model.store.GetInteger([]byte(key), kv.MaxTimestamp, model.lastLoad)
		if result == storage.NeedsLoad {
			integer, result = model.store.GetInteger([]byte(key), kv.MaxTimestamp, runLoad(t, model.store, []byte(key)))
		}
		expectedInteger, isInteger := kv.ParseInteger(rows[key].Value)
		expectedResult := storage.Found
		if _, exists := rows[key]; !exists {
			expectedResult = storage.Absent
		} else if !isInteger {
			expectedResult = storage.NotInteger
		}
		requireEqual(t, "GetInteger result", result, expectedResult)
		requireEqual(t, "GetInteger value", integer, expectedInteger)
		model.checkKey(t, key, at)
	}
}

func (model *storeModel) checkKey(t *rapid.T, key string, at kv.Timestamp) {
	var prefetcher storage.ReadPrefetcher
	prefetcher.Add(model.store, []byte(key), true)
	prefetcher.Finish()
	value, version, result := model.store.Get([]byte(key), at, model.lastLoad)
	if result == storage.NeedsLoad {
		value, version, result = model.store.Get([]byte(key), at, runLoad(t, model.store, []byte(key)))
	}
	expected, exists := model.history.getRows(at)[key]
	requireEqual(t, "Get result", result, map[bool]storage.Result{true: storage.Found, false: storage.Absent}[exists])
	requireEqual(t, "Get value", string(value), string(expected.Value))
	requireEqual(t, "Get version", version, expected.Version)
}

func (model *storeModel) checkChanges(t *rapid.T) {
	since := drawTimestamp(t, model.store.CheckpointTimestamp(), model.newest)
	upTo := drawTimestamp(t, since, model.newest)
	requireEqual(t, "Commits", slices.Collect(model.store.Commits(since, upTo)), model.history.getCommits(since, upTo))

	key, r := []byte(keyGenerator.Draw(t, "key")), rangeGenerator.Draw(t, "range")
	keyChanged, rangeChanged := false, false
	for _, commit := range model.history.getCommits(since, kv.MaxTimestamp) {
		for mutation := range commit.Mutations.All() {
			keyChanged = keyChanged || bytes.Equal(mutation.Key, key)
			rangeChanged = rangeChanged || r.Contains(mutation.Key)
		}
	}
	requireEqual(t, "HasChangedSince", model.store.HasChangedSince(key, since), keyChanged)
	_, found := model.store.FindChangedKey(kv.RangeSet{r}, since)
	requireEqual(t, "FindChangedKey", found, rangeChanged)
}

func (model *storeModel) beginLoad(t *rapid.T) {
	var keys [][]byte
	for _, key := range rapid.SliceOfN(keyGenerator, 0, 6).Draw(t, "keys") {
		keys = append(keys, []byte(key))
	}
	load := model.store.NewLoad(keys)
	model.pendingJobs = append(model.pendingJobs, func(t *rapid.T) {
		require.NoError(t, load.Run())
		model.pendingJobs = append(model.pendingJobs, func(*rapid.T) {
			model.store.FinishLoad(load)
			model.lastLoad = load
		})
	})
}

func (model *storeModel) checkIndexBuild(t *rapid.T) {
	// A store that has served a read already has its index.
	if rapid.Bool().Draw(t, "reopens") {
		model.reopen(t)
	}
	build := model.store.BeginIndexBuild()
	for range rapid.IntRange(0, 4).Draw(t, "concurrentStepCount") {
		rapid.SampledFrom([]func(*rapid.T){model.applyMany, model.stepCheckpoint, model.disrupt}).Draw(t, "step")(t)
	}
	build.Run()
	model.store.FinishIndexBuild(build)
	model.checkAllReads(t)
}

func (model *storeModel) beginScan(t *rapid.T) {
	at, r := drawTimestamp(t, model.store.CheckpointTimestamp(), model.closed), rangeGenerator.Draw(t, "range")
	rowLimit := rapid.IntRange(1, len(modelKeys)).Draw(t, "rowLimit")
	byteLimit := rapid.SampledFrom([]int{1 << 20, 1, 30}).Draw(t, "byteLimit")
	all, expectedCount := model.history.scan(r, at), 0
	direction := kv.Direction(rapid.Bool().Draw(t, "reverse"))
	if direction == kv.Descending {
		slices.Reverse(all)
	}
	for byteCount := 0; expectedCount < min(rowLimit, len(all)) && byteCount < byteLimit; expectedCount++ {
		byteCount += len(all[expectedCount].Key) + len(all[expectedCount].Value)
	}
	scan, _ := model.store.NewScan(r, at, rowLimit, storage.LimitBytes(byteLimit))
	scan.SetDirection(direction)
	model.pendingJobs = append(model.pendingJobs, func(t *rapid.T) {
		rows, nextKey, err := scan.Run()
		require.NoError(t, err)
		requireEqual(t, "Scan rows", rows, all[:expectedCount])
		var expectedNextKey []byte
		if expectedCount < len(all) {
			expectedNextKey = all[expectedCount].Key
		}
		requireEqual(t, "Scan next key", nextKey, expectedNextKey)
	})
}

func (model *storeModel) beginPin(t *rapid.T) {
	at := drawTimestamp(t, model.store.CheckpointTimestamp(), model.closed)
	pinned := model.store.Pin(at, "")
	snapshot := pinned.OpenSnapshot()
	defer snapshot.Close()
	expectedRows := model.history.getRows(at)
	pageBytes := rapid.IntRange(1, 100).Draw(t, "pageBytes")
	expectedDigest, _ := digestPages(t, snapshot, pageBytes)
	model.pendingJobs = append(model.pendingJobs, func(t *rapid.T) {
		defer pinned.Close()
		snapshot := pinned.OpenSnapshot()
		defer snapshot.Close()
		for _, key := range modelKeys {
			row, exists, err := snapshot.Get([]byte(key))
			require.NoError(t, err)
			expected, expectedExists := expectedRows[key]
			requireEqual(t, "Snapshot.Get exists", exists, expectedExists)
			requireEqual(t, "Snapshot.Get row", row, expected)
		}
		// A newer pin divides the same rows differently between base and delta.
		if newer, ok := model.store.NewSnapshot(at); ok {
			defer newer.Close()
			snapshot = newer
		}
		digest, rowCount := digestPages(t, snapshot, pageBytes)
		requireEqual(t, "Digest", digest, expectedDigest)
		requireEqual(t, "Digest row count", int(rowCount), len(expectedRows))
	})
}

func (model *storeModel) finishJob(t *rapid.T) {
	if len(model.pendingJobs) == 0 {
		return
	}
	index := rapid.IntRange(0, len(model.pendingJobs)-1).Draw(t, "jobIndex")
	job := model.pendingJobs[index]
	model.pendingJobs = slices.Delete(model.pendingJobs, index, index+1)
	job(t)
}

func (model *storeModel) disrupt(t *rapid.T) {
	switch rapid.SampledFrom([]string{"none", "none", "resize", "rollback", "reopen"}).Draw(t, "disruption") {
	case "rollback":
		to := drawTimestamp(t, model.closed, model.newest)
		requireEqual(t, "Rollback", model.store.Rollback(to), model.history.getCommits(to, kv.MaxTimestamp))
		model.history = model.history.getCommits(0, to)
	case "resize":
		model.store.SetRowCacheBytes(cacheBytesGenerator.Draw(t, "cacheBytes"))
	case "reopen":
		model.reopen(t)
	}
}

// reopen restarts the store and replays the whole history, as a log would.
func (model *storeModel) reopen(t *rapid.T) {
	for len(model.pendingJobs) > 0 {
		model.finishJob(t)
	}
	for model.checkpoint != nil {
		model.stepCheckpoint(t)
	}
	checkpointTimestamp := model.store.CheckpointTimestamp()
	require.NoError(t, model.store.Close())
	var meta, expectedMeta []storage.Meta
	model.store, meta = openStore(t, model.engine, model.cacheBytes)
	model.lastLoad = nil
	for _, key := range slices.Sorted(maps.Keys(model.meta)) {
		expectedMeta = append(expectedMeta, storage.Meta{Key: key, Value: model.meta[key]})
	}
	requireEqual(t, "metadata", meta, expectedMeta)
	requireEqual(t, "CheckpointTimestamp", model.store.CheckpointTimestamp(), checkpointTimestamp)
	for _, commit := range model.history {
		model.store.Apply(commit)
	}
}
