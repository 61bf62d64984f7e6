package wire

import "time"

// ClampWallTime returns wallTime in Unix nanoseconds, changed by the least amount that puts its origin between minOrigin and
// maxOrigin. The origin is the wall time at which the monotonic time now was zero. A zero maxOrigin means no bounds.
func ClampWallTime(wallTime time.Time, now time.Duration, minOrigin, maxOrigin int64) int64 {
	if maxOrigin == 0 {
		return wallTime.UnixNano()
	}
	return min(max(wallTime.UnixNano(), minOrigin+int64(now)), maxOrigin+int64(now))
}
