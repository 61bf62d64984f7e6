package flush_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/flush"
)

const microsecond, millisecond = time.Microsecond, time.Millisecond

func TestIntervalsFollowRoundTripLoadAndSiteSize(t *testing.T) {
	for _, test := range []struct {
		name                   string
		roundTrip              time.Duration
		requestRate, nodeCount int
		expected               flush.Intervals
	}{
		{"light load on a fast network", 300 * microsecond, 3000, 36, flush.Intervals{}},
		{"light load on a slow network", 3 * millisecond, 3000, 6, flush.Intervals{Write: 750 * microsecond}},
		{"medium load", 300 * microsecond, 14_000, 6, flush.Intervals{Write: 500 * microsecond, Batch: 250 * microsecond}},
		{"peak load", 300 * microsecond, 90_000, 3, flush.Intervals{Write: 2 * millisecond, Batch: millisecond}},
		{"heavy load on a slow network", 10 * millisecond, 24_000, 6, flush.Intervals{Write: 2500 * microsecond, Batch: 500 * microsecond, FetchesShareWrites: true}},
		{"heavy load in a large site", 10 * millisecond, 60_000, 30, flush.Intervals{Write: 3 * millisecond, Batch: 1500 * microsecond, FetchesShareWrites: true}},
		{"beyond the limit", time.Second, 60_000, 100, flush.Intervals{Write: flush.MaxInterval, Batch: flush.MaxInterval / 2, FetchesShareWrites: true}},
	} {
		var policy flush.Policy
		var intervals flush.Intervals
		for tick := range 300 {
			// Stalls must not move the estimate.
			if tick%10 == 0 {
				policy.RecordRoundTrip(time.Minute)
			}
			policy.RecordRoundTrip(test.roundTrip)
			intervals = policy.Update(time.Duration(tick)*10*millisecond, uint64(tick*test.requestRate/100), test.nodeCount)
		}
		if intervals != test.expected {
			t.Errorf("%s: the intervals are %+v, expected %+v", test.name, intervals, test.expected)
		}
	}
}

func TestSpacerDelaysOnlyAFlushThatFollowsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var spacer, other flush.Spacer
		// The test starts at a multiple of the interval.
		other.Wait(millisecond, nil)
		other.Wait(millisecond, nil)
		for _, step := range []struct{ pause, expectedDelay time.Duration }{{0, 0}, {0, millisecond}, {300 * microsecond, 700 * microsecond}, {time.Second + 400*microsecond, 0}, {0, 600 * microsecond}} {
			time.Sleep(step.pause)
			start := time.Now()
			if spacer.Wait(millisecond, nil); time.Since(start) != step.expectedDelay {
				t.Errorf("a flush %v after another waited %v, expected %v", step.pause, time.Since(start), step.expectedDelay)
			}
		}
		start, urgent := time.Now(), make(chan struct{})
		time.AfterFunc(100*microsecond, func() { close(urgent) })
		if spacer.Wait(millisecond, urgent); time.Since(start) != 100*microsecond {
			t.Errorf("a flush that became urgent after 100µs waited %v", time.Since(start))
		}
	})
}

func TestOnlyLoadDelaysLogSyncs(t *testing.T) {
	for name, test := range map[string]struct {
		intervals         flush.Intervals
		logSync, proposal time.Duration
	}{
		"light load on a slow network": {flush.Intervals{Write: time.Millisecond}, 0, 1500 * time.Microsecond},
		"a busy node":                  {flush.Intervals{Write: time.Millisecond, Batch: time.Millisecond / 2}, time.Millisecond, 3 * time.Millisecond},
		"a busy node of a large site":  {flush.Intervals{Write: 4 * time.Millisecond, Batch: 2 * time.Millisecond}, time.Millisecond, 6 * time.Millisecond},
	} {
		if logSync, proposal := test.intervals.GetLogSync(), test.intervals.GetProposal(); logSync != test.logSync || proposal != test.proposal {
			t.Errorf("%s: syncs are %v apart and proposals %v, expected %v and %v", name, logSync, proposal, test.logSync, test.proposal)
		}
	}
}
