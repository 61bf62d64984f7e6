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
