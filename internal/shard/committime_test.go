package shard_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// loseCommit runs commit above a frozen cut, fails over, and returns the time that the lost commit has.
func (c *testCluster) loseCommit(commit func()) time.Time {
	c.isCutFrozen = true
	commit()
	c.advance(time.Second)
	c.inbox = nil
	c.failOver()
	c.send(c.waitForLeader(c.standby), &wire.FetchLost{Timeline: uint64(c.issueTimestamp())})
	return time.Unix(0, take[*wire.FetchLostResult](c).Lost[0].Batch.WallTime)
}

func TestCommitAtTheEndOfAStallHasItsOwnTime(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	var requestTime time.Time
	commitTime := c.loseCommit(func() {
		c.dropReplication()
		c.advance(600 * time.Millisecond)
		requestTime = leader.env.WallTime()
		c.send(leader, c.newPrepare(newPut("key", "1")))
		c.drops = nil
	})
	require.WithinDuration(t, requestTime, commitTime, 200*time.Millisecond)
}

func TestCommitTimeIncludesTheClockCorrection(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	c.drops = func(from *testNode, message wire.Message) bool {
		request, isEpochRequest := message.(*wire.FreshEpochRequest)
		if isEpochRequest {
			origin := from.env.WallTime().Add(time.Hour - from.env.Now()).UnixNano()
			from.worker.Receive(from.id, &wire.FreshEpoch{
				Worker: request.Worker, Sequence: request.Sequence, Epoch: uint64(c.issueTimestamp().Epoch()),
				Timeline: from.site.state.Mode.Timeline, MinClockOrigin: origin, MaxClockOrigin: origin,
			})
		}
		return isEpochRequest
	}
	c.advance(time.Second)
	expected := leader.env.WallTime().Add(time.Hour)
	require.WithinDuration(t, expected, c.loseCommit(func() { c.commit(newPut("key", "1")) }), 200*time.Millisecond)
}

// checkCommitTimeBeforeDelayedEpoch commits above an epoch that the leader receives only after delay, and checks the time of the lost commit.
func checkCommitTimeBeforeDelayedEpoch(t *testing.T, delay time.Duration) error {
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	var acknowledgeTime time.Time
	commitTime := c.loseCommit(func() {
		var delayedEpoch *wire.FreshEpoch
		c.drops = func(from *testNode, message wire.Message) bool {
			request, isEpochRequest := message.(*wire.FreshEpochRequest)
			if isEpochRequest && from == leader && delayedEpoch == nil {
				delayedEpoch = &wire.FreshEpoch{
					Worker: request.Worker, Sequence: request.Sequence, Epoch: uint64(c.issueTimestamp().Epoch()),
					Timeline: from.site.state.Mode.Timeline, FetchWallTime: from.env.WallTime().UnixNano(),
				}
			}
			return isEpochRequest
		}
		c.advance(50 * time.Millisecond)
		require.NotNil(t, delayedEpoch)
		c.commit(newPut("key", "1"))
		acknowledgeTime = leader.env.WallTime()
		c.advance(delay)
		c.drops = nil
		c.send(leader, delayedEpoch)
	})
	if difference := commitTime.Sub(acknowledgeTime); difference.Abs() > 200*time.Millisecond {
		return fmt.Errorf("the commit time differs from the acknowledgment time by %v, expected at most 200ms", difference)
	}
	return nil
}

func TestCommitBeforeDelayedEpochHasItsOwnTime(t *testing.T) {
	require.NoError(t, checkCommitTimeBeforeDelayedEpoch(t, 0))
	knownissue.RequireFailure(t, `acknowledgment time by 1(\.\d+)?s,`, checkCommitTimeBeforeDelayedEpoch(t, time.Second))
}
