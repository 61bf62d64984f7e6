package main

import (
	"errors"
	"fmt"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// counters holds the totals of the process.
type counters struct {
	userTime, kernelTime            time.Duration
	allocationCount, allocatedBytes uint64
	// readCount and writeCount count system calls on sockets and files.
	readCount, writeCount uint64
}

func readCounters() (counters, error) {
	process, err := procfs.Self()
	if err != nil {
		return counters{}, err
	}
	var memory runtime.MemStats
	var usage syscall.Rusage
	runtime.ReadMemStats(&memory)
	calls, err := process.IO()
	err = errors.Join(err, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return counters{
		userTime: time.Duration(usage.Utime.Nano()), kernelTime: time.Duration(usage.Stime.Nano()),
		allocationCount: memory.Mallocs, allocatedBytes: memory.TotalAlloc, readCount: calls.SyscR, writeCount: calls.SyscW,
	}, err
}

// formatIncrease describes the increase since start, divided by commitCount.
func (c counters) formatIncrease(start counters, commitCount uint64) string {
	divide := func(total uint64) float64 { return float64(total) / float64(commitCount) }
	return fmt.Sprintf("%.1f allocations of %.0f bytes, %.3f reads, %.3f writes, %.1f µs in user mode, %.1f µs in the kernel",
		divide(c.allocationCount-start.allocationCount), divide(c.allocatedBytes-start.allocatedBytes),
		divide(c.readCount-start.readCount), divide(c.writeCount-start.writeCount),
		divide(uint64((c.userTime - start.userTime).Microseconds())), divide(uint64((c.kernelTime - start.kernelTime).Microseconds())))
}
