package localcluster

import (
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// rusageBlockBytes is the unit of Rusage.Oublock.
const rusageBlockBytes = 512

// Usage is the resources that processes have consumed, as the kernel counts them.
// Running processes are measured through /proc, so only on Linux.
type Usage struct {
	// CPUTime is user plus system time.
	CPUTime          time.Duration
	DiskBytesWritten int64
}

func (u Usage) add(other Usage) Usage {
	return Usage{CPUTime: u.CPUTime + other.CPUTime, DiskBytesWritten: u.DiskBytesWritten + other.DiskBytesWritten}
}

// GetNodeUsage returns a node's usage, accumulated across its restarts.
func (c *Cluster) GetNodeUsage(id kv.NodeID) Usage { return c.getNodeProcess(id).getUsage() }

// GetLinkUsage returns the usage of the link emulator.
func (c *Cluster) GetLinkUsage() Usage { return c.link.getUsage() }

// GetResidentBytes returns a node's resident memory, or zero if it is not running.
func (c *Cluster) GetResidentBytes(id kv.NodeID) int64 {
	stat, _ := readProcessStat(c.getNodeProcess(id).getPID())
	return int64(stat.ResidentMemory())
}

func (p *process) getUsage() Usage {
	if pid := p.getPID(); pid != 0 {
		p.recordUsage(pid, readUsage(pid))
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var total Usage
	for _, usage := range p.usageByPID {
		total = total.add(usage)
	}
	return total
}

// recordUsage keeps the highest values, because a sample can race with the exit.
func (p *process) recordUsage(pid int, usage Usage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.usageByPID[pid]
	p.usageByPID[pid] = Usage{max(previous.CPUTime, usage.CPUTime), max(previous.DiskBytesWritten, usage.DiskBytesWritten)}
}

// readUsage returns zeros for what cannot be read.
func readUsage(pid int) Usage {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}
	}
	stat, _ := proc.Stat()
	counters, _ := proc.IO()
	return Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)), DiskBytesWritten: int64(counters.WriteBytes)}
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return proc.Stat()
}

func convertFinalUsage(state *os.ProcessState) Usage {
	usage := Usage{CPUTime: state.UserTime() + state.SystemTime()}
	if resources, ok := state.SysUsage().(*syscall.Rusage); ok {
		usage.DiskBytesWritten = resources.Oublock * rusageBlockBytes
	}
	return usage
}

// hasActiveThread reports whether a thread of the process has not stopped yet,
// for example because it is in a disk write.
func hasActiveThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && !strings.Contains("TtZX", stat.State) {
			return true
		}
	}
	return false
}
