package multiraft

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/wal"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

// A replica ID is a node ID followed by a 48-bit generation. A node that loses
// or drops a replica never uses its generation again.
const (
	generationBits    = 48
	initialGeneration = 1
)

// initialTerm is the term of a bootstrapped log. No leader has it.
const initialTerm = 1

// NewReplicaID returns the ID of node's replica with the low 48 bits of generation.
func NewReplicaID(node kv.NodeID, generation uint64) uint64 {
	return uint64(node)<<generationBits | generation&(1<<generationBits-1)
}

// NodeOfReplica returns the node that hosts the replica with the given ID.
func NodeOfReplica(replicaID uint64) kv.NodeID { return kv.NodeID(replicaID >> generationBits) }

// Bootstrap returns the log batch that creates self's replica of a new group
// whose voters are nodes. Only the initialization of a deployment may write it.
func Bootstrap(group kv.ShardID, self kv.NodeID, nodes []kv.NodeID) wal.Batch {
	position := &wire.LogPosition{Index: 1, Term: initialTerm}
	for _, node := range nodes {
		position.Voters = append(position.Voters, NewReplicaID(node, initialGeneration))
	}
	return wal.Batch{
		Updates: []wal.Update{{
			Group:     group,
			Reset:     &wal.Reset{ReplicaID: NewReplicaID(self, initialGeneration), Index: position.Index, Term: position.Term},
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
