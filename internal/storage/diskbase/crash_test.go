package diskbase

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/membase"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
)

// crashableDisk keeps Link and CrashClone apart. MemFS.Link takes a read lock twice, so they can deadlock.
type crashableDisk struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func (disk *crashableDisk) Link(oldName, newName string) error {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return disk.MemFS.Link(oldName, newName)
}

func (disk *crashableDisk) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	return disk.MemFS.CrashClone(config)
}

// tinySizeDivisor makes a partition of every few blocks.
const tinySizeDivisor = 1 << 19

// commitStep writes batch number step. Every fourth batch has no rows. The counter
// shows a batch that is applied twice.
func commitStep(b storage.Base, step int) error {
	var changes []storage.Change
	if step%4 != 0 {
		changes = []storage.Change{
			{Kind: kv.Add, Key: []byte("counter"), Amount: 1},
			{Kind: kv.Delete, Key: newRowPut(step-2, nil).Key},
			newRowPut(step, bytes.Repeat([]byte{'v'}, 500)),
			newRowPut(1000+step*7%11, bytes.Repeat([]byte{byte(step)}, 9000)),
		}
	}
	meta := []storage.Meta{{Key: "state", Value: []byte(strconv.Itoa(step))}}
	if step%3 != 0 {
		meta = append(meta, newLargeMeta("blob"+strconv.Itoa(step), byte(step)), storage.Meta{Key: "blob" + strconv.Itoa(step-3)})
	}
	return commitChanges(b, kv.Timestamp(step), changes, meta...)
}

// describeSteps returns the expected description after each of 0 to stepCount steps.
func describeSteps(t *testing.T, stepCount int) []string {
	reference, err := membase.NewEngine().OpenBase(0)
	require.NoError(t, err)
	descriptions := []string{describeBase(t, reference)}
	for step := 1; step <= stepCount; step++ {
		require.NoError(t, commitStep(reference, step))
		descriptions = append(descriptions, describeBase(t, reference))
	}
	return descriptions
}

// checkRecovery expects the state after acknowledgedStep or after the next step,
// no leftover files, and that a further commit works.
func checkRecovery(t *testing.T, fs vfs.FS, gate *version.Gate, acknowledgedStep int, expected []string) {
	engine := openTestEngine(t, Options{FS: fs, Gate: gate, SizeDivisor: tinySizeDivisor})
	defer func() { require.NoError(t, engine.Close()) }()
	b, err := engine.OpenBase(0)
	require.NoError(t, err)
	step, actual := acknowledgedStep, describeBase(t, b)
	if actual != expected[step] {
		step++
	}
	if actual != expected[step] {
		t.Fatalf("after step %d, recovered\n%s\nexpected\n%s\nor\n%s", acknowledgedStep, actual, expected[step-1], expected[step])
	}
	waitUntilCompacted(t, engine)
	if leftovers := listFiles(t, fs, testShardDirectory, temporaryExtension); len(leftovers) > 0 {
		t.Fatalf("recovery left %v", leftovers)
	}
	waitUntil(t, "only the tables of the state are left", func() bool {
		return len(listFiles(t, fs, testShardDirectory, tiers.TableExtension)) == len(b.(*base).state.Load().Tiers.Tables)
	})
	require.NoError(t, commitStep(b, step+1))
	if actual := describeBase(t, b); actual != expected[step+1] {
		t.Fatalf("after recovery and step %d, the base is\n%s\nexpected\n%s", step+1, actual, expected[step+1])
	}
}

// The disk is captured before every write operation, from creation to past the
// first compaction, with none, some and all of the unsynced data.
func TestCommitIsAtomicAcrossCrash(t *testing.T) {
	for name, firstTiersStep := range map[string]int{"levels": math.MaxInt, "tiers": 1, "migration": compactionRunCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkCrashes(t, firstTiersStep)
		})
	}
}

func checkCrashes(t *testing.T, firstTiersStep int) {
	const stepCount = 2 * compactionRunCount
	type crash struct {
		fs               *vfs.MemFS
		gate             *version.Gate
		acknowledgedStep int
	}
	var (
		mutex            sync.Mutex
		crashes          []crash
		acknowledgedStep int
	)
	disk, random, gate := &crashableDisk{MemFS: vfs.NewCrashableMem()}, rand.New(rand.NewPCG(1, 2)), version.NewGate(version.V1)
	engine, b := openTestBase(t, Options{Gate: gate, SizeDivisor: tinySizeDivisor, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			crashes = append(crashes, crash{disk.CrashClone(config), version.NewGate(gate.Get()), acknowledgedStep})
		}
		return nil
	}))})
	for step := 1; step <= stepCount; step++ {
		if step == firstTiersStep {
			gate.Raise(version.V2)
		}
		require.NoError(t, commitStep(b, step))
		mutex.Lock()
		acknowledgedStep = step
		mutex.Unlock()
	}
	// The scheduler is also idle before a compaction has been requested.
	waitUntil(t, "a compaction has merged the sorted runs", func() bool {
		waitUntilCompacted(t, engine)
		require.NoError(t, commitChanges(b, stepCount, nil)) // This refreshes the statistics.
		runCount := engine.GetStats().MaxReadAmplification
		if firstTiersStep <= stepCount {
			return runCount <= compactionRunCount
		}
		// Each batch with rows adds a run. How many remain depends on the timing, because a table bypasses L0
		// if a compaction has just emptied the level below it. So L0 can stay below its threshold, above several levels.
		const batchWithRowsCount = stepCount - stepCount/4
		levelMetrics := b.(*base).levels.Load().db.Metrics().Levels
		isCompactionDue := slices.ContainsFunc(levelMetrics[:len(levelMetrics)-1], func(level pebble.LevelMetrics) bool { return level.Score > 0 })
		return runCount < batchWithRowsCount && !isCompactionDue
	})
	mutex.Lock()
	defer mutex.Unlock()
	expected := describeSteps(t, stepCount+2)
	for _, captured := range crashes {
		checkRecovery(t, captured.fs, captured.gate, captured.acknowledgedStep, expected)
	}
}

// Each write operation on a side file fails in turn. Pebble's own files are left
// out, because it panics when it cannot write its manifest.
func TestFailedCommitIsReportedAndRecoverable(t *testing.T) { runInBothFormats(t, checkFailedCommits) }

func checkFailedCommits(t *testing.T, gate *version.Gate) {
	expected := describeSteps(t, 4)
	for failingIndex := int64(1); ; failingIndex++ {
		var remainingCount atomic.Int64
		disk := vfs.NewMem()
		engine := openTestEngine(t, Options{Gate: gate, FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isSideFile := !strings.HasPrefix(operation.Path, testShardDirectory+"/"+rowsName)
			switch operation.Kind {
			case errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileSync:
				if isSideFile && remainingCount.Add(-1) == 0 {
					return errorfs.ErrInjected
				}
			}
			return nil
		}))})
		b, err := engine.OpenBase(0)
		require.NoError(t, err)
		require.NoError(t, commitStep(b, 1))
		remainingCount.Store(failingIndex)
		err = commitStep(b, 2)
		wasInjected := remainingCount.Swap(0) <= 0
		require.NoError(t, engine.Close())
		if !wasInjected {
			require.NoError(t, err)
			return
		}
		requireErrorText(t, err, "injected error")
		checkRecovery(t, disk, gate, 1, expected)
	}
}

func TestDestroyBaseIsDurable(t *testing.T) {
	disk := vfs.NewCrashableMem()
	engine, b := openTestBase(t, Options{FS: disk})
	require.NoError(t, commitStep(b, 1))
	require.NoError(t, engine.DestroyBase(0))
	require.NoError(t, engine.DestroyBase(1))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	_, recovered := openTestBase(t, Options{FS: crashed})
	if actual, expected := describeBase(t, recovered), describeSteps(t, 0)[0]; actual != expected {
		t.Fatalf("the destroyed base is\n%s\nexpected\n%s", actual, expected)
	}
	if leftovers := listFiles(t, crashed, "/data", destroyedSuffix); len(leftovers) > 0 {
		t.Fatalf("Open left %v", leftovers)
	}
}

// A file system may keep the entry of Pebble's marker, and lose that of the manifest which it names.
func TestManifestIsDurableBeforeItsMarker(t *testing.T) {
	disk, markerCount := &crashableDisk{MemFS: vfs.NewCrashableMem()}, atomic.Int64{}
	_, b := openTestBase(t, Options{Gate: version.NewGate(version.V1), FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, suffix, isMarker := strings.Cut(operation.Path, "MANIFEST-"); isMarker && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "marker.") {
			markerCount.Add(1)
			if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat(disk.PathJoin(disk.PathDir(operation.Path), "MANIFEST-"+suffix)); err != nil {
				t.Errorf("when %s is created, a crash loses its manifest: %v", operation.Path, err)
			}
		}
		return nil
	}))})
	require.NoError(t, commitStep(b, 1))
	require.NotZero(t, markerCount.Load())
}
