package kv

// ReplicaGenerationBits is the size of the generation that follows the node ID in a
// replica's Raft ID. A node that loses or drops a replica never uses its generation again.
const ReplicaGenerationBits = 48

// NewReplicaID returns the ID of node's replica with the low ReplicaGenerationBits of generation.
func NewReplicaID(node NodeID, generation uint64) uint64 {
	return uint64(node)<<ReplicaGenerationBits | generation&(1<<ReplicaGenerationBits-1)
}

// NodeOfReplica returns the node that hosts the replica with the given ID.
func NodeOfReplica(replicaID uint64) NodeID { return NodeID(replicaID >> ReplicaGenerationBits) }
