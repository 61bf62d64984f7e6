package actor_test

import (
	"slices"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestWorkersGetEqualNumbersOfLeadersAndOfFollowers(t *testing.T) {
	const nodeCount, self = 6, 1
	state := &wire.SiteState{}
	for shard := range uint32(64) {
		state.Shards = append(state.Shards, &wire.Placement{Nodes: []uint32{shard%nodeCount + 1, (shard+1)%nodeCount + 1, (shard+2)%nodeCount + 1}})
	}
	for workerCount := 1; workerCount <= 16; workerCount++ {
		assignment := actor.NewAssignment(self, state, workerCount)
		for rank := range 3 {
			counts := make([]int, workerCount)
			for shard, placement := range state.Shards {
				// A shard that is placed here later needs a worker too.
				if count := &counts[assignment.GetWorker(kv.ShardID(shard))-actor.FirstWorker]; placement.Nodes[rank] == self {
					*count++
				}
			}
			if slices.Max(counts)-slices.Min(counts) > 1 {
				t.Errorf("the workers have %v replicas of rank %d", counts, rank)
			}
		}
	}
}
