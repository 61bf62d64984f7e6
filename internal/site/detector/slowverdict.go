package detector

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

const slowRatio = 4

// slowVerdict compares a latency of this node with its peers'. Times are on the detector's clock.
type slowVerdict struct {
	// unsuspectedAt is when the latency was last within the limits.
	unsuspectedAt       time.Duration
	slowUntil, holdTime time.Duration
}

// compareLatency sorts peerLatencies. A stall, the duration of a single operation, counts at once from timing.DiskStallThreshold on.
func (v *slowVerdict) compareLatency(latency, stall time.Duration, peerLatencies []time.Duration, now time.Duration) {
	if len(peerLatencies) == 0 {
		v.unsuspectedAt = now
		return
	}
	slices.Sort(peerLatencies)
	limit := max(timing.MinSlowLatency, slowRatio*peerLatencies[len(peerLatencies)/2])
	v.compareWithLimit(latency, limit, stall >= max(timing.DiskStallThreshold, limit), now)
}

// compareWithLimit gives the verdict after timing.SlowVerdictTimeout at limit, or at once if isStalled. It lasts until latency has stayed below half of limit.
func (v *slowVerdict) compareWithLimit(latency, limit time.Duration, isStalled bool, now time.Duration) {
	if latency < limit {
		v.unsuspectedAt = now
	}
	switch {
	case v.isSlow(now):
		if isStalled || latency >= limit/2 {
			v.slowUntil = now + v.holdTime
		}
	case isStalled || now-v.unsuspectedAt >= timing.SlowVerdictTimeout:
		if now-v.slowUntil >= timing.MaxSlowHoldTime {
			v.holdTime = 0
		}
		v.holdTime = min(max(2*v.holdTime, timing.MinSlowHoldTime), timing.MaxSlowHoldTime)
		v.slowUntil = now + v.holdTime
	}
}

func (v *slowVerdict) isSlow(now time.Duration) bool { return now < v.slowUntil }
