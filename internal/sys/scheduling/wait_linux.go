package scheduling

import (
	"bytes"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// clockTick is the unit of /proc/stat on every architecture that Go supports.
const clockTick = 10 * time.Millisecond

var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

func readCPUCounters() (counters cpuCounters, poolID uint64, err error) {
	var cores unix.CPUSet
	affinityErr := unix.SchedGetaffinity(0, &cores)
	priority, priorityErr := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())
	bootID, bootErr := readBootID()
	// A kernel without control groups has no such file.
	groups, _ := os.ReadFile("/proc/self/cgroup")
	if err := errors.Join(affinityErr, priorityErr, bootErr, counters.addThreads(), counters.addCores(&cores)); err != nil {
		return cpuCounters{}, 0, err
	}
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%s %s %x %d", bootID, groups, cores, priority)
	return counters, hash.Sum64(), nil
}

// addThreads and addCores parse only what they need. The procfs package allocates 240 KB per sample.
func (c *cpuCounters) addThreads() error {
	threadIDs, err := listThreadIDs(os.Getpid())
	for _, threadID := range threadIDs {
		c.addThread(threadID)
	}
	return err
}

// addThread adds nothing for a thread that has exited.
func (c *cpuCounters) addThread(threadID int) {
	var buffer [64]byte
	if fields := parseIntegers(readPrefix("/proc/self/task/"+strconv.Itoa(threadID)+"/schedstat", buffer[:])); len(fields) >= 3 {
		c.runTime, c.runQueueTime = c.runTime+time.Duration(fields[0]), c.runQueueTime+time.Duration(fields[1])
		c.timesliceCount += fields[2]
	}
}

// probeBatchWait returns the mean wait in the run queue of the calling thread, which sleeps a few times under SCHED_BATCH.
func probeBatchWait() time.Duration {
	const sleepCount, sleepTime = 6, 2 * time.Millisecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	if setThreadPolicy(threadID, true) != nil {
		return 0
	}
	defer func() { _ = setThreadPolicy(threadID, false) }() // A thread that stays as it is only waits longer.
	var before, after cpuCounters
	before.addThread(threadID)
	for range sleepCount {
		// An interrupted sleep is a wake-up too.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(sleepTime))), nil)
	}
	after.addThread(threadID)
	return (after.runQueueTime - before.runQueueTime) / time.Duration(max(after.timesliceCount-before.timesliceCount, 1))
}

func (c *cpuCounters) addCores(cores *unix.CPUSet) error {
	text, err := os.ReadFile("/proc/stat")
	for line := range bytes.Lines(text) {
		line, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU {
			break
		}
		// The columns are the core, user, nice, system, idle, iowait, irq, softirq and steal. The line of totals names no core.
		if fields := parseIntegers(line); len(fields) > 8 && line[0] != ' ' && cores.IsSet(int(fields[0])) {
			c.coreBusyTime += time.Duration(fields[1]+fields[2]+fields[3]+fields[6]+fields[7]) * clockTick
			c.coreStolenTime += time.Duration(fields[8]) * clockTick
		}
	}
	return err
}

// readPrefix returns the start of a file in buffer, or nothing after an error.
func readPrefix(path string, buffer []byte) []byte {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	count, _ := unix.Read(descriptor, buffer)
	return buffer[:max(count, 0)]
}

// parseIntegers returns zero for each field of line that is no integer.
func parseIntegers(line []byte) []int64 {
	values := make([]int64, 0, 12)
	for field := range bytes.FieldsSeq(line) {
		value, _ := strconv.ParseInt(string(field), 10, 64)
		values = append(values, value)
	}
	return values
}

// SetCores confines all threads of the process with processID, now and later, to cores.
func SetCores(processID int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return applyToThreads(processID, "the affinity", func(threadID int) error { return unix.SchedSetaffinity(threadID, &set) })
}

// ListCores returns the cores that the calling thread may use.
func ListCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}
