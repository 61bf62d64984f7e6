package control

import (
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

// floorTable holds the latest rollback floor of each replica that has sent one.
type floorTable map[replicaKey]floorEntry

type replicaKey struct{ node, shard uint32 }

type floorEntry struct {
	*wire.RollbackFloors_Replica
	fenceID    uint64
	receivedAt time.Duration
}

func (n *nodeView) recordRollbackFloors(from kv.NodeID, floors *wire.RollbackFloors) {
	if n.state.FindMember(uint32(from)).GetSite() != n.state.Site {
		return
	}
	if n.floors == nil {
		n.floors = floorTable{}
	}
	for _, replica := range floors.Replicas {
		if int(replica.Shard) < len(n.state.Shards) {
			n.floors[replicaKey{uint32(from), replica.Shard}] = floorEntry{replica, floors.FenceId, n.env.Now()}
		}
	}
}

// listSurvivingReplicas describes this node's replicas.
func (n *nodeView) listSurvivingReplicas() (replicas []*pb.SurvivingReplica) {
	for shard := range n.state.Shards {
		entry, isKnown := n.floors[replicaKey{uint32(n.config.Self), uint32(shard)}]
		if isKnown && n.env.Now()-entry.receivedAt < timing.RollbackFloorsTimeout {
			replicas = append(replicas, &pb.SurvivingReplica{
				Shard: entry.Shard, FloorTimestamp: entry.Floor, FloorUnixMs: time.Unix(0, entry.FloorWallTime).UnixMilli(),
				CompleteTimestamp: entry.CompleteUpTo, CompleteUnixMs: time.Unix(0, entry.CompleteWallTime).UnixMilli(), IsEmpty: entry.IsEmpty,
			})
		}
	}
	return replicas
}

// assessRollback aggregates how far the shards of a fenced primary can go back.
func (m *shardMonitor) assessRollback() failover.Rollback {
	fence := m.state.Fence
	if !fence.GetHasRecoveredShards() {
		// The step that records the first recovered shard in the fence would otherwise fork at once, even below a checkpoint.
		return failover.Rollback{IsFloorUnknown: true}
	}
	var rollback failover.Rollback
	for index := range m.table {
		entry := &m.table[index]
		// A replica that is down and cannot follow the fork is repaired from the others when it returns.
		for _, node := range slices.Concat(entry.GetSynchronized(), []uint32{uint32(entry.leader)}) {
			switch floor := m.floors[replicaKey{node, uint32(index)}]; {
			case floor.fenceID != fence.Id:
				rollback.IsFloorUnknown = rollback.IsFloorUnknown || !m.detector.IsDead(kv.NodeID(node))
			case kv.Timestamp(floor.Floor) > rollback.Floor:
				rollback.Floor, rollback.FloorShard = kv.Timestamp(floor.Floor), kv.ShardID(index)
			}
		}
	}
	return rollback
}
