package e2e

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

// BenchmarkExpiry lets events expire that lie scattered among at least five times as many others, as in a pass in the steady state.
// The CPU time is that of both sites until 30 s after the last delete, less their idle use before or after, whichever is lower.
// Few shards keep that small. Run it with -benchtime 1x.
func BenchmarkExpiry(b *testing.B) {
	const dueCount, keptPerDueCount, settleTime = 1_000_000, 5, 30 * time.Second
	cluster := localclustertest.Start(b, localcluster.Options{StandbyNodeCount: 1, ShardCount: 8, Budgets: config.Budgets{Memory: 2 << 30}})
	db := localclustertest.OpenClient(b, cluster)
	runPolicyCommand := func(arguments ...string) {
		localclustertest.MustRunCommand(b, append([]string{"policy", "--dir", cluster.Directory()}, arguments...)...)
	}
	getCPUTime := func() (sum time.Duration) {
		for _, node := range cluster.NodeIDs() {
			sum += cluster.GetNodeUsage(node).CPUTime
		}
		return sum
	}
	measureIdleShare := func() float64 {
		start := getCPUTime()
		time.Sleep(settleTime / 3)
		return float64(getCPUTime()-start) / float64(settleTime/3)
	}
	countExpiredRows := func() (sum float64) {
		for _, node := range cluster.NodeIDs() {
			count, err := cluster.FetchMetric(node, "expired_rows_total")
			require.NoError(b, err)
			sum += count
		}
		return sum
	}
	// Any policy with a period starts the clock samples.
	runPolicyCommand("set", "--prefix", "other/", "--immutable-for", "1d")
	loadEvents(b, db, dueCount, 0, "2120")
	time.Sleep(5 * time.Second)
	boundary := time.Now()
	time.Sleep(settleTime)
	loadEvents(b, db, dueCount, 1, "2020")
	for sequence := range keptPerDueCount {
		loadEvents(b, db, dueCount, sequence+2, "2120")
	}
	time.Sleep(2 * settleTime)

	for _, start := range []string{"write", "field"} {
		b.Run(start, func(b *testing.B) {
			expectedCount, idleShare := countExpiredRows()+dueCount, measureIdleShare()
			startCPUTime, startTime := getCPUTime(), time.Now()
			if start == "field" {
				runPolicyCommand("set", "--prefix", "event/", "--ttl", "2m", "--ttl-field", "at")
			} else {
				runPolicyCommand("set", "--prefix", "event/", "--ttl", fmt.Sprint(time.Since(boundary).Milliseconds(), "ms"))
			}
			for countExpiredRows() == expectedCount-dueCount {
				time.Sleep(50 * time.Millisecond)
			}
			firstDeleteTime := time.Now()
			for countExpiredRows() < expectedCount {
				time.Sleep(200 * time.Millisecond)
			}
			b.ReportMetric(dueCount/time.Since(firstDeleteTime).Seconds(), "rows/s")
			runPolicyCommand("remove", "--prefix", "event/")
			time.Sleep(settleTime)
			require.Equal(b, expectedCount, countExpiredRows())
			cpuTime, elapsed := getCPUTime()-startCPUTime, time.Since(startTime)
			idleShare = min(idleShare, measureIdleShare())
			b.ReportMetric((float64(cpuTime)-idleShare*float64(elapsed))/1e3/dueCount, "cpu-µs/row")
			b.ReportMetric(idleShare, "idle-cores")
		})
	}
}

// loadEvents writes one event of about 128 bytes for each of shipmentCount shipments.
func loadEvents(b *testing.B, db *client.Client, shipmentCount, sequence int, year string) {
	const batchRowCount = 5000
	var group errgroup.Group
	group.SetLimit(2)
	for first := 0; first < shipmentCount; first += batchRowCount {
		group.Go(func() error {
			var batch client.OneShot
			for shipment := first; shipment < first+batchRowCount; shipment++ {
				batch.Put(fmt.Appendf(nil, "event/{JH%010d}/%04d", shipment, sequence),
					fmt.Appendf(nil, `{"status":"in_transit","port":"CNSHA","note":"%016x%016x","sequence":%d,"at":"%s-01-10T00:00:00Z"}`, rand.Uint64(), rand.Uint64(), sequence, year))
			}
			_, err := db.Commit(b.Context(), &batch)
			return err
		})
	}
	require.NoError(b, group.Wait())
}
