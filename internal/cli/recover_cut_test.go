package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestCutObstacleNeedsTablesClearlyAboveTheBestSurvivor(t *testing.T) {
	newReplica := func(shard uint32, floorUnixMs, completeUnixMs int64) *pb.SurvivingReplica {
		return &pb.SurvivingReplica{
			Shard: shard, FloorTimestamp: uint64(floorUnixMs), FloorUnixMs: floorUnixMs, CompleteTimestamp: uint64(completeUnixMs), CompleteUnixMs: completeUnixMs,
		}
	}
	healthy, outdated := newReplica(0, 9000, 20000), newReplica(1, 1000, 4000)
	require.Empty(t, describeCutObstacle(nil))
	require.Equal(t, "the best surviving replica of shard 1 is 5s behind the tables of shard 0", describeCutObstacle([]*pb.SurvivingReplica{healthy, outdated}))
	require.Empty(t, describeCutObstacle([]*pb.SurvivingReplica{healthy, outdated, newReplica(1, 1000, 9000)}))
	require.Empty(t, describeCutObstacle([]*pb.SurvivingReplica{healthy, newReplica(1, 1000, 8900)}), "the end of its log may close the gap")
}

func TestShardIsEmptyOnlyWithoutAnyInitializedReplica(t *testing.T) {
	replicas := []*pb.SurvivingReplica{{Shard: 0, IsEmpty: true}, {Shard: 1, IsEmpty: true}, {Shard: 1}, {Shard: 2}}
	require.Equal(t, []uint32{0}, listEmptyShards(replicas))
}
