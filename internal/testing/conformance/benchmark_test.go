//go:build slow

package conformance

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// BenchmarkUpdate compares the clients' rates of transactions that also add to a counter on another shard.
// Each includes one line of JSON to and from the driver. Use -benchtime 1x.
func BenchmarkUpdate(b *testing.B) {
	// The JVM compiles the client during warmUp.
	const warmUp, duration = 6 * time.Second, 4 * time.Second
	cluster, commands := localclustertest.Start(b, localcluster.Options{}), listDriverCommands()
	for _, name := range slices.Sorted(maps.Keys(commands)) {
		b.Run(name, func(b *testing.B) {
			d := startDriver(b, commands[name])
			d.requireSuccess(b, request{Op: "open", Endpoints: []string{cluster.Config().Nodes[0].ClientAddress}})
			rewriteRow := func() []step {
				key := fmt.Sprint("row/", rand.N(1_000_000))
				return []step{newGet(key), newPut(key, name)}
			}
			d.measureRate(b, warmUp, rewriteRow)
			b.ReportMetric(d.measureRate(b, duration, rewriteRow), "updates/s")
			// The second row keeps a worker whose counter is on the hot row's shard from committing on one shard.
			overwriteHotRow := func() []step { return []step{newPut("hot", name), newPut(fmt.Sprint("row/", rand.N(1_000_000)), name)} }
			b.ReportMetric(d.measureRate(b, duration, overwriteHotRow), "hot-row-puts/s")
		})
	}
}

// measureRate runs updates from 64 workers, checks their counters, and returns the commits per second.
func (d *driver) measureRate(b *testing.B, duration time.Duration, buildSteps func() []step) float64 {
	b.Helper()
	const workerCount = 64
	var workers sync.WaitGroup
	var commitCount atomic.Int64
	start := time.Now()
	for index := range workerCount {
		workers.Go(func() {
			counter, count := fmt.Sprint("count/", start.UnixNano(), "/", index), 0
			for ; time.Since(start) < duration; count++ {
				if reply := d.sendRequest(request{Op: "update", Steps: append(buildSteps(), newAdd(counter, 1))}); reply.Error != "" {
					b.Errorf("update: %s: %s", reply.Error, reply.Message)
					return
				}
			}
			commitCount.Add(int64(count))
			reply := d.sendRequest(request{Op: "view", Steps: []step{newGet(counter)}})
			if len(reply.Reads) != 1 || len(reply.Reads[0]) != 1 || string(reply.Reads[0][0].Value) != fmt.Sprint(count) {
				b.Errorf("%s is %+v, expected %d", counter, reply, count)
			}
		})
	}
	workers.Wait()
	require.False(b, b.Failed())
	return float64(commitCount.Load()) / time.Since(start).Seconds()
}
