package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestStandbyDiskShortageOutlastsShardElection(t *testing.T) {
	table := make(shardTable, 1)
	table.record(1, &wire.ShardReport{Term: 1, IsStandbyDiskSpaceLow: new(true)}, 0)
	table.record(2, &wire.ShardReport{Term: 2}, 0)
	require.True(t, table[0].isStandbyDiskSpaceLow)
	table.record(2, &wire.ShardReport{Term: 2, IsStandbyDiskSpaceLow: new(false)}, 0)
	require.False(t, table[0].isStandbyDiskSpaceLow)
}

func TestReportOfFormerProcessNamesNoShardLeader(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	leader, reporter := s.getLeader(), s.nodes[2]
	require.NotSame(t, leader, reporter)
	s.report(10, 10, nil)
	require.Empty(t, leader.agent.leader.monitor.shards.Leaderless)

	s.restart(reporter)
	s.advance(timing.ShardReportTimeout / 2)
	s.requireDead(leader)
	require.Len(t, leader.agent.leader.monitor.shards.Leaderless, testShardCount)

	s.report(10, 10, nil)
	require.Empty(t, leader.agent.leader.monitor.shards.Leaderless)
}
