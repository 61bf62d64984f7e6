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
	// StorageBytes has the sums of the nodes' storageMetricNames.
	StorageBytes [storageMetricCount]int64
}

// Indexes of Usage.StorageBytes.
const (
	logWrittenMetric = iota
	baseWrittenMetric
	compactedMetric
	compactionDebtMetric
	upperRunMetric
	storageMetricCount
)

var storageMetricNames = [storageMetricCount]string{
	"log_written_bytes_total", "base_written_bytes_total", "base_compacted_bytes_total", "base_compaction_debt_bytes", "base_upper_run_bytes",
}

// NewLocalUsageReader returns an Options.ReadClusterUsage for cluster, in which primarySite is the primary.
func NewLocalUsageReader(cluster *localcluster.Cluster, primarySite string) func() Usage {
	var mutex sync.Mutex
	lastMetrics := map[kv.NodeID][storageMetricCount]int64{}
	return func() Usage {
		mutex.Lock()
		defer mutex.Unlock()
		var usage Usage
		for _, node := range cluster.Config().Nodes {
			nodeUsage := cluster.GetNodeUsage(node.ID)
			usage.DiskBytes += nodeUsage.DiskBytesWritten
			metrics := lastMetrics[node.ID]
			for index, name := range storageMetricNames {
				// A node that is down has no metrics.
				if value, err := cluster.FetchMetric(node.ID, name); err == nil {
					metrics[index] = int64(value)
				}
				usage.StorageBytes[index] += metrics[index]
			}
			lastMetrics[node.ID] = metrics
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
	for index, byteCount := range first.StorageBytes {
		last.StorageBytes[index] -= byteCount
	}
	return Usage{
		ClientCPU:    last.ClientCPU - first.ClientCPU,
		PrimaryCPU:   last.PrimaryCPU - first.PrimaryCPU,
		StandbyCPU:   last.StandbyCPU - first.StandbyCPU,
		LinkCPU:      last.LinkCPU - first.LinkCPU,
		DiskBytes:    last.DiskBytes - first.DiskBytes,
		StorageBytes: last.StorageBytes,
	}
}
