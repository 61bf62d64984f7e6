package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Only a shard's replica has its history, and a primary without a cut ships nothing before it has compared that (H3).
// So each cut is replicated with every shard's digest and incarnation, which the holder of an outage log presents instead (O3).

// buildCutProof returns wire.ControlRecord.CutProof for cut, or nil if no matched vector covers cut.
func (m *shardMonitor) buildCutProof(cut uint64) *wire.CutProof {
	vector := m.matcher.matched
	if vector.GetTimestamp() < cut || vector == nil || !m.hasOutageLogLayout() || !m.state.Allows(version.V5) {
		return nil
	}
	changes, stored := &wire.CutProof{Cut: cut}, m.group.machine.CutProof.GetProofs()
	for shard, digest := range vector.Digests {
		incarnationID := m.loggedTable[shard].GetLastIncarnationId()
		if shard >= len(stored) || stored[shard].Digest != digest || stored[shard].IncarnationId != incarnationID {
			changes.Shards = append(changes.Shards, uint32(shard))
			changes.Proofs = append(changes.Proofs, &wire.ShardProof{Digest: digest, IncarnationId: incarnationID})
		}
	}
	return changes
}

// applyCutProof replaces the proofs of machine and modifies none, because states share them.
func applyCutProof(machine *wire.ControlSnapshot, changes *wire.CutProof) {
	if machine.CutProof == nil {
		machine.CutProof = &wire.CutProof{}
		for range machine.State.Shards {
			machine.CutProof.Proofs = append(machine.CutProof.Proofs, &wire.ShardProof{})
		}
	}
	machine.CutProof.Cut = changes.Cut
	for index, shard := range changes.Shards {
		machine.CutProof.Proofs[shard] = changes.Proofs[index]
	}
}

// findShardProof returns the proof of the history of shard up to cut, or nil.
func (g *group) findShardProof(shard kv.ShardID, cut uint64) *wire.ShardProof {
	if proof := g.machine.CutProof; proof != nil && proof.Cut >= cut {
		return proof.Proofs[shard]
	}
	return nil
}
