package diskpacer

import "time"

const (
	// minCopyRate is what full copies get however slow the log is.
	minCopyRate = 64 << 20
	// After congestion, the rate grows by copyRecoveryFactor per interval to copyRecoveryShare of
	// the mean over copyAveragingTime, and from there by copyRateIncrease.
	copyRecoveryFactor = 1.25
	copyRecoveryShare  = 0.8
	copyAveragingTime  = time.Second
	copyRateIncrease   = 3 << 20
)

// copyThrottle gives full copies what the disk has left. They have no bound of their own, so they congest it again
// and again. A slow return from the lowest rate would then keep them near it. See journal/rebuild-rate.md.
type copyThrottle struct {
	throttle
	// These are guarded by throttle.mutex.
	meanRate, recoveryRate float64
}

// endInterval adjusts the rate. It returns true if that answers the congestion, so that other writes need not slow down.
func (t *copyThrottle) endInterval(elapsed time.Duration, isCongested bool) (hasYielded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	usedRate := float64(t.byteCount) / elapsed.Seconds()
	t.meanRate = updateMeanRate(t.meanRate, copyAveragingTime, t.byteCount, elapsed)
	if t.byteCount = 0; !isCongested {
		t.rate = min(max(t.rate+copyRateIncrease*float64(elapsed/adjustmentInterval), min(t.rate*copyRecoveryFactor, t.recoveryRate)), maxRate)
		return false
	}
	hasYielded = min(t.rate, usedRate) > minCopyRate
	t.rate, t.recoveryRate = max(min(t.rate, usedRate)/2, minCopyRate), copyRecoveryShare*t.meanRate
	return hasYielded
}
