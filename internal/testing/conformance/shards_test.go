//go:build slow

package conformance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// testShards has more rows on each shard than any client's first page.
func (f fixture) testShards(t *testing.T) {
	const rowCount = 5000
	var puts []step
	for index := range rowCount {
		puts = append(puts, newPut(fmt.Sprint("sharded/", index), ""))
	}
	f.runSteps(t, "commit", puts...)
	shardCount, snapshot := f.requireSuccess(t, request{Op: "get_shard_count"}).Count, f.requireSuccess(t, request{Op: "open_snapshot"})
	defer f.requireSuccess(t, request{Op: "close_snapshot", Snapshot: snapshot.ID})
	for _, op := range []string{"view", "read_snapshot"} {
		scannedCount := 0
		for shard := range shardCount {
			scan := newScan("sharded/", 0, shard%2 == 1)
			scan.Shard = &shard
			for _, read := range f.requireSuccess(t, request{Op: op, Snapshot: snapshot.ID, Steps: []step{scan}}).Reads[0] {
				require.EqualValues(t, shard, kv.ShardOfKey(read.Key, shardCount))
				scannedCount++
			}
		}
		require.Equal(t, rowCount, scannedCount)
	}
	scan := newScan("sharded/", 0, false)
	scan.Shard = &shardCount
	require.Equal(t, "invalid_argument", f.sendRequest(request{Op: "view", Steps: []step{scan}}).Error)
}
