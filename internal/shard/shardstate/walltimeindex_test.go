package shardstate

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestTruncatedWallTimeIndexKeepsBoundsOfItsEnd(t *testing.T) {
	index := wallTimeIndex{[]wallTimeSample{{10, 100, 110, false}, {20, 200, 210, false}, {30, 300, 310, false}}}
	index.truncateWallTimes(15)
	if expected := []wallTimeSample{{10, 100, 110, false}, {15, 100, 210, false}}; !slices.Equal(index.wallTimes, expected) {
		t.Fatalf("the samples are %v, expected %v", index.wallTimes, expected)
	}
}

func TestLostBatchOfStandbyDatesCommitBeforeOutage(t *testing.T) {
	const second = int64(time.Second)
	index := wallTimeIndex{[]wallTimeSample{{20, second, second, false}}}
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
	index := wallTimeIndex{[]wallTimeSample{{20, 200, 210, false}}}
	// The batch overlaps its predecessor.
	index.addBatchSamples(&wire.ChangeBatch{
		After: 20, UpTo: 40, EarliestWallTime: 400, WallTime: 410, SampleTimestampOffsets: []uint64{30, 20, 10}, SampleWallTimeOffsets: []int64{300, 200, 100},
	})
	if expected := []wallTimeSample{{20, 200, 210, false}, {30, 200, 310, false}, {40, 400, 410, false}}; !slices.Equal(index.wallTimes, expected) {
		t.Fatalf("the samples are %v, expected %v", index.wallTimes, expected)
	}
}

func TestBatchEndBetweenClosesIsNoCloseRecord(t *testing.T) {
	index := wallTimeIndex{[]wallTimeSample{{20, 200, 210, false}}}
	index.addBatchSamples(&wire.ChangeBatch{After: 20, UpTo: 25, WallTime: 900, EndsBetweenCloses: true})
	index.addBatchSamples(&wire.ChangeBatch{After: 25, UpTo: 27, WallTime: 900, EndsBetweenCloses: true})
	index.addBatchSamples(&wire.ChangeBatch{After: 27, UpTo: 30, WallTime: 900})
	if listed := maps.Collect(index.ListCloses(20, 26)); !maps.Equal(listed, map[kv.Timestamp]int64{27: 900, 30: 900}) {
		t.Errorf("the samples for a reply up to 26 are %v, expected those of 27 and 30", listed)
	}
	if index.discardWallTimes(28); index.GetPreviousWallTime(28) != 210 {
		t.Errorf("the close record below 28 has the time %d, expected 210", index.GetPreviousWallTime(28))
	}
}

func TestCheckpointKeepsTheTimeOfTheLastCloseRecord(t *testing.T) {
	closes := []wallTimeSample{{10, 0, 100, false}, {20, 0, 200, false}}
	for name, state := range map[string]*State{
		"undecided prepare":         {closed: 20, resolved: 5, wallTimeIndex: wallTimeIndex{closes}},
		"batch ends between closes": {resolved: 25, wallTimeIndex: wallTimeIndex{append(closes, wallTimeSample{25, 0, 900, true})}},
	} {
		restored := &State{}
		if _, err := restored.restoreState([]storage.Meta{EncodeCheckpoint(state.describe(nil))}); err != nil {
			t.Fatal(err)
		}
		if previous := restored.GetPreviousWallTime(25); previous != 200 || restored.GetWallTime(state.resolved) != state.GetWallTime(state.resolved) {
			t.Errorf("%s: the restored samples are %v, expected the last close record at 200 and an unchanged time of timestamp %d", name, restored.wallTimes, state.resolved)
		}
	}
}
