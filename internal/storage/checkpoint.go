package storage

import (
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/kv"
)

// Checkpoint is a job that moves the oldest commits of the delta into the base.
type Checkpoint struct {
	base  Base
	cache *rowCache
	delta frozenDelta
	meta  []Meta
	// view is the base after the write.
	view View
}

// BeginCheckpoint raises the checkpoint timestamp to at, which may equal the
// current one. No commit at or below at may arrive later, and no other checkpoint
// may be running. The caller must not change meta, must call Run once and, if it
// succeeds, FinishCheckpoint. After a failure the Store can only be closed.
func (s *Store) BeginCheckpoint(at kv.Timestamp, meta []Meta) *Checkpoint {
	if at < s.checkpointTimestamp {
		panic(fmt.Sprintf("storage: checkpoint at %v is below the checkpoint timestamp %v", at, s.checkpointTimestamp))
	}
	s.checkpointTimestamp = at
	return &Checkpoint{base: s.base, cache: s.cache, delta: s.freezeDelta(at), meta: meta}
}

// Run writes the coalesced changes and the metadata, atomically and durably. It blocks.
func (c *Checkpoint) Run() error {
	if err := c.write(); err != nil {
		return fmt.Errorf("checkpoint at %v: %w", c.delta.upTo, err)
	}
	return nil
}

func (c *Checkpoint) write() error {
	batch, err := c.base.NewBatch(true)
	if err != nil {
		return err
	}
	defer batch.Abort()
	// Rows that enter the cache from now on include this checkpoint (FinishLoad).
	updatesCache := !c.cache.isEmpty()
	var updates []Change
	cursor := c.delta.newCursor(kv.Range{})
	for change, ok := cursor.next(); ok; change, ok = cursor.next() {
		if err := batch.Append(change); err != nil {
			return err
		}
		if updatesCache {
			updates = append(updates, change)
		}
		if len(updates) == cacheUpdateCount {
			c.cache.update(updates)
			updates = updates[:0]
		}
	}
	c.cache.update(updates)
	if err := batch.Commit(c.delta.upTo, c.meta); err != nil {
		return err
	}
	c.view, err = c.base.NewView()
	return err
}

// FinishCheckpoint switches reads to the new base and frees the commits it holds.
func (s *Store) FinishCheckpoint(c *Checkpoint) {
	s.view.release()
	s.view = newSharedView(c.view)
	s.delta.trim(s.view.timestamp)
	if !s.versionsUsed {
		s.versions = nil
	}
	if s.versions != nil {
		s.versions.trim()
	}
	s.versionsUsed = false
}
