package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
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
