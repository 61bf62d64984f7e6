package shardstate

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// wallTimeSample is the primary's advisory wall time, in Unix nanoseconds, when it closed timestamp.
type wallTimeSample struct {
	timestamp kv.Timestamp
	wallTime  int64
}

// findWallTimeIndex returns the index of the first sample at or above
// timestamp, or of the last sample. It returns -1 if there are none.
func (s *State) findWallTimeIndex(timestamp kv.Timestamp) int {
	index, _ := slices.BinarySearchFunc(s.wallTimes, timestamp, func(sample wallTimeSample, target kv.Timestamp) int {
		return cmp.Compare(sample.timestamp, target)
	})
	return min(index, len(s.wallTimes)-1)
}

// GetWallTime returns the primary's approximate wall time at timestamp, in Unix nanoseconds.
func (s *State) GetWallTime(timestamp kv.Timestamp) int64 {
	if index := s.findWallTimeIndex(timestamp); index >= 0 {
		return s.wallTimes[index].wallTime
	}
	return 0
}
