package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// loseCommits runs commit above a frozen cut, fails over, and returns the times that the lost commits have.
func (c *testCluster) loseCommits(commit func()) (commitTimes []time.Time) {
	c.isCutFrozen = true
	commit()
	c.advance(time.Second)
	c.inbox = nil
	c.failOver()
	c.send(c.waitForLeader(c.standby), &wire.FetchLost{Timeline: uint64(c.issueTimestamp())})
	for _, lost := range take[*wire.FetchLostResult](c).Lost {
		commits, err := lost.Batch.DecodeCommits()
		require.NoError(c.t, err)
		for _, commit := range commits {
			commitTimes = append(commitTimes, time.Unix(0, lost.Batch.FindWallTime(commit.Timestamp)))
		}
	}
	return commitTimes
}

func (c *testCluster) loseCommit(commit func()) time.Time { return c.loseCommits(commit)[0] }

// holdEpochs issues the epochs that leader requests, but only adds them to the result.
func (c *testCluster) holdEpochs(leader *testNode) *[]*wire.FreshEpoch {
	var held []*wire.FreshEpoch
	c.drops = func(from *testNode, message wire.Message) bool {
		request, isEpochRequest := message.(*wire.FreshEpochRequest)
		if isEpochRequest && from == leader {
			held = append(held, &wire.FreshEpoch{
				Worker: request.Worker, Sequence: request.Sequence, Epoch: uint64(c.issueTimestamp().Epoch()),
				Timeline: from.site.state.Mode.Timeline, FetchWallTime: from.env.WallTime().UnixNano(),
			})
		}
		return isEpochRequest
	}
	return &held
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

func TestCommitBeforeDelayedEpochHasItsOwnTime(t *testing.T) {
	for _, delay := range []time.Duration{0, 90 * time.Millisecond, time.Second} {
		c := newCluster(t, 1)
		leader := c.waitForLeader(c.primary)
		var acknowledgeTime time.Time
		commitTime := c.loseCommit(func() {
			held := c.holdEpochs(leader)
			c.waitUntil("an epoch request", time.Second, func() bool { return len(*held) > 0 })
			c.commit(newPut("key", "1"))
			acknowledgeTime = leader.env.WallTime()
			c.advance(delay)
			c.drops = nil
			c.send(leader, (*held)[0])
		})
		require.WithinDuration(t, acknowledgeTime, commitTime, 200*time.Millisecond, "delay %v", delay)
	}
}

func TestCommitsHaveTheirOwnTimesWhileEveryEpochIsDelayed(t *testing.T) {
	for _, interval := range []time.Duration{10 * time.Millisecond, 70 * time.Millisecond, 400 * time.Millisecond} {
		c := newCluster(t, 1)
		leader := c.waitForLeader(c.primary)
		var acknowledgeTimes []time.Time
		commitTimes := c.loseCommits(func() {
			held := c.holdEpochs(leader)
			for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += 10 * time.Millisecond {
				if elapsed%interval == 0 {
					c.commit(newPut("key", "1"))
					acknowledgeTimes = append(acknowledgeTimes, leader.env.WallTime())
				}
				c.advance(10 * time.Millisecond)
				for len(*held) > 0 && leader.env.WallTime().Sub(time.Unix(0, (*held)[0].FetchWallTime)) >= 500*time.Millisecond {
					c.send(leader, (*held)[0])
					*held = (*held)[1:]
				}
			}
			c.drops = nil
		})
		require.Len(t, commitTimes, len(acknowledgeTimes))
		for index, commitTime := range commitTimes {
			require.WithinDuration(t, acknowledgeTimes[index], commitTime, 200*time.Millisecond, "commit %d at an interval of %v", index, interval)
		}
	}
}

func TestCommitsWithoutNewEpochHaveTheirOwnTimes(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	var acknowledgeTimes []time.Time
	commitTimes := c.loseCommits(func() {
		// The second vote would directly follow the closed first one.
		second, first := c.newPrepare(newPut("second", "1")), c.newPrepare(newPut("first", "1"))
		c.holdEpochs(leader)
		for _, prepare := range []*wire.Prepare{first, second} {
			c.advance(time.Second)
			c.requireVote(c.requestVote(prepare), wire.TxnState_TXN_STATE_COMMITTED, wire.Failure_FAILURE_NONE)
			acknowledgeTimes = append(acknowledgeTimes, leader.env.WallTime())
		}
		c.drops = nil
	})
	require.Len(t, commitTimes, 2)
	for index, commitTime := range commitTimes {
		require.WithinDuration(t, acknowledgeTimes[index], commitTime, 200*time.Millisecond, "commit %d", index)
	}
}
