package actor

import (
	"cmp"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Assignment maps a node's shards to its workers. It is immutable.
type Assignment struct {
	// WorkerCount must be positive. With no other field set, all shards are hashed.
	WorkerCount int
	// workers is indexed by shard. It has zero for a shard that is hashed.
	workers []ID
}

// NewAssignment balances the replicas that state places on self. A leader costs several times as much
// as a follower, so the workers get equal numbers of preferred leaders, and of the successors of each other node.
func NewAssignment(self kv.NodeID, state *wire.SiteState, workerCount int) Assignment {
	type replica struct {
		shard, rank int
		leader      uint32
	}
	var replicas []replica
	for shard, placement := range state.Shards {
		if rank := slices.Index(placement.Nodes, uint32(self)); rank >= 0 {
			replicas = append(replicas, replica{shard, rank, placement.Nodes[0]})
		}
	}
	slices.SortStableFunc(replicas, func(left, right replica) int {
		return cmp.Or(cmp.Compare(left.rank, right.rank), cmp.Compare(left.leader, right.leader))
	})
	assignment := Assignment{WorkerCount: workerCount, workers: make([]ID, len(state.Shards))}
	for index, replica := range replicas {
		assignment.workers[replica.shard] = FirstWorker + ID(index%workerCount)
	}
	return assignment
}

// GetWorker returns the worker that hosts shard's replica.
func (a Assignment) GetWorker(shard kv.ShardID) ID {
	if int(shard) < len(a.workers) && a.workers[shard] != 0 {
		return a.workers[shard]
	}
	return FirstWorker + ID(kv.SpreadShard(shard, a.WorkerCount))
}

// Route returns the actors that receive message, as the range [first, end).
func (a Assignment) Route(message wire.Message) (first, end ID) {
	switch message.Kind().Destination() {
	case wire.ToGateway:
		return Gateway, Gateway + 1
	case wire.ToAgent:
		return Agent, Agent + 1
	case wire.ToWorkers:
		return FirstWorker, FirstWorker + ID(a.WorkerCount)
	case wire.ToReplica:
		shard := wire.GetShard(message)
		if shard == kv.ControlGroup {
			return Agent, Agent + 1
		}
		worker := a.GetWorker(shard)
		return worker, worker + 1
	default:
		return Gateway, FirstWorker + ID(a.WorkerCount)
	}
}
