package storage

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// NewVolatileStore returns a Store without a base. It orders commits, and cannot read rows or checkpoint.
func NewVolatileStore() *Store { return &Store{} }

// DiscardCommits makes a volatile Store drop the commits at or below timestamp, including those that arrive later.
func (s *Store) DiscardCommits(timestamp kv.Timestamp) {
	s.checkpointTimestamp = max(s.checkpointTimestamp, timestamp)
	s.delta.trim(timestamp)
}
