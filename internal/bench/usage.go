package bench

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// Role is the part that a process plays in a benchmark.
type Role int

// The roles.
const (
	ClientRole Role = iota
	PrimaryRole
	StandbyRole
	LinkRole
	roleCount
)

// Process is a process of the cluster on this machine.
type Process struct {
	Role Role
	PID  int
}

// Usage is what the processes consumed during the measured window.
type Usage struct {
	// CPU is the user and system time by Role.
	CPU [roleCount]time.Duration
	// DiskBytes is the number of bytes that the processes caused to be written to storage.
	DiskBytes uint64
	// IncludesCluster is false if only generators were measured.
	IncludesCluster bool
}

// usageInterval bounds the usage that is missed when a process is killed.
const usageInterval = 250 * time.Millisecond

type processCounters struct {
	cpu       time.Duration
	diskBytes uint64
}

// measureUsage returns the usage of this process and of listProcesses, which may be nil, from now until ctx ends.
func measureUsage(ctx context.Context, listProcesses func() []Process) Usage {
	var usage Usage
	// A process that starts later has no entry, so all of its usage counts.
	previous := make(map[int]processCounters)
	addSample := func() {
		processes := []Process{{Role: ClientRole, PID: os.Getpid()}}
		if listProcesses != nil {
			processes = append(processes, listProcesses()...)
		}
		for _, process := range processes {
			current, err := readProcessCounters(process.PID)
			if err != nil {
				continue // The process has exited, or the system has no /proc.
			}
			usage.CPU[process.Role] += current.cpu - previous[process.PID].cpu
			usage.DiskBytes += current.diskBytes - previous[process.PID].diskBytes
			usage.IncludesCluster = usage.IncludesCluster || process.Role != ClientRole
			previous[process.PID] = current
		}
	}
	addSample()
	usage = Usage{}
	repeatEvery(ctx, usageInterval, addSample)
	addSample()
	return usage
}

func readProcessCounters(pid int) (processCounters, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return processCounters{}, err
	}
	status, err := process.Stat()
	if err != nil {
		return processCounters{}, err
	}
	io, err := process.IO()
	return processCounters{cpu: time.Duration(status.CPUTime() * float64(time.Second)), diskBytes: io.WriteBytes}, err
}
