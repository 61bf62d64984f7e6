package scheduling

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// setBatchPolicy repeats its pass over the threads, because one that it has not reached may start another.
func setBatchPolicy() error {
	visited := map[int]bool{}
	for previousCount := -1; len(visited) > previousCount; {
		previousCount = len(visited)
		threadIDs, err := listThreadIDs()
		if err != nil {
			return err
		}
		for _, threadID := range threadIDs {
			visited[threadID] = true
			if err := setThreadPolicy(threadID); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set SCHED_BATCH for thread %d: %w", threadID, err)
			}
		}
	}
	return nil
}

func setThreadPolicy(threadID int) error {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return err
	}
	attributes.Policy = unix.SCHED_BATCH
	return unix.SchedSetAttr(threadID, attributes, 0)
}

func listThreadIDs() ([]int, error) {
	tasks, err := os.ReadDir("/proc/self/task")
	threadIDs := make([]int, len(tasks))
	for index := 0; index < len(tasks) && err == nil; index++ {
		threadIDs[index], err = strconv.Atoi(tasks[index].Name())
	}
	return threadIDs, err
}
