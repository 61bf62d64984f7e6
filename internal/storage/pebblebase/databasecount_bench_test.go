package pebblebase

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// BenchmarkDatabaseCount ingests the same checkpoints into one database per shard, and into one for all.
func BenchmarkDatabaseCount(b *testing.B) {
	const shardCount, checkpointCount, rowCount = 16, 60, 20_000
	for _, databaseCount := range []int{shardCount, 1} {
		b.Run(fmt.Sprint(databaseCount), func(b *testing.B) {
			check := func(err error) {
				if err != nil {
					b.Fatal(err)
				}
			}
			directory := b.TempDir()
			engine, err := Open(directory, Options{})
			check(err)
			var databases []*pebble.DB
			var options *pebble.Options
			for index := range databaseCount {
				// Shard 3 has the mean compaction threshold.
				options = engine.newPebbleOptions(kv.ShardID(3), nil)
				options.FS, options.Experimental.SpanPolicyFunc = vfs.Default, nil
				database, err := pebble.Open(filepath.Join(directory, fmt.Sprint(index)), options)
				check(err)
				databases = append(databases, database)
			}
			source := rand.NewChaCha8([32]byte{})
			random, value, ids := rand.New(source), make([]byte, 256), make([]uint32, rowCount)
			var before, after syscall.Rusage
			check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
			for checkpoint := range shardCount * checkpointCount {
				shard, path := checkpoint%shardCount, filepath.Join(directory, "table")
				file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
				check(err)
				database := databases[shard%databaseCount]
				table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, database.TableFormat()))
				for index := range ids {
					ids[index] = random.Uint32N(2_000_000)
				}
				slices.Sort(ids)
				for _, id := range slices.Compact(ids) {
					_, _ = source.Read(value[:128])
					check(table.Set(fmt.Appendf(nil, "%02d/%08d", shard, id), value))
				}
				check(table.Close())
				check(database.Ingest(b.Context(), []string{path}))
				for database.Metrics().Compact.NumInProgress > 0 {
					time.Sleep(5 * time.Millisecond)
				}
			}
			check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
			var compactedBytes uint64
			var runCount int
			for _, database := range databases {
				metrics := database.Metrics()
				for _, level := range metrics.Levels {
					compactedBytes += level.TableBytesCompacted
				}
				runCount = max(runCount, metrics.ReadAmp())
				check(database.Close())
			}
			const totalRowCount = shardCount * checkpointCount * rowCount
			b.ReportMetric(float64(compactedBytes)/totalRowCount, "compacted-B/row")
			b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/totalRowCount, "cpu-us/row")
			b.ReportMetric(float64(runCount), "runs")
		})
	}
}
