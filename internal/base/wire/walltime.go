package wire

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// ClampWallTime returns wallTime in Unix nanoseconds, changed by the least amount that puts its origin between minOrigin and
// maxOrigin. The origin is the wall time at which the monotonic time now was zero. A zero maxOrigin means no bounds.
func ClampWallTime(wallTime time.Time, now time.Duration, minOrigin, maxOrigin int64) int64 {
	if maxOrigin == 0 {
		return wallTime.UnixNano()
	}
	return min(max(wallTime.UnixNano(), minOrigin+int64(now)), maxOrigin+int64(now))
}

// AdvanceCloseTime returns the wall time of a close record, given the clock's reading and the previous record's time, elapsed earlier.
// Feeds agree on a commit's time only if these ascend. So after a step back, they advance at half rate until the clock has caught up.
func AdvanceCloseTime(reading, previous int64, elapsed time.Duration) int64 {
	if previous-reading > int64(timing.MaxAbsorbedClockStep) {
		return reading
	}
	return max(reading, previous+int64(elapsed/2))
}
