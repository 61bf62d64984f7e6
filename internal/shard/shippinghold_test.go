package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A rolled-back participant may have given the transaction another outcome than its standby has (H8).
func TestUncheckedDecisionIsShippedOnlyAfterChallenge(t *testing.T) {
	c := newCluster(t, 1)
	prepare := c.newCrossShardPrepare(newPut("key", "1"))
	vote := c.requireVote(c.requestVote(prepare), wire.TxnState_TXN_STATE_PREPARED, noFailure)
	leader := c.waitForLeader(c.primary)
	c.send(leader, &wire.Decide{
		IdHigh: prepare.IdHigh, IdLow: prepare.IdLow, Fingerprint: prepare.Fingerprint, Timeline: prepare.Timeline, CommitTimestamp: uint64(vote), IsUnchecked: true,
	})
	c.advance(3 * time.Second)
	require.False(t, c.isShipped(vote))

	c.primary.progress.AnsweredRequests = []uint64{leader.report.ChallengeRequest}
	c.waitUntil("the commit is shipped", 5*time.Second, func() bool { return c.isShipped(vote) })
}
