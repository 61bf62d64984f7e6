package bench

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// Usage is the CPU time and the disk writes of the processes of a benchmark.
type Usage struct {
	ClientCPU, PrimaryCPU, StandbyCPU, LinkCPU time.Duration
	// DiskBytes counts what the nodes of both sites wrote to storage.
	DiskBytes int64
	// LogBytes is the logs' part of that. CompactionDebtBytes is the compaction work that is due.
	LogBytes, CompactionDebtBytes int64
}

// NewLocalUsageReader returns an Options.ReadClusterUsage for cluster, in which primarySite is the primary.
func NewLocalUsageReader(cluster *localcluster.Cluster, primarySite string) func() Usage {
	var mutex sync.Mutex
	lastMetrics := map[kv.NodeID]Usage{}
	return func() Usage {
		mutex.Lock()
		defer mutex.Unlock()
		var usage Usage
		for _, node := range cluster.Config().Nodes {
			nodeUsage := cluster.GetNodeUsage(node.ID)
			usage.DiskBytes += nodeUsage.DiskBytesWritten
			// A node that is down has no metrics.
			logBytes, _ := cluster.FetchMetric(node.ID, "log_written_bytes_total")
			debtBytes, _ := cluster.FetchMetric(node.ID, "base_compaction_debt_bytes")
			if logBytes > 0 {
				lastMetrics[node.ID] = Usage{LogBytes: int64(logBytes), CompactionDebtBytes: int64(debtBytes)}
			}
			usage.LogBytes += lastMetrics[node.ID].LogBytes
			usage.CompactionDebtBytes += lastMetrics[node.ID].CompactionDebtBytes
			if node.Site == primarySite {
				usage.PrimaryCPU += nodeUsage.CPUTime
			} else {
				usage.StandbyCPU += nodeUsage.CPUTime
			}
		}
		usage.LinkCPU = cluster.GetLinkUsage().CPUTime
		return usage
	}
}

// measureUsage returns the usage from now until ctx ends. readClusterUsage may be nil.
func measureUsage(ctx context.Context, readClusterUsage func() Usage) Usage {
	readUsage := func() (usage Usage) {
		if readClusterUsage != nil {
			usage = readClusterUsage()
		}
		var own syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // It fails only on invalid arguments.
		usage.ClientCPU = time.Duration(own.Utime.Nano() + own.Stime.Nano())
		return usage
	}
	first := readUsage()
	<-ctx.Done()
	last := readUsage()
	return Usage{
		ClientCPU:  last.ClientCPU - first.ClientCPU,
		PrimaryCPU: last.PrimaryCPU - first.PrimaryCPU,
		StandbyCPU: last.StandbyCPU - first.StandbyCPU,
		LinkCPU:    last.LinkCPU - first.LinkCPU,
		DiskBytes:  last.DiskBytes - first.DiskBytes,
		LogBytes:   max(last.LogBytes-first.LogBytes, 0),

		CompactionDebtBytes: last.CompactionDebtBytes - first.CompactionDebtBytes,
	}
}
