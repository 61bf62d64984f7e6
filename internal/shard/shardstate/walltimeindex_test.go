package shardstate

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestTruncatedWallTimeIndexKeepsBoundsOfItsEnd(t *testing.T) {
	index := wallTimeIndex{[]wallTimeSample{{10, 100, 110}, {20, 200, 210}, {30, 300, 310}}}
	index.truncateWallTimes(15)
	if expected := []wallTimeSample{{10, 100, 110}, {15, 100, 210}}; !slices.Equal(index.wallTimes, expected) {
		t.Fatalf("the samples are %v, expected %v", index.wallTimes, expected)
	}
}

func TestLostBatchOfStandbyDatesCommitBeforeOutage(t *testing.T) {
	const second = int64(time.Second)
	index := wallTimeIndex{[]wallTimeSample{{20, second, second}}}
	batch := &wire.ChangeBatch{After: 20, UpTo: 40, WallTime: 4*second + 1}
	batch.AddSample(30, 4*second)
	index.addBatchSamples(batch)
	batch.SampleTimestampOffsets, batch.SampleWallTimeOffsets = nil, nil
	index.addCommitTimes(receivedBatch{batch, 20})
	times, expected := []int64{batch.FindWallTime(21), batch.FindWallTime(31)}, []int64{second + int64(timing.MaxCloseGap), 4*second + 1}
	if !slices.Equal(times, expected) {
		t.Fatalf("the commits before and after the outage have the times %v, expected %v", times, expected)
	}
}

func TestStandbyKeepsTheWallTimesWithinABatch(t *testing.T) {
	index := wallTimeIndex{[]wallTimeSample{{20, 200, 210}}}
	// The batch overlaps its predecessor.
	index.addBatchSamples(&wire.ChangeBatch{
		After: 20, UpTo: 40, EarliestWallTime: 400, WallTime: 410, SampleTimestampOffsets: []uint64{30, 20, 10}, SampleWallTimeOffsets: []int64{300, 200, 100},
	})
	if expected := []wallTimeSample{{20, 200, 210}, {30, 200, 310}, {40, 400, 410}}; !slices.Equal(index.wallTimes, expected) {
		t.Fatalf("the samples are %v, expected %v", index.wallTimes, expected)
	}
}
