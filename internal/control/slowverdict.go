package control

import (
	"slices"
	"time"
)

const (
	// A disk or network is slow if its latency is at least minSlowLatency, and slowRatio
	// times that of its peers. It recovers below half of either limit.
	minSlowLatency = 20 * time.Millisecond
	slowRatio      = 4
	// slowTimeout is how long it must be slow. That exceeds the time by which
	// the reports of nodes on one shared disk can differ.
	slowTimeout = time.Second
	// It counts as slow for a hold time after it has recovered. That time doubles
	// whenever it is slow again within maxSlowHoldTime.
	minSlowHoldTime = 3 * time.Second
	maxSlowHoldTime = 30 * time.Second
)

// slowVerdict compares a latency of this node with its peers'. Times are on the detector's clock.
type slowVerdict struct {
	// unsuspectedAt is when the latency was last within the limits.
	unsuspectedAt       time.Duration
	slowUntil, holdTime time.Duration
}

// compareLatency sorts peerLatencies. A stall, the duration of a single operation, counts at once from stallThreshold on.
func (v *slowVerdict) compareLatency(latency, stall time.Duration, peerLatencies []time.Duration, now time.Duration) {
	if len(peerLatencies) == 0 {
		v.unsuspectedAt = now
		return
	}
	slices.Sort(peerLatencies)
	limit := max(minSlowLatency, slowRatio*peerLatencies[len(peerLatencies)/2])
	if latency < limit {
		v.unsuspectedAt = now
	}
	isStalled := stall >= max(stallThreshold, limit)
	switch {
	case v.isSlow(now):
		if isStalled || latency >= limit/2 {
			v.slowUntil = now + v.holdTime
		}
	case isStalled || now-v.unsuspectedAt >= slowTimeout:
		if now-v.slowUntil >= maxSlowHoldTime {
			v.holdTime = 0
		}
		v.holdTime = min(max(2*v.holdTime, minSlowHoldTime), maxSlowHoldTime)
		v.slowUntil = now + v.holdTime
	}
}

func (v *slowVerdict) isSlow(now time.Duration) bool { return now < v.slowUntil }
