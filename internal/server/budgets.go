package server

import (
	"cmp"
	"context"
	"net"
	"runtime"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/sys/machine"
)

const (
	minDefaultMemory      = 256 * config.MiB
	maxDefaultWorkerCount = 16
	// A request is copied several times on its way through the site. minRequestBytes admits two of the largest.
	minRequestBytes = 32 << 20
	maxRequestBytes = 256 << 20
	// diffBudgetPercent is the disk space for changed-key lists, relative to the data.
	diffBudgetPercent = 5
	// maxOpenTableCount covers about 4 TB of tables.
	maxOpenTableCount = 1 << 16
)

// budgets divides a node's resources among its parts.
type budgets struct {
	config.Budgets
	// blockCacheBytes is for the storage engine, workerBytes for all workers
	// together, requestBytes for requests in flight, and responseBytes for responses
	// that clients have not read yet. The rest of Memory is for connections, queues
	// and garbage. If they need more, package heap takes it from rowCacheBytes, a part of workerBytes.
	blockCacheBytes, rowCacheBytes, workerBytes, requestBytes, responseBytes int64
	// feedBytes is for the commits that change feeds have fetched.
	feedBytes int64
}

// resolveBudgets derives the values that the configuration leaves zero from the
// machine, shared among the nodes that have the same host.
func resolveBudgets(deployment *config.Config, self config.Node) budgets {
	resolved := deployment.BudgetsOf(self)
	if resolved.Memory == 0 {
		// Half of the machine is left to the page cache.
		shareMiB := float64(config.ByteSize(machine.GetMemoryBytes())/2/config.MiB) * computeReplicaShareOnHost(deployment, self)
		resolved.Memory = max(config.ByteSize(shareMiB)*config.MiB, minDefaultMemory)
	}
	if resolved.WorkerCount == 0 {
		// With fewer workers, the one that has the hottest shard sets the p99. See journal/flush-policy.md.
		coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU()/countNodesOnHost(deployment.NodesOf(self.Site), self))
		resolved.WorkerCount = min(max(coreCount*3/4, 1), maxDefaultWorkerCount)
	}
	memory := int64(resolved.Memory)
	cacheBytes := min(cmp.Or(int64(resolved.Cache), memory), memory/10*3)
	return budgets{
		Budgets: resolved, blockCacheBytes: cacheBytes / 3, rowCacheBytes: cacheBytes / 3 * 2, workerBytes: memory/5*3 - cacheBytes/3,
		requestBytes: min(max(memory/32, minRequestBytes), maxRequestBytes), responseBytes: max(memory/16, maxUnsentBytes),
		feedBytes: memory / 16,
	}
}

func countNodesOnHost(nodes []config.Node, self config.Node) int {
	ownHost, _, _ := net.SplitHostPort(self.PeerAddress) // Validated by config.Load.
	count := 0
	for _, other := range nodes {
		if host, _, _ := net.SplitHostPort(other.PeerAddress); host == ownHost {
			count++
		}
	}
	return count
}

// computeReplicaShareOnHost returns the share of its host's replicas that self holds. A node's deltas grow with its replicas.
func computeReplicaShareOnHost(deployment *config.Config, self config.Node) float64 {
	var ownWeight, hostWeight float64
	for _, site := range deployment.Sites {
		nodes := deployment.NodesOf(site.Name)
		nodeWeight := float64(site.ReplicaCount) / float64(max(len(nodes), 1))
		if hostWeight += nodeWeight * float64(countNodesOnHost(nodes, self)); site.Name == self.Site {
			ownWeight = nodeWeight
		}
	}
	return ownWeight / hostWeight
}

// runPeriodically calls task at once and then every interval, until ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		task()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// getCheckpointPressure returns how close delayed checkpoints are to causing refusals. At 1 they must not wait.
func (s *server) getCheckpointPressure() float64 {
	if s.areCheckpointsUrgent() {
		return 1
	}
	return float64(s.shardStats.DeltaBytes.Load()) / float64(max(s.shardStats.DeltaLimitBytes.Load(), 1))
}
