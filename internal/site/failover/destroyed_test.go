package failover

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestShardIsNotDestroyedWhileAPreviousVoterSurvives(t *testing.T) {
	rejoin := &transition{
		Observation: Observation{Shards: Shards{Leaderless: []kv.ShardID{0, 1}}},
		state:       &wire.SiteState{LostNodes: []uint32{5}, Shards: []*wire.Placement{{Nodes: []uint32{5}, PreviousVoters: []uint32{4}}, {Nodes: []uint32{5}}}},
	}
	if rejoin.recordDestroyedShards(); !slices.Equal(rejoin.state.DestroyedShards, []uint32{1}) {
		t.Errorf("shards %v are destroyed, expected only shard 1", rejoin.state.DestroyedShards)
	}
}
