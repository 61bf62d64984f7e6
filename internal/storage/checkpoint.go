package storage

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// changeBatchCount is the number of changes whose cache misses overlap. It also
// bounds how long a checkpoint holds the row cache's mutex.
const changeBatchCount = 32

// maxColdCounterCount bounds the keys that a checkpoint collects for TakeColdCounters.
const maxColdCounterCount = 2048

// A delta is small if it has fewer bytes than both bounds. maxSmallDeltaBytes is well below a
// busy shard's delta, so that waiting for it does not raise the worst case of memory or replay time.
const (
	baseBytesPerSmallDeltaByte = 48
	maxSmallDeltaBytes         = 5 << 20
)

// IsDeltaSmall reports whether a later checkpoint would save much work. The compaction that
// follows a number of checkpoints rewrites as much of a large base however small they are.
func (s *Store) IsDeltaSmall() bool {
	return int64(s.delta.byteCount) < min(s.view.estimatedBytes/baseBytesPerSmallDeltaByte, maxSmallDeltaBytes)
}

// Checkpoint is a job that moves the oldest commits of the delta into the base.
type Checkpoint struct {
	base  Base
	cache *rowCache
	delta frozenDelta
	meta  []Meta
	// encoders return further metadata.
	encoders []func() Meta
	// pins are the snapshots at the checkpoint's timestamp that must survive restarts.
	pins    []*PinnedSnapshot
	archive archiveUpdate

	// view is the base after the write.
	view         View
	coldCounters [][]byte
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
	c := &Checkpoint{base: s.base, cache: s.cache, delta: s.freezeDelta(at), meta: meta}
	// A checkpoint at timestamp zero must not undo an interrupted copy.
	c.archive = archiveUpdate{previous: s.archive, mayHaveUnlistedSegments: s.mayHaveUnlistedSegments && at > 0}
	for _, pinned := range s.pins {
		if pinned.needsBasePin(at) {
			c.pins = append(c.pins, pinned)
		}
	}
	if s.options.RowCacheBytes > 0 {
		c.coldCounters = make([][]byte, 0, min(s.delta.countCommitsUpTo(at), maxColdCounterCount))
	}
	return c
}

// AddMeta adds a metadata entry that takes too long to encode on the event loop. Run calls encode.
func (c *Checkpoint) AddMeta(encode func() Meta) { c.encoders = append(c.encoders, encode) }

// Run writes the coalesced changes and the metadata, atomically and durably. It blocks.
func (c *Checkpoint) Run() error {
	for _, encode := range c.encoders {
		c.meta = append(slices.Clip(c.meta), encode())
	}
	c.delta.sortInBackground()
	err := c.write()
	for _, pinned := range c.pins {
		if err == nil {
			err = c.base.Pin(pinned.name, c.view)
		}
	}
	if err == nil && c.archive.mayHaveUnlistedSegments {
		err = c.archive.next.deleteUnlistedSegments(c.base)
	}
	if err != nil {
		return fmt.Errorf("checkpoint at %v: %w", c.delta.upTo, err)
	}
	return nil
}

func (c *Checkpoint) write() error {
	// A checkpoint at timestamp zero has no rows, and must not undo an interrupted copy.
	if c.delta.after == 0 && c.delta.upTo > 0 {
		if err := deletePartialCopy(c.base); err != nil {
			return err
		}
	}
	batch, err := c.base.NewBatch(true)
	if err != nil {
		return err
	}
	defer batch.Abort()
	// Rows that enter the cache from now on include this checkpoint (FinishLoad).
	updatesCache := !c.cache.isEmpty()
	cursor := c.delta.newCursor(kv.Range{})
	for changes := cursor.nextBatch(make([]Change, changeBatchCount)); len(changes) > 0; changes = cursor.nextBatch(changes) {
		if updatesCache {
			c.cache.update(changes)
		}
		for _, change := range changes {
			if err := batch.Append(change); err != nil {
				return err
			}
			if change.Kind == kv.Add && len(c.coldCounters) < cap(c.coldCounters) {
				c.coldCounters = append(c.coldCounters, bytes.Clone(change.Key))
			}
		}
	}
	meta, err := c.archive.writeSegments(c.base, c.meta)
	if err != nil {
		return err
	}
	if err := batch.Commit(c.delta.upTo, meta); err != nil {
		return err
	}
	if c.view, err = c.base.NewView(); err != nil {
		return err
	}
	if isPartial, err := isPartialCopy(c.view); isPartial || err != nil {
		c.view = emptyView{c.view}
		return err
	}
	return nil
}

// FinishCheckpoint switches reads to the new base and frees the commits it holds.
func (s *Store) FinishCheckpoint(c *Checkpoint) {
	// The total of a later Add must include the commits that the base is taking over.
	s.updateIndex()
	s.view.release()
	s.view = newSharedView(c.view)
	s.delta.trim(s.view.timestamp)
	for _, pinned := range c.pins {
		pinned.isDurable = true
	}
	s.rebasePins()
	s.coldCounters = c.coldCounters
	s.archive, s.mayHaveUnlistedSegments = c.archive.next, s.mayHaveUnlistedSegments && !c.archive.mayHaveUnlistedSegments
	s.counters.ArchivedBytes += c.archive.archivedBytes
	s.counters.RecordBytes += c.archive.recordBytes
	if !s.versionsUsed {
		s.versions = nil
	}
	if s.versions != nil {
		s.versions.trim()
	}
	s.versionsUsed = false
}
