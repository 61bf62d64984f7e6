// Package machine measures the resources from which default budgets are derived.
package machine

import (
	"fmt"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// These values are used on a system that does not report its own.
const (
	assumedMemoryBytes   = 4 << 30
	assumedOpenFileLimit = 1024
)

// GetMemoryBytes returns the physical memory, or this process's cgroup limit if that is lower.
func GetMemoryBytes() int64 {
	total, err := memlimit.FromSystem()
	if err != nil {
		total = assumedMemoryBytes
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(total)
}

// GetResidentBytes returns this process's resident memory, or zero on a system without /proc.
func GetResidentBytes() int64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	statm, err := process.Statm()
	if err != nil {
		return 0
	}
	return int64(statm.ResidentBytes())
}

// GetOpenFileLimit returns how many files this process may open.
func GetOpenFileLimit() int {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return assumedOpenFileLimit
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// DiskSpace is the size of a file system.
type DiskSpace struct {
	TotalBytes int64
	// FreeBytes excludes the blocks that are reserved for root.
	FreeBytes int64
}

// GetDiskSpace measures the file system that holds path.
func GetDiskSpace(path string) (DiskSpace, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(path, &stat); err != nil {
		return DiskSpace{}, fmt.Errorf("measure the disk of %s: %w", path, err)
	}
	blockBytes := uint64(stat.Bsize)
	return DiskSpace{TotalBytes: int64(stat.Blocks * blockBytes), FreeBytes: int64(stat.Bavail * blockBytes)}, nil
}
