package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// readCommitTimes returns the times that a feed reports if each of its windows has recordsPerWindow close records.
// The only shard has the record closeTimes[n] at timestamp 10(n+1), and a commit just below each record but the first.
func readCommitTimes(t *testing.T, closeTimes []int64, recordsPerWindow int) (commitTimes []int64) {
	merger := NewMerger(&pb.WatchRequest{})
	position, previousWallTime := kv.FeedPosition{Timeline: 1, Timestamp: 10, ID: kv.MaxTxnID}, closeTimes[0]
	for wallTimes := range slices.Chunk(closeTimes[1:], recordsPerWindow) {
		reply := &wire.Changes{After: uint64(position.Timestamp), PreviousWallTime: previousWallTime, SampleWallTimes: wallTimes}
		window := &Window{Start: position, Replies: []*wire.Changes{reply}}
		for range wallTimes {
			position.Timestamp += 10
			mutations := kv.Mutations{}.Append(kv.Mutation{Kind: kv.Put, Key: []byte("key")})
			reply.Commits = kv.AppendCommit(reply.Commits, kv.Commit{Timestamp: position.Timestamp - 1, ID: kv.TxnID{Low: uint64(position.Timestamp)}, Mutations: mutations})
			reply.SampleTimestamps = append(reply.SampleTimestamps, uint64(position.Timestamp))
		}
		window.End, previousWallTime = position, wallTimes[len(wallTimes)-1]
		_, err := merger.Merge(window, func(response *pb.WatchResponse) error {
			for _, transaction := range response.Transactions {
				commitTimes = append(commitTimes, transaction.WallTime)
			}
			return nil
		})
		require.NoError(t, err)
	}
	require.Len(t, commitTimes, len(closeTimes)-1)
	return commitTimes
}

// checkFeedsAroundClockStep compares a live feed with a replay. The leader's clock steps back by step halfway through the close records.
func checkFeedsAroundClockStep(t *testing.T, step time.Duration) error {
	const recordCount, closeInterval = 100, timing.MaxCloseGap / 2
	var closeTimes []int64
	var reading, previous int64
	for index := range time.Duration(recordCount) {
		wallTime := time.Hour + index*closeInterval
		if index >= recordCount/2 {
			wallTime -= step
		}
		reading = int64(wallTime)
		previous = wire.AdvanceCloseTime(reading, previous, closeInterval)
		closeTimes = append(closeTimes, previous)
	}
	require.Equal(t, reading, previous, "the times must return to the clock within twice the step")
	live, replayed := readCommitTimes(t, closeTimes, 1), readCommitTimes(t, closeTimes, recordCount)
	for index := range live {
		if difference := time.Duration(live[index] - replayed[index]); difference != 0 {
			return fmt.Errorf("the live feed and the replay date commit %d %v apart", index, difference)
		}
	}
	return nil
}

// TestCloseTimesAscendUnlessClockIsCorrected in package shard shows that a leader logs these times.
func TestFeedsAgreeOnCommitTimesAroundClockStep(t *testing.T) {
	require.NoError(t, checkFeedsAroundClockStep(t, 0))
	require.NoError(t, checkFeedsAroundClockStep(t, time.Second))
}
