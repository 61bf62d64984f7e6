package tiers

const (
	// Keys are judged in windows of hotWindowKeyCount. In a scale model a window has at least minHotWindowKeyCount.
	hotWindowKeyCount    = 2048
	minHotWindowKeyCount = 64
	// A window is hot with at least hotEntriesPerKey, and cold with fewer than half as many.
	hotEntriesPerKey = 3
	// maxBoundaryCount bounds the partitions that one merge adds for this reason.
	maxBoundaryCount = 2
)

// hotRangeDetector finds the ends of a range whose keys are rewritten far more often than their
// neighbours, as counters are. In a partition of its own, such a range is cheap to merge often.
type hotRangeDetector struct {
	windowKeyCount int
	// windowStart is the number of entries before the current window.
	keyCount, windowStart int
	isHot, isCold         bool
	boundaryCount         int
}

// isAtBoundary is called before each key of a full merge, with the number of entries of all earlier keys.
func (d *hotRangeDetector) isAtBoundary(entryCount int) bool {
	if d.keyCount++; d.keyCount < d.windowKeyCount {
		return false
	}
	windowEntryCount, hotEntryCount := entryCount-d.windowStart, hotEntriesPerKey*d.windowKeyCount
	d.keyCount, d.windowStart = 0, entryCount
	isHot, isCold := windowEntryCount >= hotEntryCount, windowEntryCount < hotEntryCount/2
	hasChanged := isHot && d.isCold || isCold && d.isHot
	if isHot || isCold {
		d.isHot, d.isCold = isHot, isCold
	}
	if hasChanged {
		d.boundaryCount++
	}
	return hasChanged && d.boundaryCount <= maxBoundaryCount
}
