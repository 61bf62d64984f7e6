package storage_test

import (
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
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/table"
)

// monitoredStore is a Store whose engine counts its reports of failures.
type monitoredStore struct {
	*storage.Store
	fs           vfs.FS
	failureCount atomic.Int32
}

func openMonitoredStore(t *testing.T, rowCount int) *monitoredStore {
	store := &monitoredStore{fs: vfs.NewMem()}
	engine, err := diskbase.Open("/data", diskbase.Options{
		FS: store.fs, Gate: version.NewGate(version.V2), OnFailure: func(error) { store.failureCount.Add(1) },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	if store.Store, _ = openStore(t, engine, 0); rowCount == 0 {
		return store
	}
	random := rand.New(rand.NewPCG(1, 2))
	var mutations []kv.Mutation
	for index := range rowCount {
		mutations = append(mutations, newPut(fmt.Sprint(index), fmt.Sprint(random.Uint64(), random.Uint64())))
	}
	store.Apply(newCommit(1, mutations...))
	runCheckpoint(t, store.Store, 1)
	return store
}

// damageTables overwrites a part of a block in the middle of each table.
func (store *monitoredStore) damageTables(t *testing.T) {
	const directory = "/data/shard-0000"
	names, err := store.fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, ".table") {
			continue
		}
		file, err := store.fs.OpenReadWrite(store.fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, 100), info.Size()/2)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

// runDiff returns the first error of either side.
func runDiff(export *storage.Export, importer *storage.Import) error {
	for !importer.IsComplete() {
		request, err := importer.NextRequest()
		if err != nil {
			return err
		}
		response, err := export.Serve(request)
		if err != nil {
			return err
		}
		if err := importer.Accept(response); err != nil {
			return err
		}
	}
	return nil
}

func TestRowDiffReportsDamageToTheEngineThatHasIt(t *testing.T) {
	const rowCount = 5000
	for name, test := range map[string]struct {
		isSourceDamaged bool
		targetRowCount  int
		minImageBytes   int64
	}{
		"source of rows":    {true, 0, 1 << 30},
		"source of tables":  {true, 0, 1},
		"source of digests": {true, rowCount, 1},
		"target of digests": {false, rowCount, 1},
	} {
		t.Run(name, func(t *testing.T) {
			source, target := openMonitoredStore(t, rowCount), openMonitoredStore(t, test.targetRowCount)
			damaged, intact := target, source
			if test.isSourceDamaged {
				damaged, intact = source, target
			}
			damaged.damageTables(t)
			snapshot, importer := source.Freeze(), target.NewImport(0)
			defer snapshot.Close()
			defer importer.Abort()
			export := snapshot.NewExport()
			defer export.Close()
			importer.ResponseBytes, importer.MinImageBytes = 3000, test.minImageBytes
			require.ErrorIs(t, runDiff(export, importer), table.ErrCorrupt)
			require.Positive(t, damaged.failureCount.Load())
			require.Zero(t, intact.failureCount.Load())
		})
	}
}
