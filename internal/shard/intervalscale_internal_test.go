package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBusyNodeDoublesOnlyAScaleAboveOne(t *testing.T) {
	for leaderCount, expected := range map[int][2]int{40: {1, 1}, 41: {2, 4}, 80: {2, 4}, 341: {4, 4}} {
		require.Equal(t, expected, [2]int{computeIntervalScale(leaderCount, false), computeIntervalScale(leaderCount, true)}, "%d leaders", leaderCount)
	}
}
