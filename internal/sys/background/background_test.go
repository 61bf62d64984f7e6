package background

import (
	"math"
	"slices"
	"testing"
	"time"
)

// measureCores simulates jobCount jobs that always have work, and returns the cores that they use.
func measureCores(l *limiter, jobCount int) float64 {
	const stepCost, duration = 200 * time.Microsecond, time.Second
	start := time.Unix(1, 0)
	stepEnds := slices.Repeat([]time.Duration{stepCost}, jobCount)
	for now := stepCost; now < duration; now = slices.Min(stepEnds) {
		stepEnds[slices.Index(stepEnds, now)] = now + max(l.charge(start.Add(now), stepCost), 0) + stepCost
	}
	return l.getStats().BusyTime.Seconds() / duration.Seconds()
}

func TestJobsShareTheCoreLimit(t *testing.T) {
	for _, test := range []struct {
		coreLimit, expectedCores float64
		jobCount                 int
	}{{Unlimited, 12, 12}, {2, 2, 12}, {0.5, 0.5, 1}, {2, 1, 1}} {
		var l limiter
		l.setCoreLimit(test.coreLimit)
		if cores := measureCores(&l, test.jobCount); math.Abs(cores-test.expectedCores) > 0.02 {
			t.Errorf("%d jobs with a limit of %v used %.3f cores, expected %v", test.jobCount, test.coreLimit, cores, test.expectedCores)
		}
	}
}

func TestIdleTimeEarnsNoBurst(t *testing.T) {
	var l limiter
	l.setCoreLimit(1)
	l.charge(time.Unix(1, 0), time.Millisecond)
	var delay time.Duration
	for range 10 {
		delay = l.charge(time.Unix(100, 0), time.Millisecond)
	}
	if expected := 9*time.Millisecond - maxCredit; delay != expected {
		t.Errorf("the delay after 10 parallel steps of 1 ms is %v, expected %v", delay, expected)
	}
}
