package multiraft

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// initialGeneration is in the IDs of the replicas that Bootstrap creates.
const initialGeneration = 1

// NewInitialPosition returns the position after which the log of Bootstrap starts.
func NewInitialPosition(nodes []kv.NodeID) *wire.LogPosition {
	position := &wire.LogPosition{Index: 1, Term: recovery.InitialTerm}
	for _, node := range nodes {
		position.Voters = append(position.Voters, kv.NewReplicaID(node, initialGeneration))
	}
	return position
}

// Bootstrap returns the log batch that creates self's replica of a new group
// whose voters are nodes. Only the initialization of a deployment may write it.
func Bootstrap(group kv.ShardID, self kv.NodeID, nodes []kv.NodeID) wal.Batch {
	position := NewInitialPosition(nodes)
	return wal.Batch{
		Updates: []wal.Update{{
			Group:     group,
			Reset:     &wal.Reset{ReplicaID: kv.NewReplicaID(self, initialGeneration), Index: position.Index, Term: position.Term},
			HardState: &wal.HardState{Term: position.Term, Commit: position.Index},
		}},
		Metadata: []wal.Metadata{{Key: formatInitialPositionKey(group), Value: wire.Marshal(position)}},
	}
}

func formatInitialPositionKey(group kv.ShardID) string { return fmt.Sprintf("raft/initial/%d", group) }

// loadInitialPosition returns where a replica without a snapshot starts.
func loadInitialPosition(log wal.Log, group kv.ShardID) (*wire.LogPosition, error) {
	position := &wire.LogPosition{}
	if err := position.UnmarshalVT(log.GetMetadata(formatInitialPositionKey(group))); err != nil {
		return nil, fmt.Errorf("decode the initial position of group %d: %w", group, err)
	}
	return position, nil
}
