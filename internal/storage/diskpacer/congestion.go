package diskpacer

import "time"

const (
	// A log write is expected to take twice the fastest one, plus latencyMargin, plus its transfer at transferRate.
	latencyMargin = 800 * time.Microsecond
	transferRate  = 400 << 20
	// An interval is congested only if the excess over that is more than maxExcessShare of its time.
	maxExcessShare = 0.25
	// A few slow writes are more likely to have waited for a core than for the disk. So most
	// must be slow, or the excess must be more than maxAverageExcessShare over about averagingTime.
	maxAverageExcessShare = 0.5
	averagingTime         = 3 * adjustmentInterval
)

// congestionDetector tells from the log's writes whether the disk is congested.
type congestionDetector struct {
	fastestWrite       time.Duration
	averageExcessShare float64
	// These describe the current interval.
	excess                     time.Duration
	writeCount, slowWriteCount int
}

func (d *congestionDetector) recordWrite(duration time.Duration, byteCount int) {
	d.fastestWrite = min(d.fastestWrite, duration)
	d.writeCount++
	if excess := duration - 2*d.fastestWrite - latencyMargin - computeTransferTime(byteCount, transferRate); excess > 0 {
		d.excess += excess
		d.slowWriteCount++
	}
}

func (d *congestionDetector) endInterval(elapsed time.Duration) (isCongested bool) {
	d.averageExcessShare = (d.averageExcessShare*averagingTime.Seconds() + d.excess.Seconds()) / (averagingTime + elapsed).Seconds()
	isCongested = d.excess.Seconds() > maxExcessShare*elapsed.Seconds() && (2*d.slowWriteCount > d.writeCount || d.averageExcessShare > maxAverageExcessShare)
	d.excess, d.writeCount, d.slowWriteCount = 0, 0, 0
	return isCongested
}
