package shardstate

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage"
)

// A checkpoint has commits that are logged after its position (S2). A replica that has installed it
// as a row diff lacks those records, and never gets them if its majority is rolled back meanwhile.
// The commits are then live if the next leader's base has them, and the other replicas must agree with it (H6).

// originKey is the metadata that holds a wire.CheckpointOrigin.
const originKey = "origin"

// GetUnloggedCheckpoint returns the checkpoint timestamp while the applied log has not resolved it, and otherwise zero.
func (s *State) GetUnloggedCheckpoint() kv.Timestamp {
	checkpoint := s.CheckpointTimestamp()
	// A checkpoint can pass the fork of its site's own promotion, but has no commit there.
	if s.staleness != nil || checkpoint <= s.resolved || !s.isOriginKnown() || s.persisted.origin.Timeline != s.mode.Timeline {
		return 0
	}
	return checkpoint
}

// isOriginKnown is false for a checkpoint of the first release, which leaves an earlier origin in the base.
func (s *State) isOriginKnown() bool {
	return kv.Timestamp(s.persisted.origin.GetTimestamp()) == s.CheckpointTimestamp()
}

// differsFromLeader reports whether the base has other unlogged commits than that of the leader which logs next.
func (s *State) differsFromLeader(next *wire.Incarnation) bool {
	isReplay := slices.Contains(s.persisted.origin.GetIncarnationIds(), next.Id)
	if !next.IsAlwaysRecorded || !s.isOriginKnown() || isReplay {
		return false
	}
	return max(s.GetUnloggedCheckpoint(), s.resolved) != max(kv.Timestamp(next.CheckpointTimestamp), s.resolved)
}

// updateOrigin appends the origin of a checkpoint at timestamp whose replay starts at the resolved timestamp s.persisted.resolved.
func (s *State) updateOrigin(metadata []storage.Meta, timestamp kv.Timestamp) []storage.Meta {
	ids, isComplete := s.incarnations.ListIDsFrom(s.persisted.resolved)
	if timestamp <= s.CheckpointTimestamp() || !isComplete {
		return metadata
	}
	s.persisted.origin = &wire.CheckpointOrigin{Timestamp: uint64(timestamp), Timeline: s.persisted.timeline, IncarnationIds: ids}
	return append(metadata, storage.Meta{Key: originKey, Value: wire.Marshal(s.persisted.origin)})
}
