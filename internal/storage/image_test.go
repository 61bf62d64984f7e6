package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/storage"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// openPartitionedStore opens a Store whose partitions have about 16 KiB.
func openPartitionedStore(t *testing.T, fs vfs.FS, deployment version.Deployment) *storage.Store {
	engine, err := diskbase.Open("/data", diskbase.Options{
		FS: fs, SizeDivisor: 1 << 12, Gate: version.NewGate(deployment), OnFailure: func(err error) { t.Errorf("engine failure: %v", err) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	store, _ := openStore(t, engine, 0)
	return store
}

// newImageSource returns a snapshot with several runs in each of its partitions, and commits in its delta.
func newImageSource(t *testing.T, deployment version.Deployment) (*storage.Snapshot, []kv.Row) {
	const commitCount = 22
	store, random := openPartitionedStore(t, vfs.NewMem(), deployment), rand.New(rand.NewPCG(1, 2))
	for at := kv.Timestamp(1); at <= commitCount; at++ {
		var mutations []kv.Mutation
		for _, index := range random.Perm(8000)[:600] {
			key := fmt.Sprint(index)
			put := newPut(key, fmt.Sprint(random.Uint64(), random.Uint64(), random.Uint64()))
			mutations = append(mutations, []kv.Mutation{put, put, newAdd(key, 5), newDelete(key)}[random.IntN(4)])
		}
		if store.Apply(newCommit(at, mutations...)); at < commitCount-1 {
			runCheckpoint(t, store, at)
		}
	}
	snapshot, _ := store.NewSnapshot(commitCount)
	return snapshot, scanAll(t, store, commitCount)
}

// copyImage runs a full copy until it is complete, fails, or inspect returns false for a response, which it may change.
func copyImage(t *testing.T, source *storage.Snapshot, target *storage.Store, inspect func(*diffpb.Response) bool) (*storage.Import, error) {
	importer, export := target.NewImport(0), source.NewExport()
	defer export.Close()
	t.Cleanup(importer.Abort)
	for importer.ResponseBytes, importer.MinImageBytes = 777, 1; !importer.IsComplete(); {
		request, err := importer.NextRequest()
		require.NoError(t, err)
		encoded, err := export.Serve(request)
		var response diffpb.Response
		if require.NoError(t, errors.Join(err, response.UnmarshalVT(encoded))); !inspect(&response) {
			break
		}
		encoded, err = response.MarshalVT()
		if err := errors.Join(err, importer.Accept(encoded)); err != nil {
			return importer, err
		}
	}
	return importer, nil
}

func TestFullCopyUsesImageOnlyBetweenTiers(t *testing.T) {
	for _, sourceVersion := range []version.Deployment{version.V1, version.V2} {
		source, expected := newImageSource(t, sourceVersion)
		for _, targetVersion := range []version.Deployment{version.V1, version.V2} {
			target, usesImage := openPartitionedStore(t, vfs.NewMem(), targetVersion), false
			importer, err := copyImage(t, source, target, func(response *diffpb.Response) bool {
				usesImage = usesImage || len(response.Image) > 0
				return true
			})
			require.NoError(t, err)
			installDiff(t, target, importer)
			requireEqual(t, "rows", scanAll(t, target, kv.MaxTimestamp), expected)
			requireEqual(t, "usesImage", usesImage, min(sourceVersion, targetVersion) == version.V2)
			requireEqual(t, "only the delta goes by rows", importer.GetProgress().RowCount <= 1200, usesImage)
		}
	}
}

func TestImageCopyResumesAfterPowerLoss(t *testing.T) {
	source, expected := newImageSource(t, version.V2)
	for _, percent := range []int64{1, 50, 90, 100} {
		disk := vfs.NewCrashableMem()
		var imageBytes, receivedBytes int64
		_, err := copyImage(t, source, openPartitionedStore(t, disk, version.V2), func(response *diffpb.Response) bool {
			imageBytes, receivedBytes = max(imageBytes, response.ImageBytes), receivedBytes+int64(len(response.Image))
			return receivedBytes*100 <= imageBytes*percent
		})
		require.NoError(t, err)
		target := openPartitionedStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), version.V2)
		requireEqual(t, "visible row count", len(scanAll(t, target, kv.MaxTimestamp)), 0)
		importer := target.NewImport(0)
		importer.MinImageBytes = 1
		stageDiff(t, source, importer)
		installDiff(t, target, importer)
		requireEqual(t, "rows", scanAll(t, target, kv.MaxTimestamp), expected)
		if rowCount := int(importer.GetProgress().RowCount); percent >= 90 && rowCount > len(expected)*9/10 {
			t.Errorf("after %d%% of the image, %d of %d rows were fetched again", percent, rowCount, len(expected))
		}
	}
}

func TestDamagedOrNewerImageIsRejected(t *testing.T) {
	source, _ := newImageSource(t, version.V2)
	for expectedText, damage := range map[string]func(partIndex int, part []byte){
		table.ErrCorrupt.Error(): func(partIndex int, part []byte) {
			if partIndex == 200 {
				clear(part)
			}
		},
		"format version 2": func(_ int, part []byte) {
			copy(part, bytes.Replace(part, []byte(`"format_version":1`), []byte(`"format_version":2`), 1))
		},
	} {
		partCount := 0
		_, err := copyImage(t, source, openPartitionedStore(t, vfs.NewMem(), version.V2), func(response *diffpb.Response) bool {
			damage(partCount, response.Image)
			partCount++
			return true
		})
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("the copy returned %v, expected an error with %q", err, expectedText)
		}
	}
}

func TestFullCopyByRowsIsPacedAsCopy(t *testing.T) {
	source, expected := newImageSource(t, version.V2)
	var copyBytes, checkpointBytes atomic.Int64
	engine, err := diskbase.Open("/data", diskbase.Options{
		FS: vfs.NewMem(), Gate: version.NewGate(version.V2), OnFailure: func(err error) { t.Errorf("engine failure: %v", err) },
		WaitToCopy:  func(byteCount int) { copyBytes.Add(int64(byteCount)) },
		WaitToWrite: func(byteCount int) { checkpointBytes.Add(int64(byteCount)) }, WaitToCompact: func(int, float64) {},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	target, _ := openStore(t, engine, 0)
	importer := target.NewImport(0)
	importer.ResponseBytes, importer.MinPieceBytes = 16<<10, 32<<10
	stageDiff(t, source, importer)
	installDiff(t, target, importer)
	requireEqual(t, "rows", scanAll(t, target, kv.MaxTimestamp), expected)
	require.Positive(t, copyBytes.Load())
	require.Zero(t, checkpointBytes.Load())
}
