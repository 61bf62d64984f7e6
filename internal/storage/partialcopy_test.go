package storage_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// startCopy runs at most requestCount requests of a full copy with small responses and pieces.
func startCopy(t testContext, source, target *storage.Store, responseBytes uint32, requestCount int) *storage.Import {
	t.Helper()
	importer, export := target.NewImport(0), source.Freeze().NewExport()
	importer.ResponseBytes, importer.MinPieceBytes = responseBytes, 1
	for ; requestCount > 0 && !importer.IsComplete(); requestCount-- {
		request, err := importer.NextRequest()
		require.NoError(t, err)
		response, err := export.Serve(request)
		require.NoError(t, err)
		require.NoError(t, importer.Accept(response))
	}
	return importer
}

func TestFullCopyResumesAfterRestart(t *testing.T) {
	const rowCount, rowBytes, responseBytes = 10_000, 256, 100_000
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		source, _ := openStore(t, newEngine(t, false), 0)
		engine := newEngine(t, false)
		target, _ := openStore(t, engine, 0)
		fillReplicas(t, rowCount, source)
		startCopy(t, source, target, responseBytes, rowCount*rowBytes/responseBytes).Abort()
		require.NoError(t, target.Close())

		source.Apply(newCommit(2, newDelete("row/0000001"), newPut("row/0000100", "changed")))
		runCheckpoint(t, source, 2)
		target, _ = openStore(t, engine, 0)
		importer := target.NewImport(0)
		if byteCount := stageDiff(t, source.Freeze(), importer); byteCount > rowCount*rowBytes/2 {
			t.Errorf("the second import moved %d bytes of a base of %d", byteCount, rowCount*rowBytes)
		}
		installDiff(t, target, importer)
		requireEqual(t, "digest", computeDigest(t, target), computeDigest(t, source))
	})
}

// Copies from unrelated sources are interrupted. The replica then finishes one, or applies a log.
func TestPartialCopyIsNeverVisible(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		rapid.Check(t, func(t *rapid.T) {
			drawSource := func() (*storage.Store, history) {
				commits := drawHistory(t, nil, "commitCount")
				return drawReplica(t, newEngine, commits, kv.Timestamp(len(commits))), commits
			}
			engine := newEngine(t, false)
			target, meta := openStore(t, engine, 0)
			for range rapid.IntRange(1, 2).Draw(t, "interruptionCount") {
				source, _ := drawSource()
				startCopy(t, source, target, 1000, rapid.IntRange(3, 10).Draw(t, "requestCount")).Abort()
				if rapid.Bool().Draw(t, "restarts") {
					require.NoError(t, target.Close())
					target, meta = openStore(t, engine, 0)
				}
				if rapid.Bool().Draw(t, "checkpoints") {
					runCheckpoint(t, target, 0)
				}
				requireEqual(t, "metadata count", len(meta)+len(readMeta(t, target)), 0)
				requireEqual(t, "row count", len(scanAll(t, target, kv.MaxTimestamp)), 0)
				_, _, result := target.Get([]byte("1"), kv.MaxTimestamp, runLoad(t, target, []byte("1")))
				requireEqual(t, "Get result", result, storage.Absent)
			}

			source, commits := drawSource()
			var expectedMeta []storage.Meta
			if rapid.Bool().Draw(t, "finishesCopy") {
				installDiff(t, target, startCopy(t, source, target, 1000, 1<<20))
				expectedMeta = readMeta(t, source)
			} else {
				for _, commit := range commits {
					target.Apply(commit)
				}
				runCheckpoint(t, target, kv.Timestamp(len(commits)))
			}
			requireEqual(t, "rows", scanAll(t, target, kv.MaxTimestamp), commits.scan(kv.Range{}, kv.MaxTimestamp))
			requireEqual(t, "metadata", readMeta(t, target), expectedMeta)
		})
	})
}

func TestImportRejectsDeletedPartialCopy(t *testing.T) {
	runOnBothEngines(t, func(t *testing.T, newEngine engineFactory) {
		source, _ := openStore(t, newEngine(t, false), 0)
		target, _ := openStore(t, newEngine(t, false), 0)
		fillReplicas(t, 10, source)
		importer := startCopy(t, source, target, 1000, 100)
		runCheckpoint(t, target, 1)
		if err := importer.Install(nil); !errors.Is(err, storage.ErrBaseChanged) {
			t.Fatalf("Install returned %v, expected ErrBaseChanged", err)
		}
		importer.Abort()
	})
}
