package server_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// startHotKeyLoad makes workers queue for the lock of key, until the end of the test.
func startHotKeyLoad(t *testing.T, db *client.Client, key string) {
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for range 4 {
		workers.Go(func() {
			for t.Context().Err() == nil {
				// The load needs no commit to succeed.
				_ = db.Update(t.Context(), func(txn *client.Txn) error {
					_, err := txn.GetForUpdate([]byte(key))
					txn.Put([]byte(key), []byte("value"))
					return err
				})
			}
		})
	}
}

func runForJSON(t *testing.T, cluster *localcluster.Cluster, result any, arguments ...string) {
	t.Helper()
	output := localclustertest.MustRunCommand(t, append(arguments, "--dir", cluster.Directory(), "--output", "json")...)
	require.NoError(t, json.Unmarshal([]byte(output), result), output)
}

func TestTopAndUsageObeyRoles(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, PrimaryNodeCount: 1, StandbyNodeCount: 1})
	db := localclustertest.OpenClient(t, cluster)
	startHotKeyLoad(t, db, "invoice/counter")
	var top struct {
		Keys, Shards, Callers []struct {
			Key, Caller     string
			Shard           int
			ReadsPerSecond  float64 `json:"reads_per_second"`
			WritesPerSecond float64 `json:"writes_per_second"`
			LockWaiterCount float64 `json:"lock_waiter_count"`
		}
	}
	waitUntil(t, "top shows the key", func() bool {
		runForJSON(t, cluster, &top, "top", "--duration", "1s", "--sort", "lock-waits")
		return len(top.Keys) > 0 && min(top.Keys[0].ReadsPerSecond, top.Keys[0].WritesPerSecond, top.Keys[0].LockWaiterCount) > 0
	})
	require.Equal(t, "invoice/counter", top.Keys[0].Key)
	require.Equal(t, db.ShardOfKey([]byte("invoice/counter")), top.Shards[0].Shard)
	require.Equal(t, "admin", top.Callers[0].Caller)

	monitor, reader := connect(t, cluster, createToken(t, cluster, security.RoleMonitor)), connect(t, cluster, createToken(t, cluster, security.RoleRead))
	_, text := monitor.sendHTTP(t, "POST /v1/Admin/SampleLoad", `{"duration_ms": 2000}`)
	require.Regexp(t, `"keys":\s*\[\].*"has_hidden_keys":\s*true`, text)
	reader.expectHTTP(t, "POST /v1/Admin/SampleLoad", `{"duration_ms": 2000}`, 200, "aW52b2ljZS9jb3VudGVy")
	reader.expectHTTP(t, "POST /v1/Admin/SampleLoad", `{"duration_ms": 60001}`, 400, "duration_ms is 60001")
	monitor.expectHTTP(t, "POST /v1/Admin/EstimateUsage", `{}`, 403, "")
	reader.expectHTTP(t, "POST /v1/Admin/EstimateUsage", `{}`, 200, "table_bytes")
}

func writeRandomRows(ctx context.Context, db *client.Client, prefix string, rowCount, valueBytes int) error {
	var transaction client.OneShot
	for index := range rowCount {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value) // It cannot fail.
		transaction.Put(fmt.Appendf(nil, "%s%05d", prefix, index), value)
	}
	_, err := db.Commit(ctx, &transaction)
	return err
}

func TestUsageEstimatesOnlyItsPrefix(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1})
	db := localclustertest.OpenClient(t, cluster)
	rowCounts := map[string]int{"a/": 6000, "b/": 2000, "c/": 0, "d/": 4000}
	for prefix, rowCount := range rowCounts {
		require.NoError(t, writeRandomRows(t.Context(), db, prefix, rowCount, 1000))
	}
	localclustertest.MustRunCommand(t, "compact", "--all", "--dir", cluster.Directory())
	for prefix, rowCount := range rowCounts {
		var usage struct {
			TableBytes      int  `json:"table_bytes"`
			RowCount        int  `json:"row_count"`
			IsCountComplete bool `json:"count_complete"`
		}
		runForJSON(t, cluster, &usage, "usage", "--prefix", prefix)
		require.True(t, usage.IsCountComplete)
		require.Equal(t, rowCount, usage.RowCount)
		require.InDelta(t, rowCount*1000, usage.TableBytes, float64(rowCount)*150, prefix)
	}
}

func TestStatusShowsRateAndSizeOfShards(t *testing.T) {
	p := startPageTest(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1})
	db := localclustertest.OpenClient(t, p.Cluster)
	require.NoError(t, writeRandomRows(t.Context(), db, "{large}/", 2000, 1000))
	p.mustRunCommand("compact", "--all")
	startHotKeyLoad(t, db, "hot")
	hotShard, largeShard := db.ShardOfKey([]byte("hot")), db.ShardOfKey([]byte("{large}"))
	p.openPage(1)
	p.waitForText(fmt.Sprintf(`Requests per second: at most [\d,]+, on shard %d`, hotShard), fmt.Sprintf(`Size: at most 2\.\d MB, on shard %d`, largeShard))
	p.waitForElementCount(`[data-measure="Requests per second"] .heat-5`, 1)
	p.saveScreenshot("heat-map")
	output, err := p.runCommand("status", "--shards")
	require.NoError(t, err)
	require.Regexp(t, fmt.Sprintf(`(?m)^  %d .* [1-9]\d* +[1-9]\d* +[\d.]+ .?B$`, hotShard), output)
	require.Regexp(t, fmt.Sprintf(`(?m)^  %d .* 2\.\d MB$`, largeShard), output)
}
