package shardstate

import (
	"cmp"
	"iter"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// wallTimeSample holds the primary's advisory wall times, in Unix nanoseconds,
// from before and after timestamp was issued. A pause can put them far apart.
type wallTimeSample struct {
	timestamp                  kv.Timestamp
	earliestWallTime, wallTime int64
	// isInterpolated means that no close record has timestamp, so votes above it may long precede wallTime.
	isInterpolated bool
}

// idleMarginSampleCount samples stay at each end of a time without commits. A feed dates a commit by the samples around it, which differing clocks can reorder.
const idleMarginSampleCount = 1024

// DiscardIdleWallTimes drops the samples that date no commit. They would otherwise grow for as long as an outage keeps the shard from checkpointing.
// A feed dates each commit by the samples of all shards, so no shard of the site may have one in (siteLastCommit, watermark].
func (s *State) DiscardIdleWallTimes(siteLastCommit, watermark kv.Timestamp) {
	first := s.findWallTimeIndex(max(siteLastCommit, s.lastCommit)) + idleMarginSampleCount
	if end := s.findWallTimeIndex(watermark) - idleMarginSampleCount; s.mode.Role.IsPrimary() && first < end {
		s.wallTimes = slices.Delete(s.wallTimes, first, end)
	}
}

// wallTimeIndex maps timestamps to the primary's wall times.
type wallTimeIndex struct {
	// wallTimes ascend by timestamp, and reach back to the checkpoint.
	wallTimes []wallTimeSample
}

// restoreWallTimes starts the index with the times of checkpoint's resolved timestamp and last close record.
func (w *wallTimeIndex) restoreWallTimes(checkpoint *wire.ShardCheckpoint) {
	resolved := wallTimeSample{kv.Timestamp(checkpoint.ResolvedTimestamp), checkpoint.EarliestWallTime, checkpoint.WallTime, false}
	switch previous := checkpoint.PreviousWallTime; {
	case previous == 0 || previous == resolved.wallTime:
		w.wallTimes = []wallTimeSample{resolved}
	case checkpoint.ClosedTimestamp > checkpoint.ResolvedTimestamp:
		w.wallTimes = []wallTimeSample{resolved, {kv.Timestamp(checkpoint.ClosedTimestamp), resolved.earliestWallTime, previous, false}}
	default:
		resolved.isInterpolated = true
		w.wallTimes = []wallTimeSample{{wallTime: previous}, resolved}
	}
}

// addBatchSamples appends the wall times of batch above its After, up to which the index has those of earlier batches.
func (w *wallTimeIndex) addBatchSamples(batch *wire.ChangeBatch) {
	earliest := w.GetEarliestWallTime(kv.Timestamp(batch.After))
	for index := range min(len(batch.SampleTimestampOffsets), len(batch.SampleWallTimeOffsets)) {
		if offset := batch.SampleTimestampOffsets[index]; offset < batch.UpTo-batch.After {
			w.wallTimes = append(w.wallTimes, wallTimeSample{kv.Timestamp(batch.UpTo - offset), earliest, batch.WallTime - batch.SampleWallTimeOffsets[index], false})
		}
	}
	w.wallTimes = append(w.wallTimes, wallTimeSample{kv.Timestamp(batch.UpTo), batch.EarliestWallTime, batch.WallTime, batch.EndsBetweenCloses})
}

// truncateWallTimes makes end the timestamp of the last sample.
func (w *wallTimeIndex) truncateWallTimes(end kv.Timestamp) {
	last := wallTimeSample{end, w.GetEarliestWallTime(end), w.GetWallTime(end), false}
	w.wallTimes = append(slices.DeleteFunc(w.wallTimes, func(sample wallTimeSample) bool { return sample.timestamp >= end }), last)
}

// findWallTimeIndex returns the index of the first sample at or above
// timestamp, or of the last sample. It returns -1 if there are none.
func (w *wallTimeIndex) findWallTimeIndex(timestamp kv.Timestamp) int {
	// Most searches are for the newest samples, and the older ones have left the CPU cache.
	const recentCount = 4
	first := max(len(w.wallTimes)-recentCount, 0)
	if first > 0 && w.wallTimes[first].timestamp >= timestamp {
		first = 0
	}
	index, _ := slices.BinarySearchFunc(w.wallTimes[first:], timestamp, func(sample wallTimeSample, target kv.Timestamp) int {
		return cmp.Compare(sample.timestamp, target)
	})
	return min(first+index, len(w.wallTimes)-1)
}

// GetEarliestWallTime returns a wall time before which no commit above timestamp was made, or zero.
func (w *wallTimeIndex) GetEarliestWallTime(timestamp kv.Timestamp) int64 {
	for index := w.findWallTimeIndex(timestamp); index >= 0; index-- {
		if w.wallTimes[index].timestamp <= timestamp {
			return w.wallTimes[index].earliestWallTime
		}
	}
	return 0
}

// findPreviousClose returns the index of the last close record at or below timestamp, or -1.
func (w *wallTimeIndex) findPreviousClose(timestamp kv.Timestamp) int {
	index := w.findWallTimeIndex(timestamp)
	for index >= 0 && (w.wallTimes[index].timestamp > timestamp || w.wallTimes[index].isInterpolated) {
		index--
	}
	return index
}

// GetPreviousWallTime returns the wall time of the last close record at or below timestamp, or zero.
func (w *wallTimeIndex) GetPreviousWallTime(timestamp kv.Timestamp) int64 {
	if index := w.findPreviousClose(timestamp); index >= 0 {
		return w.wallTimes[index].wallTime
	}
	return 0
}

// discardWallTimes drops the samples that date no timestamp from end on.
func (w *wallTimeIndex) discardWallTimes(end kv.Timestamp) {
	first := w.findWallTimeIndex(end) - 1
	if previous := w.findPreviousClose(end); previous >= 0 {
		first = min(first, previous)
	}
	w.wallTimes = slices.Delete(w.wallTimes, 0, max(first, 0))
}

// GetWallTime returns the primary's approximate wall time at timestamp, in Unix nanoseconds.
func (w *wallTimeIndex) GetWallTime(timestamp kv.Timestamp) int64 {
	if index := w.findWallTimeIndex(timestamp); index >= 0 {
		return w.wallTimes[index].wallTime
	}
	return 0
}

// GetLatestWallTime returns a wall time after the issue of every timestamp that the shard has had,
// or zero. One that it had before a lost disk can be above ResolvedTimestamp, but precedes the refill.
func (s *State) GetLatestWallTime() int64 { return max(s.GetWallTime(s.resolved), s.refillWallTime) }

// estimateCommitTime returns the wall time of a commit. The next close record can be
// from after a crash, but a leader that resumes appends one before it votes again.
func (w *wallTimeIndex) estimateCommitTime(timestamp kv.Timestamp) int64 {
	if index := w.findWallTimeIndex(timestamp); index > 0 && w.wallTimes[index].timestamp >= timestamp {
		return min(w.wallTimes[index].wallTime, w.wallTimes[index-1].wallTime+int64(timing.MaxCloseGap))
	}
	return w.GetWallTime(timestamp)
}

// addCommitTimes gives batch, which a standby has received, samples that date its commits as estimateCommitTime does.
// Its own wall time is that of the next close record, which is late by any outage that has followed a commit.
// The samples cover the commits that a retransmission repeats, because their rows replace those from the earlier batch.
func (w *wallTimeIndex) addCommitTimes(batch receivedBatch) {
	for timestamp := range w.ListWallTimes(batch.sentAfter) {
		if uint64(timestamp) > batch.UpTo {
			break
		}
		batch.AddSample(timestamp, w.estimateCommitTime(timestamp))
	}
}

// ListWallTimes iterates over the timestamps above after that have a wall time of their own.
func (w *wallTimeIndex) ListWallTimes(after kv.Timestamp) iter.Seq2[kv.Timestamp, int64] {
	return w.ListCloses(after, 0)
}

// ListCloses is ListWallTimes without the interpolated samples below upTo.
func (w *wallTimeIndex) ListCloses(after, upTo kv.Timestamp) iter.Seq2[kv.Timestamp, int64] {
	return func(yield func(kv.Timestamp, int64) bool) {
		for _, sample := range w.wallTimes[max(w.findWallTimeIndex(after), 0):] {
			isListed := sample.timestamp > after && sample.wallTime != 0 && (!sample.isInterpolated || sample.timestamp >= upTo)
			if isListed && !yield(sample.timestamp, sample.wallTime) {
				return
			}
		}
	}
}
