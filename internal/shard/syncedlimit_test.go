package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/shard/shardstate"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

func TestTablesOfLeaderWithStalledLogStayBehindThatLog(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.waitForLeader(c.primary)
	leader.isLogStalled = true
	c.commit(newPut("key", "1"))
	c.advance(2 * timing.IdleCheckpointInterval)
	require.Positive(t, leader.stats.CheckpointCount.Load())
	c.crash(leader)

	base, err := leader.engine.OpenBase(0)
	require.NoError(t, err)
	store, metadata, err := storage.Open(base, storage.Options{})
	require.NoError(t, err)
	_, position, err := shardstate.Open(store, metadata, &wire.Scratch{})
	require.NoError(t, err)
	logged, _ := leader.log.GetGroup(0)
	require.LessOrEqual(t, position.GetIndex(), logged.LastIndex)
}
