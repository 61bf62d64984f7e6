package shard_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// A gateway acknowledges the answer to a prepare without an epoch, which would show it the fence.
func TestFencedShardRefusesRepeatedPrepare(t *testing.T) {
	c := newCluster(t, 1)
	prepare := c.newPrepare(newPut("key", "1"))
	for _, isRepeated := range []bool{false, true} {
		vote := c.requestVote(prepare)
		c.requireVote(vote, committed, noFailure)
		require.Equal(t, isRepeated, vote.IsRepeated)
	}
	c.setRole(c.primary, wire.Role_ROLE_FENCED_PRIMARY)
	c.advance(time.Second)
	c.requireVote(c.requestVote(prepare), wire.TxnState_TXN_STATE_UNKNOWN, wire.Failure_FAILURE_WRONG_MODE)
	c.requireVote(c.requestVote(newQuery(prepare)), committed, noFailure)
}

// The followers' acknowledgments of the vote may have been sent before the second prepare, and before a fence.
// See journal/bugs/repeat-joins-commit-after-fence.md.
func TestVoteForJoinedPrepareIsRepeated(t *testing.T) {
	c := newCluster(t, 1)
	leader, prepare := c.waitForLeader(c.primary), c.newPrepare(newPut("key", "1"))
	leader.worker.Receive(leader.id, prepare.CloneVT())
	vote := c.requestVote(prepare)
	c.requireVote(vote, committed, noFailure)
	var failure error
	if !vote.IsRepeated {
		failure = errors.New("the vote for the joined prepare is not marked as repeated")
	}
	knownissue.RequireFailure(t, "is not marked as repeated$", failure)
}
