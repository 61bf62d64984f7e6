//go:build !linux

package scheduling

import (
	"errors"
	"time"
)

func probeBatchWait() time.Duration { return 0 }

func readCPUCounters() (cpuCounters, uint64, error) { return cpuCounters{}, 0, errors.ErrUnsupported }

// SetCores needs Linux.
func SetCores(int, []int) error { return errors.ErrUnsupported }

// ListCores needs Linux.
func ListCores() ([]int, error) { return nil, errors.ErrUnsupported }
