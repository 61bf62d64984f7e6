package shard

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// syncedLimit keeps a checkpoint from depending on entries that a leader has applied, and its own log lacks (S2).
// Otherwise a restart would find tables that are ahead of the log, as in a copy of a running node. The zero value is ready for use.
type syncedLimit struct {
	// The replica had applied sampledTimestamp at sampledIndex, which was not durable then.
	sampledIndex     uint64
	sampledTimestamp kv.Timestamp
	limit            kv.Timestamp
}

// update takes the replica's applied position and durable index, and returns the highest timestamp for a checkpoint.
func (s *syncedLimit) update(appliedIndex, durableIndex uint64, applied kv.Timestamp) kv.Timestamp {
	if s.sampledIndex <= durableIndex {
		// A mark at the sampled timestamp itself can have a later position.
		*s = syncedLimit{appliedIndex, applied, max(s.sampledTimestamp, 1) - 1}
	}
	if appliedIndex <= durableIndex {
		return kv.MaxTimestamp
	}
	return s.limit
}
