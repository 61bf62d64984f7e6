package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// scanAndInsert scans prefix, works for workTime, and inserts a row under prefix.
func scanAndInsert(ctx context.Context, db *client.Client, prefix string, workTime time.Duration) (client.Result, error) {
	return db.UpdateWithResult(ctx, func(txn *client.Txn) error {
		rows, err := collectRows(txn.Scan(client.PrefixRange([]byte(prefix))))
		time.Sleep(workTime)
		txn.Put(fmt.Append(nil, prefix, rand.Uint64()), fmt.Append(nil, len(rows)))
		return err
	})
}

// BenchmarkHotRange starts 200 transactions at once that each scan a prefix and insert under it.
func BenchmarkHotRange(b *testing.B) {
	const writerCount = 200
	db := localclustertest.OpenClient(b, startBenchmarkCluster(b))
	for _, layout := range []struct{ name, format string }{{"one_shard", "{%d}/"}, {"all_shards", "%d/"}} {
		b.Run(layout.name, func(b *testing.B) {
			var attemptCount atomic.Int64
			for b.Loop() {
				prefix := fmt.Sprintf(layout.format, rand.Uint64())
				if err := runConcurrently(writerCount, func(int) error {
					result, err := scanAndInsert(b.Context(), db, prefix, 0)
					attemptCount.Add(int64(result.AttemptCount))
					return err
				}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(attemptCount.Load())/float64(b.N), "attempts/op")
		})
	}
}

// BenchmarkHotRowWithSecondShard is BenchmarkHotRow for transactions that also lock a row of their own on another shard.
func BenchmarkHotRowWithSecondShard(b *testing.B) {
	const writerCount = 100
	db, hotKey := localclustertest.OpenClient(b, startBenchmarkCluster(b)), []byte("hot")
	var ownKeys [][]byte
	for index := 0; len(ownKeys) < writerCount; index++ {
		if key := fmt.Append(nil, "own/", index); db.ShardOfKey(key) != db.ShardOfKey(hotKey) {
			ownKeys = append(ownKeys, key)
		}
	}
	for _, pattern := range []lockPattern{{name: "hot_first"}, {name: "hot_last"}, {name: "together", isTogether: true}} {
		b.Run(pattern.name, func(b *testing.B) {
			var err error
			for b.Loop() {
				err = errors.Join(err, runConcurrently(writerCount, func(index int) error {
					keys := [][]byte{hotKey, ownKeys[index]}
					if pattern.name == "hot_last" {
						keys[0], keys[1] = keys[1], keys[0]
					}
					_, err := pattern.incrementRows(b.Context(), db, keys, func() {})
					return err
				}))
			}
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(b.N*writerCount)/b.Elapsed().Seconds(), "updates/s")
		})
	}
}
