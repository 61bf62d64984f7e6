package wire

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// NewDigestRun returns the run that covers only timestamp.
func NewDigestRun(timestamp kv.Timestamp, digest uint64) *DigestRun {
	return &DigestRun{Timestamps: []uint64{uint64(timestamp)}, Digests: []uint64{digest}, Last: uint64(timestamp)}
}

// IsOpen reports whether w has every shipped timestamp from its Floor on. All methods accept a nil window.
func (w *DigestWindow) IsOpen() bool { return w.GetCheckpointLimit() != 0 }

// FindDigest returns the commit digest at timestamp, or zero if no run covers it.
func (w *DigestWindow) FindDigest(timestamp kv.Timestamp) uint64 {
	for _, run := range w.GetRuns() {
		if run.Timestamps[0] <= uint64(timestamp) && uint64(timestamp) <= run.Last {
			count, _ := slices.BinarySearch(run.Timestamps, uint64(timestamp)+1)
			return run.Digests[count-1]
		}
	}
	return 0
}

// IsMissing reports whether w must get a run for timestamp before that is shipped.
func (w *DigestWindow) IsMissing(timestamp kv.Timestamp) bool {
	return w.IsOpen() && uint64(timestamp) >= w.Floor && w.FindDigest(timestamp) == 0
}

// FindFirstGap returns the lowest timestamp that no run covers, and that is at or above both first and Floor.
func (w *DigestWindow) FindFirstGap(first kv.Timestamp) kv.Timestamp {
	gap := max(uint64(first), w.GetFloor())
	// A refill's run can precede those that lead up to it, so one pass is not enough.
	for previous := uint64(0); gap != previous; {
		previous = gap
		for _, run := range w.GetRuns() {
			if run.Timestamps[0] <= gap {
				gap = max(gap, run.Last+1)
			}
		}
	}
	return kv.Timestamp(gap)
}

// CountSteps returns the number of digests in w.
func (w *DigestWindow) CountSteps() (count int) {
	for _, run := range w.GetRuns() {
		count += len(run.Digests)
	}
	return count
}
