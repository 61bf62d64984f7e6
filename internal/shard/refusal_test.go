package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A write that follows the refused transaction must not precede, in the commit order, the one that made it fail (C9).
func TestWriteAfterAbortVotesAboveRefusalOfOtherShard(t *testing.T) {
	c, leader := startWithRow(t)
	reader, writer := c.newCrossShardPrepare(), c.newPrepare(newPut("key", "1"))
	reader.ReadKeys = [][]byte{[]byte("key")}
	c.requireVote(c.requestVote(reader), prepared, wire.Failure_FAILURE_NONE)
	refusalTimestamp := c.issueTimestamp() + 7
	c.send(leader, &wire.Decide{
		IdHigh: reader.IdHigh, IdLow: reader.IdLow, Fingerprint: reader.Fingerprint, Timeline: reader.Timeline, RefusalTimestamp: uint64(refusalTimestamp),
	})
	require.Greater(t, c.requireVote(c.requestVote(writer), committed, wire.Failure_FAILURE_NONE), refusalTimestamp)
}

func TestRefusalReportsItsTimestamp(t *testing.T) {
	c, _ := startWithRow(t)
	commitTimestamp := c.commit(newPut("key", "1"))
	request := c.newCrossShardPrepare()
	request.Conditions = newAbsentCondition("key")
	refusalTimestamp := c.requireVote(c.requestVote(request), aborted, wire.Failure_FAILURE_CONDITION)
	require.Greater(t, refusalTimestamp, commitTimestamp)
	require.GreaterOrEqual(t, kv.Timestamp(c.requestVote(newQuery(request)).Timestamp), refusalTimestamp)
	require.GreaterOrEqual(t, kv.Timestamp(c.requestVote(request).Timestamp), refusalTimestamp)
}

// requestCheck returns the verdict on check in the state at the timestamp at.
func (c *testCluster) requestCheck(check *wire.Prepare, at kv.Timestamp) *wire.Vote {
	read := c.newRead("", at)
	read.Keys, read.Check = nil, check
	c.send(c.waitForLeader(c.primary), read)
	return take[*wire.ReadResult](c).GetCheck()
}

func TestCheckSeesOnlyCommitsUpToItsTimestamp(t *testing.T) {
	c, _ := startWithRow(t)
	first := c.commit(newPut("counter", "5"))
	second := c.commit(newPut("flag", "on"), newAdd("counter", kv.UnboundedOperand(-5)))
	for failure, check := range map[wire.Failure]*wire.Prepare{
		wire.Failure_FAILURE_CONDITION:     {Conditions: newAbsentCondition("flag")},
		wire.Failure_FAILURE_OUT_OF_BOUNDS: {Mutations: kv.Mutations(nil).Append(newAdd("counter", kv.Operand{Amount: -1, Maximum: 9}))},
		wire.Failure_FAILURE_CONFLICT:      {StartTimestamp: uint64(first), ReadKeys: [][]byte{[]byte("counter")}},
	} {
		verdict := c.requestCheck(check, second-1)
		require.NotNil(t, verdict)
		require.Equal(t, noFailure, verdict.Failure)
		require.Equal(t, failure, c.requestCheck(check, second).GetFailure())
	}
}

func TestCheckWaitsForEarlierVoteAndPrecedesLaterOnes(t *testing.T) {
	c, _ := startWithRow(t)
	writer := c.newCrossShardPrepare(newPut("flag", "on"))
	vote := c.requireVote(c.requestVote(writer), prepared, noFailure)
	at := c.issueTimestamp() + 7
	late := c.newPrepare(newDelete("flag"))
	late.StartTimestamp = uint64(vote)
	require.Nil(t, c.requestCheck(&wire.Prepare{Conditions: newAbsentCondition("flag")}, at))
	c.decide(writer, vote)
	require.Equal(t, wire.Failure_FAILURE_CONDITION, take[*wire.ReadResult](c).GetCheck().GetFailure())
	require.Greater(t, c.requireVote(c.requestVote(late), committed, noFailure), at)
}
