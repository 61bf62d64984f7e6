package scheduling

import "time"

// CPUSample is the result of one WaitMeter.Sample.
type CPUSample struct {
	// Wait is the mean time for which a thread that became runnable has waited for other processes or for the hypervisor.
	// It rises as soon as those take the cores, and not with the process's own load. It is zero if it is unknown.
	Wait time.Duration
	// PoolID is equal for processes that compete for the same cores on equal terms.
	PoolID uint64
}

// cpuCounters are totals of the process's threads, and of the cores that they may use.
type cpuCounters struct {
	runTime, runQueueTime        time.Duration
	timesliceCount               int64
	coreBusyTime, coreStolenTime time.Duration
}

// WaitMeter measures how long the process waits for the CPU. The zero value is ready for use.
type WaitMeter struct {
	previous  cpuCounters
	isStarved bool
}

// SetStarved suspends DisableWakeupPreemption while other processes take the cores. No core is idle then,
// and a thread that does not preempt waits for a whole time slice at every wake-up. See journal/slow-machines.md.
func (m *WaitMeter) SetStarved(isStarved bool) error {
	if isStarved == m.isStarved || !isPreemptionDisabled.Load() {
		return nil
	}
	m.isStarved = isStarved
	return setBatchPolicy(!isStarved)
}

// Sample describes the time since its previous call. The first result, and every one on a system without these counters, is zero.
// While the process is starved, it takes tens of milliseconds to measure the wait without preemption, so that the remedy does not hide the cause.
func (m *WaitMeter) Sample() CPUSample {
	var probeWait time.Duration
	if m.isStarved {
		probeWait = probeBatchWait()
	}
	current, poolID, err := readCPUCounters()
	previous := m.previous
	if m.previous = current; err != nil || previous.timesliceCount == 0 {
		return CPUSample{}
	}
	return CPUSample{Wait: current.computeWaitSince(previous, probeWait), PoolID: poolID}
}

// computeWaitSince takes minRunQueueWait for each time slice if the threads' mean is lower.
func (c cpuCounters) computeWaitSince(previous cpuCounters, minRunQueueWait time.Duration) time.Duration {
	runTime, wait, count := c.runTime-previous.runTime, c.runQueueTime-previous.runQueueTime, c.timesliceCount-previous.timesliceCount
	if count <= 0 || runTime <= 0 || wait < 0 {
		// A thread has exited, and its counters with it.
		return 0
	}
	wait = max(wait, minRunQueueWait*time.Duration(count))
	// The process bears the stolen time in proportion to its use of the cores. That share of its wait in the run queues is for its own threads.
	ownShare := float64(runTime) / float64(max(c.coreBusyTime-previous.coreBusyTime, runTime))
	wait = time.Duration((1-ownShare)*float64(wait) + ownShare*float64(max(c.coreStolenTime-previous.coreStolenTime, 0)))
	return max(wait/time.Duration(count), 1)
}
