package gateway

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// clockOffset bounds how far the wall clock of node is ahead of the local one, in nanoseconds.
type clockOffset struct {
	node      kv.NodeID
	low, high int64
}

// siteClock corrects the local wall clock, which dates commits, by the median of its own and the
// control replicas' clocks. A delayed response only widens its bounds, so it causes no correction.
type siteClock struct {
	offsets []clockOffset
	// correction is the least change that makes the local clock agree with the median.
	correction int64
}

// addOffset takes a new measurement, and forgets the nodes that are not among controlNodes.
func (c *siteClock) addOffset(offset clockOffset, controlNodes []uint32) {
	if offset.low > offset.high {
		// The local clock was set back during the round trip.
		return
	}
	c.offsets = slices.DeleteFunc(c.offsets, func(known clockOffset) bool {
		if known.node == offset.node && known.low <= offset.high && offset.low <= known.high {
			offset.low, offset.high = max(offset.low, known.low), min(offset.high, known.high)
		}
		return known.node == offset.node || !slices.Contains(controlNodes, uint32(known.node))
	})
	c.offsets = append(c.offsets, offset)
	// The first element is the local clock.
	lows, highs := make([]int64, 1, 8), make([]int64, 1, 8)
	for _, known := range c.offsets {
		lows, highs = append(lows, known.low), append(highs, known.high)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	c.correction = min(max(0, lows[(len(lows)-1)/2]), highs[len(highs)/2])
}
