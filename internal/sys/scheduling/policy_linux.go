package scheduling

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// setBatchPolicy switches all threads between SCHED_NORMAL and SCHED_BATCH.
func setBatchPolicy(isBatch bool) error {
	return applyToThreads(os.Getpid(), "the scheduling policy", func(threadID int) error { return setThreadPolicy(threadID, isBatch) })
}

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

func setThreadPolicy(threadID int, isBatch bool) error {
	var from, to uint32 = unix.SCHED_BATCH, unix.SCHED_NORMAL
	if isBatch {
		from, to = to, from
	}
	attributes, err := unix.SchedGetAttr(threadID, 0)
	if err != nil || attributes.Policy != from {
		return err
	}
	attributes.Policy = to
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
