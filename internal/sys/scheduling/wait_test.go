package scheduling

import (
	"testing"
	"time"
)

func TestWaitIsThatForOtherProcessesAndTheHypervisor(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		counters cpuCounters
		expected time.Duration
	}{
		"run queue":          {cpuCounters{runTime: 50 * ms, runQueueTime: 20 * ms, timesliceCount: 10, coreBusyTime: 100 * ms}, ms},
		"its own threads":    {cpuCounters{runTime: 100 * ms, runQueueTime: 90 * ms, timesliceCount: 10, coreBusyTime: 100 * ms}, 1},
		"steal":              {cpuCounters{runTime: 50 * ms, timesliceCount: 10, coreBusyTime: 100 * ms, coreStolenTime: 60 * ms}, 3 * ms},
		"coarse core clocks": {cpuCounters{runTime: ms, timesliceCount: 10, coreStolenTime: 10 * ms}, ms},
		"an exited thread":   {cpuCounters{runTime: ms, runQueueTime: -ms, timesliceCount: 10}, 0},
	} {
		if wait := test.counters.computeWaitSince(cpuCounters{}, 0); wait != test.expected {
			t.Errorf("%s: the wait is %v, expected %v", name, wait, test.expected)
		}
	}
}

func BenchmarkWaitSample(b *testing.B) {
	var meter WaitMeter
	for b.Loop() {
		meter.Sample()
	}
}
