package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

const (
	// probeInterval gives 50 writes and 50 reads a second.
	probeInterval       = 20 * time.Millisecond
	probeKeyCount       = 1000
	defaultProbeTimeout = 2 * time.Second

	maxProbeFailurePercent = 1
	maxMemoryPercent       = 110
)

// configureMemoryBudget gives each node the budget that runProbed checks.
func configureMemoryBudget(options *localcluster.Options) {
	options.Budgets.Memory = max(options.Budgets.Memory, config.GiB)
}

func configureMemoryBudgetAndTLS(options *localcluster.Options) {
	configureMemoryBudget(options)
	options.UseTLS = true
}

// runProbed runs stress beside a light client with its own connections. The trial fails if 1% of that
// client's requests fail, or if a node that has a memory budget exceeds 110% of it.
func (t *trial) runProbed(stress func()) {
	database := t.openClient()
	defer database.Close()
	p := &probe{
		database: database, cluster: t.cluster, timeout: cmp.Or(t.options.ProbeTimeout, defaultProbeTimeout),
		peakResidentBytes: map[kv.NodeID]int64{},
	}
	stop := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() { p.run(t.ctx, stop) })
	stopProbe := sync.OnceFunc(func() {
		close(stop)
		running.Wait()
	})
	defer stopProbe()
	stress()
	stopProbe()
	t.checkProbe(p)
}

func (t *trial) checkProbe(p *probe) {
	var memoryPercent float64
	var fullestNode kv.NodeID
	for node, residentBytes := range p.peakResidentBytes {
		if budget := float64(t.cluster.Config().BudgetsOf(t.findNode(node)).Memory); budget > 0 && 100*float64(residentBytes)/budget > memoryPercent {
			memoryPercent, fullestNode = 100*float64(residentBytes)/budget, node
		}
	}
	slices.Sort(p.latencies)
	failurePercent, p99 := 100*float64(p.failureCount)/float64(len(p.latencies)), p.latencies[len(p.latencies)*99/100]
	t.logf("probe: %d of %d requests failed, p99 %v; node %d peaked at %.0f%% of its memory budget",
		p.failureCount, len(p.latencies), p99.Round(time.Millisecond), fullestNode, memoryPercent)
	t.report.Details["probe_latency_p99_ms"] = max(t.report.Details["probe_latency_p99_ms"], toMilliseconds(p99))
	t.report.addTarget("probe_failure_percent", failurePercent, maxProbeFailurePercent)
	t.report.addTarget("memory_budget_percent", memoryPercent, maxMemoryPercent)
	if memoryPercent > maxMemoryPercent {
		t.fail("node %d used %.0f%% of its memory budget, expected at most %d%%", fullestNode, memoryPercent, maxMemoryPercent)
	}
	if failurePercent >= maxProbeFailurePercent {
		t.fail("%.1f%% of the probe's requests failed, expected under %d%%: %w", failurePercent, maxProbeFailurePercent, p.lastFailure)
	}
}

// probe sends small requests in an open loop, and samples the nodes' memory.
type probe struct {
	database *client.Client
	cluster  *localcluster.Cluster
	timeout  time.Duration

	peakResidentBytes map[kv.NodeID]int64

	mutex        sync.Mutex
	latencies    []time.Duration
	failureCount int
	lastFailure  error
}

// run sends at least one write and one read. It returns when stop is closed and all requests have ended.
func (p *probe) run(ctx context.Context, stop <-chan struct{}) {
	var requests sync.WaitGroup
	defer requests.Wait()
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for index := 0; ; index++ {
		key := fmt.Appendf(nil, "probe/%d", index%probeKeyCount)
		requests.Go(func() {
			p.measureRequest(ctx, func(ctx context.Context) error { return p.database.Put(ctx, key, key) })
		})
		requests.Go(func() {
			p.measureRequest(ctx, func(ctx context.Context) error {
				_, err := p.database.Get(ctx, key)
				return err
			})
		})
		for _, node := range p.cluster.NodeIDs() {
			p.peakResidentBytes[node] = max(p.peakResidentBytes[node], p.cluster.GetResidentBytes(node))
		}
		select {
		case <-ticker.C:
		case <-stop:
			return
		}
	}
}

func (p *probe) measureRequest(ctx context.Context, send func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	startTime := time.Now()
	err := send(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latencies = append(p.latencies, time.Since(startTime)); err != nil {
		p.failureCount, p.lastFailure = p.failureCount+1, err
	}
}
