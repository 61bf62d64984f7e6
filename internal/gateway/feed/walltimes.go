package feed

import (
	"cmp"
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

type wallTimeSample struct {
	timestamp kv.Timestamp
	wallTime  int64
}

// wallTimeTable maps timestamps to wall times. A sample of any shard was taken after the issue of all
// timestamps up to its own, so the lowest sample at or above a timestamp is the best estimate for it.
type wallTimeTable struct {
	// samples ascend by timestamp and by wall time.
	samples []wallTimeSample
	// floor is the wall time of the last discarded timestamp.
	floor int64
}

func (t *wallTimeTable) addSamples(replies []*wire.Changes) {
	for _, reply := range replies {
		for index := range min(len(reply.SampleTimestamps), len(reply.SampleWallTimes)) {
			t.samples = append(t.samples, wallTimeSample{kv.Timestamp(reply.SampleTimestamps[index]), reply.SampleWallTimes[index]})
		}
	}
	slices.SortFunc(t.samples, func(a, b wallTimeSample) int {
		return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(b.wallTime, a.wallTime))
	})
	// A sample is redundant unless it is earlier than all that follow it.
	first := len(t.samples)
	for _, sample := range slices.Backward(t.samples) {
		if first == len(t.samples) || sample.wallTime < t.samples[first].wallTime {
			first--
			t.samples[first] = sample
		}
	}
	t.samples = slices.Delete(t.samples, 0, first)
}

func (t *wallTimeTable) countBelow(timestamp kv.Timestamp) int {
	return sort.Search(len(t.samples), func(index int) bool { return t.samples[index].timestamp >= timestamp })
}

func (t *wallTimeTable) getWallTime(timestamp kv.Timestamp) int64 {
	if index := t.countBelow(timestamp); index < len(t.samples) {
		return max(t.floor, t.samples[index].wallTime)
	}
	return t.floor
}

// findTimestamp returns the highest timestamp whose wall time is known to be at most wallTime, or zero.
func (t *wallTimeTable) findTimestamp(wallTime int64) kv.Timestamp {
	count := sort.Search(len(t.samples), func(index int) bool { return t.samples[index].wallTime > wallTime })
	if count == 0 || t.floor > wallTime {
		return 0
	}
	return t.samples[count-1].timestamp
}

// discard drops the samples below timestamp. No later timestamp gets a lower wall time than it has.
func (t *wallTimeTable) discard(timestamp kv.Timestamp) {
	t.floor = t.getWallTime(timestamp)
	t.samples = slices.Delete(t.samples, 0, t.countBelow(timestamp))
}
