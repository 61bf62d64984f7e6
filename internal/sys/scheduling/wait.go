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
type WaitMeter struct{ previous cpuCounters }

// Sample describes the time since its previous call. The first result, and every one on a system without these counters, is zero.
func (m *WaitMeter) Sample() CPUSample {
	current, poolID, err := readCPUCounters()
	previous := m.previous
	if m.previous = current; err != nil || previous.timesliceCount == 0 {
		return CPUSample{}
	}
	return CPUSample{Wait: current.computeWaitSince(previous), PoolID: poolID}
}

func (c cpuCounters) computeWaitSince(previous cpuCounters) time.Duration {
	runTime, wait, count := c.runTime-previous.runTime, c.runQueueTime-previous.runQueueTime, c.timesliceCount-previous.timesliceCount
	if count <= 0 || runTime <= 0 || wait < 0 {
		// A thread has exited, and its counters with it.
		return 0
	}
	// The process bears the stolen time in proportion to its use of the cores. That share of its wait in the run queues is for its own threads.
	ownShare := float64(runTime) / float64(max(c.coreBusyTime-previous.coreBusyTime, runTime))
	wait = time.Duration((1-ownShare)*float64(wait) + ownShare*float64(max(c.coreStolenTime-previous.coreStolenTime, 0)))
	return max(wait/time.Duration(count), 1)
}
