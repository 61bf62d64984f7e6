package server

import (
	"context"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/machine"
)

const (
	minDefaultMemory      = 256 * config.MiB
	maxDefaultWorkerCount = 16
	// diffBudgetPercent is the disk space for changed-key lists, relative to the data.
	diffBudgetPercent = 5
	// Most of a large heap has no pointers and is cheap to mark, while memory that
	// the process touches for the first time is expensive. So the heap grows by
	// half between collections, or by minGarbageBytes if that is more.
	minGarbagePercent = 50
	minGarbageBytes   = 512 * config.MiB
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

// tuneGarbageCollector trades memory within the budget for fewer collections,
// until ctx ends. The GOGC and GOMEMLIMIT environment variables turn it off.
func tuneGarbageCollector(ctx context.Context, limits budgets) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	currentLimit := int64(0)
	runPeriodically(ctx, time.Second/4, func() {
		metrics.Read(liveHeap)
		liveBytes := max(int64(liveHeap[0].Value.Uint64()), int64(16*config.MiB))
		debug.SetGCPercent(int(max(minGarbagePercent, 100*int64(min(minGarbageBytes, limits.Memory/8))/liveBytes)))
		// A limit close to the live heap would make the collector run continuously,
		// and turn an exceeded budget into an outage.
		limit := max(int64(limits.Memory)-limits.blockCacheBytes, liveBytes*3/2+int64(64*config.MiB))
		if limit != currentLimit {
			debug.SetMemoryLimit(limit)
			currentLimit = limit
		}
	})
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
