package server

import (
	"context"
	"net"
	"runtime"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/machine"
)

const (
	minDefaultMemory      = 256 * config.MiB
	maxDefaultWorkerCount = 16
	// diffBudgetPercent is the disk space for changed-key lists, relative to the data.
	diffBudgetPercent = 5
	// maxOpenTableCount covers about 4 TB of tables that serve reads.
	maxOpenTableCount = 1 << 16
)

// budgets divides a node's resources among its parts.
type budgets struct {
	config.Budgets
	// blockCacheBytes is for the storage engine, workerBytes for all workers
	// together, and responseBytes for responses that clients have not read yet.
	// The rest of Memory is for requests, connections and garbage.
	blockCacheBytes, workerBytes, responseBytes int64
}

// resolveBudgets derives the values that the configuration leaves zero from the
// machine, shared among the nodes that have the same host.
func resolveBudgets(deployment *config.Config, self config.Node) budgets {
	resolved := deployment.BudgetsOf(self)
	if resolved.Memory == 0 {
		// Half of the machine is left to the page cache.
		share := config.ByteSize(machine.GetMemoryBytes()) / 2 / config.ByteSize(countNodesOnHost(deployment.Nodes, self))
		resolved.Memory = max(share, minDefaultMemory)
	}
	if resolved.WorkerCount == 0 {
		// Half of the cores are left to the gateway, connections, the log and compactions.
		coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU()/countNodesOnHost(deployment.NodesOf(self.Site), self))
		resolved.WorkerCount = min(max(coreCount/2, 1), maxDefaultWorkerCount)
	}
	memory := int64(resolved.Memory)
	return budgets{Budgets: resolved, blockCacheBytes: memory / 10, workerBytes: memory / 2, responseBytes: max(memory/16, maxUnsentBytes)}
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
