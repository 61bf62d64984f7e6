package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const crashTime, restartTime = int64(100 * time.Second), int64(106 * time.Second)

// newRestartedReply has the first close record after an outage, at timestamp 20.
func newRestartedReply(previousWallTime int64) *wire.Changes {
	return &wire.Changes{After: 10, PreviousWallTime: previousWallTime, SampleTimestamps: []uint64{20, 30}, SampleWallTimes: []int64{restartTime, restartTime + 1}}
}

func TestCommitBeforeOutageOfAllShardsIsDatedBeforeIt(t *testing.T) {
	var table wallTimeTable
	table.addSamples([]*wire.Changes{newRestartedReply(crashTime), newRestartedReply(crashTime - 1)})
	require.Equal(t, crashTime+int64(timing.MaxCloseGap), table.getWallTime(11))
	require.Equal(t, restartTime+1, table.getWallTime(21))
	require.Equal(t, kv.Timestamp(20), table.findTimestamp((crashTime+restartTime)/2))
	require.Zero(t, table.findTimestamp(crashTime))
}

func TestOutageOfOneShardDatesNoCommitEarly(t *testing.T) {
	const commitTime = crashTime + int64(3*time.Second)
	running := &wire.Changes{After: 10, PreviousWallTime: crashTime, SampleTimestamps: []uint64{15, 17}, SampleWallTimes: []int64{commitTime - 1, commitTime}}
	var table wallTimeTable
	table.addSamples([]*wire.Changes{newRestartedReply(crashTime), running})
	require.Equal(t, commitTime, table.getWallTime(16))
}

func TestReplyWithoutPreviousSampleDatesNoCommitEarly(t *testing.T) {
	var table wallTimeTable
	table.addSamples([]*wire.Changes{newRestartedReply(crashTime), newRestartedReply(0)})
	require.Equal(t, restartTime, table.getWallTime(11))
}

func TestReplyThatEndsBetweenClosesKeepsTheBound(t *testing.T) {
	first := &wire.Changes{After: 10, PreviousWallTime: crashTime, SampleTimestamps: []uint64{15}, SampleWallTimes: []int64{restartTime}}
	second := newRestartedReply(crashTime)
	second.After = 15
	var table wallTimeTable
	table.addSamples([]*wire.Changes{first})
	require.Equal(t, kv.Timestamp(15), table.findTimestamp((crashTime+restartTime)/2))
	table.addSamples([]*wire.Changes{second})
	require.Equal(t, crashTime+int64(timing.MaxCloseGap), table.getWallTime(16))
}

// Consumers raise the times of later commits to that of the start, and so does discard.
func TestStartOfFeedBeforeOutageIsDatedBeforeIt(t *testing.T) {
	var table wallTimeTable
	table.addSamples([]*wire.Changes{newRestartedReply(crashTime)})
	require.Equal(t, crashTime+int64(timing.MaxCloseGap), table.getWallTime(10))
	table.discard(10)
	require.Equal(t, crashTime+int64(timing.MaxCloseGap), table.getWallTime(11))
}
