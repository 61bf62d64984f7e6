package diskbase

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/tiers"
	"github.com/jinhai-freight/plimsoll/internal/testing/testseed"
)

// A base of modelRowCount rows is a model of one of 2.5 GB.
const (
	modelRowCount    = 40_000
	modelSizeDivisor = 500
)

func newModelOptions() Options {
	return Options{FS: vfs.NewMem(), SizeDivisor: modelSizeDivisor, MinCompactionRate: 1 << 40}
}

// putRows commits incompressible values for the ascending indexes.
func putRows(t *testing.T, b storage.Base, indexes []int) {
	var changes []storage.Change
	random := rand.NewChaCha8([32]byte{byte(indexes[0]), byte(indexes[0] >> 8), byte(indexes[len(indexes)-1])})
	for _, index := range indexes {
		value := make([]byte, 120)
		_, _ = random.Read(value) // Never fails.
		changes = append(changes, newRowPut(index, value))
	}
	require.NoError(t, commitChanges(b, 1, changes))
}

// loadModelRows writes all rows in key order, and returns their size.
func loadModelRows(t *testing.T, engine *Engine, b storage.Base, rowsPerBatch int) uint64 {
	for indexes := range slices.Chunk(slices.Sorted(slices.Values(testseed.NewRandom(t).Perm(modelRowCount))), rowsPerBatch) {
		putRows(t, b, indexes)
		waitUntilCompacted(t, engine)
	}
	return engine.GetStats().TableBytes
}

func TestAscendingLoadIsRewrittenAboutOnce(t *testing.T) {
	for rowsPerBatch, maxPercent := range map[int]uint64{500: 0, 50: 130} {
		engine, b := openTestBase(t, newModelOptions())
		tableBytes := loadModelRows(t, engine, b, rowsPerBatch)
		if actual := engine.GetStats().CompactedBytes; actual > tableBytes*maxPercent/100 {
			t.Errorf("with %d rows per batch, compactions wrote %d bytes, expected at most %d%% of %d", rowsPerBatch, actual, maxPercent, tableBytes)
		}
	}
}

// overwriteModelRows overwrites random rows, which is the worst case, and returns the write amplification of the compactions and the highest space amplification.
func overwriteModelRows(t *testing.T, options Options) (writeAmplification, spaceAmplification float64) {
	const batchCount, rowsPerBatch = 600, 100
	engine, b := openTestBase(t, options)
	liveBytes, random := float64(loadModelRows(t, engine, b, 500)), rand.New(rand.NewPCG(1, 2))
	for range batchCount {
		putRows(t, b, slices.Sorted(slices.Values(random.Perm(modelRowCount)[:rowsPerBatch])))
		waitUntilCompacted(t, engine)
		spaceAmplification = max(spaceAmplification, float64(engine.GetStats().TableBytes)/liveBytes)
	}
	return float64(engine.GetStats().CompactedBytes) / (liveBytes * batchCount * rowsPerBatch / modelRowCount), spaceAmplification
}

// fixedUsageFS reports a constant disk usage.
type fixedUsageFS struct {
	vfs.FS
	usage vfs.DiskUsage
}

func (fs fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) { return fs.usage, nil }

func TestWriteAndSpaceAmplificationAreBounded(t *testing.T) {
	halfFull, nearlyFull := vfs.DiskUsage{AvailBytes: 1 << 30, UsedBytes: 1 << 30}, vfs.DiskUsage{AvailBytes: 1 << 20, UsedBytes: 1 << 30}
	for name, test := range map[string]struct {
		fs                                           vfs.FS
		cacheBytes                                   int64
		maxWriteAmplification, maxSpaceAmplification float64
	}{
		"unknown free space":  {vfs.NewMem(), 1 << 20, 5, 1.25},
		"a nearly full disk":  {fixedUsageFS{vfs.NewMem(), nearlyFull}, 1 << 20, 5, 1.25},
		"a full cache":        {fixedUsageFS{vfs.NewMem(), halfFull}, 1 << 10, 5, 1.25},
		"free disk and cache": {fixedUsageFS{vfs.NewMem(), halfFull}, 1 << 20, 3.5, 1.45},
	} {
		t.Run(name, func(t *testing.T) {
			options := newModelOptions()
			options.FS, options.CacheBytes = test.fs, test.cacheBytes
			writeAmplification, spaceAmplification := overwriteModelRows(t, options)
			require.LessOrEqual(t, writeAmplification, test.maxWriteAmplification)
			require.LessOrEqual(t, spaceAmplification, test.maxSpaceAmplification)
		})
	}
}

func TestMassDeletionFreesTheDisk(t *testing.T) {
	engine, b := openTestBase(t, newModelOptions())
	liveBytes := loadModelRows(t, engine, b, 500)
	var changes []storage.Change
	for index := range modelRowCount {
		changes = append(changes, storage.Change{Kind: kv.Delete, Key: newRowPut(index, nil).Key})
	}
	require.NoError(t, commitChanges(b, 2, changes))
	waitUntilCompacted(t, engine)
	if actual := engine.GetStats().TableBytes; actual > liveBytes/5 {
		t.Errorf("the tables take %d bytes, expected at most a fifth of %d", actual, liveBytes)
	}
}

// sumTableFiles returns the size of the table files of both formats.
func sumTableFiles(fs vfs.FS) (total uint64) {
	for _, directory := range []string{testShardDirectory, testShardDirectory + "/" + rowsName} {
		names, _ := fs.List(directory) // The second one is deleted at some point.
		for _, name := range names {
			if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil && (hasExtension(name, ".sst") || hasExtension(name, tiers.TableExtension)) {
				total += uint64(info.Size())
			}
		}
	}
	return total
}

// The open view keeps all rows of the levels, so the migration must pause until it is closed.
func TestMigrationDoesNotDoubleTheDiskSpace(t *testing.T) {
	options := newModelOptions()
	options.Gate = version.NewGate(version.V1)
	engine, b := openTestBase(t, options)
	loadModelRows(t, engine, b, 500)
	if paths := listFiles(t, options.FS, testShardDirectory, tiers.TableExtension); len(paths) > 0 {
		t.Fatalf("deployment version 1 wrote %v", paths)
	}
	initialBytes, expected, held := sumTableFiles(options.FS), describeBase(t, b), openView(t, b)
	options.Gate.Raise(version.V2)
	require.NoError(t, commitChanges(b, 1, nil))
	waitUntilCompacted(t, engine)
	if actual := sumTableFiles(options.FS); actual <= initialBytes || actual > initialBytes*120/100 {
		t.Errorf("with an open view the tables take %d bytes, expected up to 20%% more than %d", actual, initialBytes)
	}
	held.Close()
	waitUntil(t, "the migration ends", func() bool { return engine.GetStats().UnmigratedBytes == 0 })
	if describeBase(t, b) != expected {
		t.Error("the migration changed the base")
	}
}

func TestOpenBatchDelaysTheSwitchOfFormat(t *testing.T) {
	gate := version.NewGate(version.V1)
	_, b := openTestBase(t, Options{FS: vfs.NewMem(), Gate: gate})
	last, err := b.NewBatch(true)
	require.NoError(t, err)
	require.NoError(t, last.Append(newRowPut(0, []byte("last"))))
	gate.Raise(version.V2)
	require.NoError(t, commitChanges(b, 1, []storage.Change{newRowPut(0, []byte("first"))}))
	require.NoError(t, last.Commit(2, nil))
	var actual string
	require.NoError(t, openView(t, b).GetRecent(newRowPut(0, nil).Key, func(row kv.Row) { actual = string(row.Value) }))
	if actual != "last" {
		t.Errorf("the value is %q, expected that of the last commit", actual)
	}
}
