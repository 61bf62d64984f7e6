package gateway

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// clockOffset bounds how far the wall clock of node is ahead of the local monotonic clock, in nanoseconds.
// So it stays valid when the local wall clock steps, also if node is down.
type clockOffset struct {
	node      kv.NodeID
	low, high int64
}

// siteClock corrects the local wall clock, which dates commits, by the median of its own and the
// control replicas' clocks. A delayed response only widens its bounds, so it causes no correction.
type siteClock struct {
	offsets []clockOffset
	// A local wall clock between these arguments of wire.ClampWallTime agrees with the median. They are zero with fewer than three clocks.
	minOrigin, maxOrigin int64
}

// addOffset takes a new measurement, and forgets the nodes that are not among controlNodes.
func (c *siteClock) addOffset(offset clockOffset, controlNodes []uint32) {
	c.offsets = slices.DeleteFunc(c.offsets, func(known clockOffset) bool {
		if known.node == offset.node && known.low <= offset.high && offset.low <= known.high {
			offset.low, offset.high = max(offset.low, known.low), min(offset.high, known.high)
		}
		return known.node == offset.node || !slices.Contains(controlNodes, uint32(known.node))
	})
	c.offsets = append(c.offsets, offset)
	count := len(c.offsets)
	if count < 2 {
		c.minOrigin, c.maxOrigin = 0, 0
		return
	}
	lows, highs := make([]int64, 0, 8), make([]int64, 0, 8)
	for _, known := range c.offsets {
		lows, highs = append(lows, known.low), append(highs, known.high)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	// These are the median if the local clock is the lowest, and if it is the highest.
	c.minOrigin, c.maxOrigin = lows[count/2-1], highs[(count+1)/2]
}
