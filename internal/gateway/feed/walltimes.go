package feed

import (
	"cmp"
	"slices"
	"sort"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

type wallTimeSample struct {
	timestamp kv.Timestamp
	wallTime  int64
}

// wallTimeTable maps timestamps to wall times. A sample of any shard was taken after the issue of all
// timestamps up to its own, so the lowest sample at or above a timestamp is an upper bound for it. That sample
// can be from after an outage. But the shard whose vote is a commit's timestamp has a sample below it that precedes
// the vote by less than timing.MaxCloseGap, so the latest sample below a timestamp gives a second bound.
type wallTimeTable struct {
	// samples ascend by timestamp and by wall time.
	samples []wallTimeSample
	// latest has the samples that are later than all below them. It ascends likewise.
	latest []wallTimeSample
	// floor is the wall time of the last discarded timestamp.
	floor int64
}

func (t *wallTimeTable) addSamples(replies []*wire.Changes) {
	for _, reply := range replies {
		count := min(len(reply.SampleTimestamps), len(reply.SampleWallTimes))
		for index := range count {
			t.samples = append(t.samples, wallTimeSample{kv.Timestamp(reply.SampleTimestamps[index]), reply.SampleWallTimes[index]})
		}
		if count > 0 {
			// Without the previous sample, a vote may be as late as the first one.
			previous := cmp.Or(reply.PreviousWallTime, reply.SampleWallTimes[0]-int64(timing.MaxCloseGap))
			// The last sample may be no close record. If it is one, the next reply names it as its previous one.
			t.latest = append(append(t.latest, wallTimeSample{kv.Timestamp(reply.After), previous}), t.samples[len(t.samples)-count:len(t.samples)-1]...)
		}
	}
	slices.SortFunc(t.samples, compareSamples)
	slices.SortFunc(t.latest, compareSamples)
	var latestWallTime int64
	t.latest = slices.DeleteFunc(t.latest, func(sample wallTimeSample) bool {
		isRedundant := sample.wallTime <= latestWallTime
		latestWallTime = max(latestWallTime, sample.wallTime)
		return isRedundant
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

func compareSamples(a, b wallTimeSample) int {
	return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(b.wallTime, a.wallTime))
}

func countBelow(samples []wallTimeSample, timestamp kv.Timestamp) int {
	return sort.Search(len(samples), func(index int) bool { return samples[index].timestamp >= timestamp })
}

func countUpToWallTime(samples []wallTimeSample, wallTime int64) int {
	return sort.Search(len(samples), func(index int) bool { return samples[index].wallTime > wallTime })
}

// getWallTime needs the samples of all shards up to timestamp.
func (t *wallTimeTable) getWallTime(timestamp kv.Timestamp) int64 {
	index := countBelow(t.samples, timestamp)
	if index == len(t.samples) {
		return t.floor
	}
	wallTime := t.samples[index].wallTime
	if len(t.latest) > 0 {
		// The feed's start has no sample below it. It must not be dated after the commits that follow it.
		previous := t.latest[max(countBelow(t.latest, timestamp)-1, 0)]
		wallTime = min(wallTime, previous.wallTime+int64(timing.MaxCloseGap))
	}
	return max(t.floor, wallTime)
}

// findTimestamp returns the highest timestamp whose wall time is known to be at most wallTime, or zero.
// That holds only as far as the table has the samples of all shards.
func (t *wallTimeTable) findTimestamp(wallTime int64) (highest kv.Timestamp) {
	if t.floor > wallTime {
		return 0
	}
	if count := countUpToWallTime(t.samples, wallTime); count > 0 {
		highest = t.samples[count-1].timestamp
	}
	if count := countUpToWallTime(t.latest, wallTime-int64(timing.MaxCloseGap)); count > 0 {
		if count < len(t.latest) {
			highest = max(highest, t.latest[count].timestamp)
		} else if len(t.samples) > 0 {
			highest = t.samples[len(t.samples)-1].timestamp
		}
	}
	return highest
}

// discard drops the samples that date only lower timestamps. No later timestamp gets a lower wall time than it has.
func (t *wallTimeTable) discard(timestamp kv.Timestamp) {
	t.floor = t.getWallTime(timestamp)
	t.samples = slices.Delete(t.samples, 0, countBelow(t.samples, timestamp))
	t.latest = slices.Delete(t.latest, 0, max(countBelow(t.latest, timestamp)-1, 0))
}
