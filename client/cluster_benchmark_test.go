package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/bulk"
	"github.com/jinhai-freight/plimsoll/internal/admin/job"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

const (
	benchmarkTagCount   = 20
	benchmarkRowsPerTag = 10_000
	benchmarkValueBytes = 256
)

func buildBenchmarkKey(tag, row int) []byte { return fmt.Appendf(nil, "row/{%02d}/%05d", tag, row) }

func drawBenchmarkKeys(count int) [][]byte {
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = buildBenchmarkKey(rand.IntN(benchmarkTagCount), rand.IntN(benchmarkRowsPerTag))
	}
	return keys
}

func startBenchmarkCluster(b *testing.B) *localcluster.Cluster {
	return localclustertest.Start(b, localcluster.Options{ShardCount: 64, MaxProcs: 8, Budgets: config.Budgets{Memory: 2048 * config.MiB}})
}

func drawRandomBytes() []byte {
	random := make([]byte, client.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // Never fails.
	return random
}

// startLoadedCluster returns a cluster with the benchmark's rows, and bytes for further values.
func startLoadedCluster(b *testing.B) (cluster *localcluster.Cluster, db *client.Client, random []byte) {
	b.Helper()
	cluster = startBenchmarkCluster(b)
	db, random = localclustertest.OpenClient(b, cluster), drawRandomBytes()
	loadBenchmarkRows(b, db, random)
	return cluster, db, random
}

// measureSizes times operation at size and at ten times that size.
func measureSizes(b *testing.B, name string, size int, operation func(size int) error) {
	b.Helper()
	for _, size := range []int{size, 10 * size} {
		b.Run(fmt.Sprintf("%s=%d", name, size), func(b *testing.B) {
			for b.Loop() {
				if err := operation(size); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkOperations times each kind of operation, one at a time, at a size and
// at ten times that size, on 64 shards with both sites.
func BenchmarkOperations(b *testing.B) {
	_, db, random := startLoadedCluster(b)
	ctx := b.Context()
	getMany := func(size int) func(*client.Txn) error {
		return func(txn *client.Txn) error {
			_, err := txn.GetMany(drawBenchmarkKeys(size))
			return err
		}
	}
	scan := func(keyRange client.Range, size int) error {
		keyRange.Limit = size
		_, err := collectRows(db.Scan(ctx, keyRange))
		return err
	}
	measureSizes(b, "get/keys", 1, func(size int) error { return db.View(ctx, getMany(size)) })
	measureSizes(b, "get/keys", 1000, func(size int) error { return db.View(ctx, getMany(size)) })
	measureSizes(b, "standby_get/keys", 1, func(size int) error { return db.ViewStandby(ctx, getMany(size)) })
	measureSizes(b, "one_shard_scan/rows", 100, func(size int) error { return scan(client.PrefixRange([]byte("row/{07}/")), size) })
	measureSizes(b, "all_shards_scan/rows", 100, func(size int) error { return scan(client.PrefixRange([]byte("row/")), size) })
	measureSizes(b, "all_shards_scan/rows", 10_000, func(size int) error { return scan(client.PrefixRange([]byte("row/")), size) })
	measureSizes(b, "put/bytes", benchmarkValueBytes, func(size int) error { return db.Put(ctx, []byte("small"), random[:size]) })
	measureSizes(b, "put/bytes", client.MaxValueBytes/10, func(size int) error { return db.Put(ctx, fmt.Append(nil, "large/", size), random[:size]) })
	measureSizes(b, "get/bytes", client.MaxValueBytes/10, func(size int) error {
		_, err := db.Get(ctx, fmt.Append(nil, "large/", size))
		return err
	})
	measureSizes(b, "commit/keys", client.MaxTransactionKeys/10, func(size int) error {
		var transaction client.OneShot
		for index := range size {
			transaction.Put(fmt.Append(nil, "many/", index), random[index:index+64])
		}
		_, err := db.Commit(ctx, &transaction)
		return err
	})
	measureSizes(b, "hot_row/writers", 20, func(size int) error {
		return runConcurrently(size, func(int) error { return db.Update(ctx, increment([]byte("hot"), (*client.Txn).GetForUpdate)) })
	})
	measureSizes(b, "hot_add/writers", 200, func(size int) error {
		var transaction client.OneShot
		transaction.Add([]byte("counter"), 1)
		return runConcurrently(size, func(int) error {
			_, err := db.Commit(ctx, &transaction)
			return err
		})
	})
	measureSizes(b, "snapshot/count", 1, func(size int) error {
		return runConcurrently(size, func(int) error {
			snapshot, err := db.OpenSnapshot(ctx, client.SnapshotOptions{})
			if err != nil {
				return err
			}
			return snapshot.Close()
		})
	})
}

// BenchmarkHotRow reports how many read-modify-write transactions one row takes per second.
func BenchmarkHotRow(b *testing.B) {
	const writerCount = 100
	clientConfig, err := startBenchmarkCluster(b).LoadClientConfig()
	if err != nil {
		b.Fatal(err)
	}
	for _, clientConfig.ReadPendingWrites = range []bool{false, true} {
		b.Run(fmt.Sprint("pending_writes=", clientConfig.ReadPendingWrites), func(b *testing.B) {
			db, err := client.Open(b.Context(), clientConfig)
			if err != nil {
				b.Fatal(err)
			}
			defer db.Close()
			for b.Loop() {
				if err := runConcurrently(writerCount, func(int) error {
					return db.Update(b.Context(), increment([]byte("hot"), (*client.Txn).GetForUpdate))
				}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.N*writerCount)/b.Elapsed().Seconds(), "updates/s")
		})
	}
}

// BenchmarkHotCounter reports how many one-shot Adds one row takes per second.
func BenchmarkHotCounter(b *testing.B) {
	const addCount = 100_000
	db := localclustertest.OpenClient(b, startBenchmarkCluster(b))
	for b.Loop() {
		if err := submitAdds(b.Context(), db, addCount); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*addCount)/b.Elapsed().Seconds(), "adds/s")
}

// addHandler adds 1 to one counter, and sends each result to its channel.
type addHandler chan error

func (addHandler) Build(_ client.Value, writes *client.OneShot) error {
	writes.Add([]byte("counter"), 1)
	return nil
}

func (results addHandler) Finish(_ client.Result, err error) { results <- err }

// submitAdds commits count Adds to one key, with a bounded number in flight.
func submitAdds(ctx context.Context, db *client.Client, count int) error {
	const maxInFlightCount = 4096
	results := make(addHandler, maxInFlightCount)
	for submittedCount, finishedCount := 0, 0; finishedCount < count; finishedCount++ {
		for ; submittedCount < min(count, finishedCount+maxInFlightCount); submittedCount++ {
			db.Submit(ctx, nil, results)
		}
		if err := <-results; err != nil {
			return err
		}
	}
	return nil
}

func loadBenchmarkRows(b *testing.B, db *client.Client, random []byte) {
	b.Helper()
	// The job stays unfinished, since nothing needs its check.
	load, err := job.Start(b.Context(), job.Target{DB: db}, job.Definition{Name: "benchmark"}, nil)
	if err != nil {
		b.Fatal(err)
	}
	loader := bulk.NewLoader(b.Context(), load, 0, new(bulk.Progress))
	for index := range benchmarkTagCount * benchmarkRowsPerTag {
		// Flush returns the error.
		_ = loader.Put(buildBenchmarkKey(index%benchmarkTagCount, index/benchmarkTagCount), random[index:index+benchmarkValueBytes])
	}
	if err := loader.Flush(); err != nil {
		b.Fatal(err)
	}
}
