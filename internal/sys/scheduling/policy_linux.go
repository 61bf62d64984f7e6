package scheduling

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

func setBatchPolicy() error { return applyToThreads(os.Getpid(), "SCHED_BATCH", setThreadPolicy) }

// applyToThreads repeats its pass over the threads of a process, because one that it has not reached may start another. name is for an error.
func applyToThreads(processID int, name string, apply func(threadID int) error) error {
	visited := map[int]bool{}
	for previousCount := -1; len(visited) > previousCount; {
		previousCount = len(visited)
		threadIDs, err := listThreadIDs(processID)
		if err != nil {
			return err
		}
		for _, threadID := range threadIDs {
			visited[threadID] = true
			if err := apply(threadID); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("set %s for thread %d: %w", name, threadID, err)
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

func listThreadIDs(processID int) ([]int, error) {
	tasks, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	threadIDs := make([]int, len(tasks))
	for index := 0; index < len(tasks) && err == nil; index++ {
		threadIDs[index], err = strconv.Atoi(tasks[index].Name())
	}
	return threadIDs, err
}
