package shardstate

import (
	"slices"
	"testing"
)

func TestTruncatedWallTimeIndexKeepsBoundsOfItsEnd(t *testing.T) {
	index := wallTimeIndex{[]wallTimeSample{{10, 100, 110}, {20, 200, 210}, {30, 300, 310}}}
	index.truncateWallTimes(15)
	if expected := []wallTimeSample{{10, 100, 110}, {15, 100, 210}}; !slices.Equal(index.wallTimes, expected) {
		t.Fatalf("the samples are %v, expected %v", index.wallTimes, expected)
	}
}
