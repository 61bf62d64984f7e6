package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStandbyDiskShortageOutlastsShardElection(t *testing.T) {
	table := make(shardTable, 1)
	table.record(1, &wire.ShardReport{Term: 1, IsStandbyDiskSpaceLow: new(true)}, 0)
	table.record(2, &wire.ShardReport{Term: 2}, 0)
	require.True(t, table[0].isStandbyDiskSpaceLow)
	table.record(2, &wire.ShardReport{Term: 2, IsStandbyDiskSpaceLow: new(false)}, 0)
	require.False(t, table[0].isStandbyDiskSpaceLow)
}
