package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/diffpb"
)

func TestRowDiffWithinSiteComparesNoDigests(t *testing.T) {
	c := newClusterWithDurablePins(t)
	c.writeRows(0, 300)
	c.truncateLogs()
	lagging := c.getNode(3)
	c.crash(lagging)
	c.writeRows(280, 310)
	// The common incarnation is no longer the newest.
	leader := c.waitForLeader(c.primary)
	c.crash(leader)
	c.start(leader)
	c.commit(newDelete("row/00007"))
	c.truncateLogs()
	var digestRequestCount, changedRowRequestCount int
	c.drops = func(_ *testNode, message wire.Message) bool {
		if request, isRequest := message.(*wire.DiffRequest); isRequest {
			var body diffpb.Request
			require.NoError(t, body.UnmarshalVT(request.Body))
			if body.GetRanges() != nil {
				digestRequestCount++
			} else if body.GetChangedRows() != nil {
				changedRowRequestCount++
			}
		}
		return false
	}
	c.start(lagging)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireEqualReplicas(309, 1, 2, 3, 4)
	require.Zero(t, digestRequestCount)
	require.Positive(t, changedRowRequestCount)
}

func TestLearnerCopiesFromFollowerIfTheLeaderCannotServeIt(t *testing.T) {
	c := newClusterWithDurablePins(t)
	c.writeRows(0, 300)
	c.truncateLogs()
	leader, learner := c.waitForLeader(c.primary), c.getNode(3)
	require.NotEqual(t, leader.id, learner.id)
	c.drops = func(from *testNode, message wire.Message) bool {
		response, isResponse := message.(*wire.DiffResponse)
		return isResponse && from == leader && response.Sequence > 1
	}
	c.wipe(learner)
	c.start(learner)
	c.advance(2 * time.Second)
	c.writeRows(300, 310)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireEqualReplicas(310, 1, 2, 3, 4)
}

func TestLearnerReturnsToTheLeaderIfTheFollowerCannotServeIt(t *testing.T) {
	c := newClusterWithDurablePins(t)
	c.writeRows(0, 300)
	c.truncateLogs()
	leader, learner := c.waitForLeader(c.primary), c.getNode(3)
	declinedCount := 0
	c.drops = func(from *testNode, message wire.Message) bool {
		response, isResponse := message.(*wire.DiffResponse)
		if isResponse && from != leader {
			response.Body = nil
			declinedCount++
		}
		return isResponse && declinedCount == 0 && response.Sequence > 1
	}
	c.wipe(learner)
	c.start(learner)
	c.advance(2 * time.Second)
	c.waitForVoters(c.primary, 1, 2, 3)
	c.requireEqualReplicas(300, 1, 2, 3, 4)
	require.Positive(t, declinedCount)
}
