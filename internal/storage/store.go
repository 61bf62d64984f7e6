// Package storage holds the rows of one shard replica. A Store is a
// multi-version in-memory delta and a row cache over a durable, single-version
// Base.
//
// Two timestamps divide the data. The base holds every commit at or below the
// base timestamp, and the delta every commit above it. Reads are allowed at or
// above the checkpoint timestamp. The two are equal except between
// BeginCheckpoint and FinishCheckpoint.
//
// A Store belongs to one event loop and never blocks. Work that needs the base
// is a job (Load, Scan, Checkpoint) whose Run method is called on any other
// goroutine. A job holds a View of the base and append-only delta segments, so
// later writes cannot affect it. The package starts no goroutines, reads no
// clock, and its results do not depend on hash or map order.
package storage

import (
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Options configures a Store.
type Options struct {
	// RowCacheBytes bounds the rows cached from the base.
	// The memory is allocated as reads miss, so a replica that serves no reads uses none.
	RowCacheBytes int
}

// Store is the storage of one shard replica. It is not safe for concurrent use.
type Store struct {
	base    Base
	options Options
	// view is the base as of the last finished checkpoint.
	view                *sharedView
	checkpointTimestamp kv.Timestamp
	delta               delta
	// versions is built by an IndexBuild or the first point read, and dropped after a checkpoint
	// interval without one, so followers avoid its cost.
	versions     *versionIndex
	versionsUsed bool
	// unindexedBytes bounds the newest mutations that versions lacks.
	unindexedBytes int
	// indexBuild is the running build whose segments are still the delta's, or nil.
	indexBuild *IndexBuild
	cache      *rowCache
	gaps       *gapCache
	pins       []*PinnedSnapshot
	// coldCounters are keys that the last checkpoint added to and the row cache lacks.
	coldCounters [][]byte
	archive      archive
	// mayHaveUnlistedSegments makes the next checkpoint look for the segments of an interrupted checkpoint or Import.
	mayHaveUnlistedSegments bool
	counters                CommitCounters
}

// Open returns a Store over base and all metadata, ascending by Key. It blocks.
// On success the Store owns base.
func Open(base Base, options Options) (*Store, []Meta, error) {
	view, err := base.NewView()
	if err != nil {
		return nil, nil, fmt.Errorf("open base view: %w", err)
	}
	meta, err := view.ReadMeta()
	if err != nil {
		view.Close()
		return nil, nil, fmt.Errorf("read checkpoint metadata: %w", err)
	}
	if slices.ContainsFunc(meta, isPartialCopyMarker) {
		view, meta = emptyView{view}, slices.DeleteFunc(meta, isPartialCopyMarker)
	}
	archived, err := decodeArchive(meta)
	if err != nil {
		view.Close()
		return nil, nil, err
	}
	pins, err := openDurablePins(base)
	if err != nil {
		view.Close()
		return nil, nil, fmt.Errorf("open pinned views: %w", err)
	}
	return newStore(base, view, options, pins, archived), meta, nil
}

func newStore(base Base, view View, options Options, pins []*PinnedSnapshot, archived archive) *Store {
	return &Store{
		base:                base,
		options:             options,
		pins:                pins,
		view:                newSharedView(view),
		checkpointTimestamp: view.Timestamp(),
		cache:               newRowCache(options.RowCacheBytes),
		gaps:                new(gapCache),
		archive:             archived,

		mayHaveUnlistedSegments: true,
	}
}

// Close closes the base. It blocks, and no job may be running. Open snapshots
// return ErrClosed from then on.
func (s *Store) Close() error {
	s.view.release()
	for _, pinned := range s.pins {
		pinned.current.Close()
	}
	return s.base.Close()
}

// SetRowCacheBytes changes Options.RowCacheBytes, so that a budget can follow the
// replicas that serve reads.
func (s *Store) SetRowCacheBytes(byteCount int) {
	if byteCount != s.options.RowCacheBytes {
		s.options.RowCacheBytes = byteCount
		s.cache.setCapacity(s.options.RowCacheBytes)
	}
}

// SetServesReads is that of CachingBase. It is initially true.
func (s *Store) SetServesReads(servesReads bool) {
	if base, isCaching := s.base.(CachingBase); isCaching {
		base.SetServesReads(servesReads)
	}
}

// RowCacheBytes returns the memory that the row cache uses.
func (s *Store) RowCacheBytes() int { return s.cache.getChargeBytes() }

// CheckpointTimestamp returns the timestamp below which reads are expired.
func (s *Store) CheckpointTimestamp() kv.Timestamp { return s.checkpointTimestamp }

// DeltaBytes returns the size of the commits that are not yet in the base.
func (s *Store) DeltaBytes() int { return s.delta.byteCount }

// MeasureDeltaMemory returns the memory of those commits, of their index and of their sorted runs.
func (s *Store) MeasureDeltaMemory() int {
	byteCount := cap(s.delta.commits) * int(unsafe.Sizeof(commitReference{}))
	for _, held := range s.delta.segments {
		byteCount += held.measureBytes()
	}
	if s.versions != nil {
		byteCount += s.versions.versions.length*int(unsafe.Sizeof(version{})) + s.versions.newest.measureBytes()
	}
	return byteCount
}

// TakeColdCounters returns up to count counters that recent commits have changed and the row
// cache has room for. A replica that loads them starts to lead with its counters cached.
func (s *Store) TakeColdCounters(count int) [][]byte {
	if s.RowCacheBytes() >= s.options.RowCacheBytes/4*3 {
		s.coldCounters = nil
	}
	keys := s.coldCounters[:min(count, len(s.coldCounters))]
	s.coldCounters = s.coldCounters[len(keys):]
	return keys
}

// Apply copies commit into the delta, unless it is at or below the checkpoint
// timestamp. For one key, Adds may arrive in any order among themselves, but a
// Put or Delete must arrive in timestamp order relative to every mutation.
func (s *Store) Apply(commit kv.Commit) {
	if commit.Timestamp <= s.checkpointTimestamp {
		return
	}
	s.delta.append(commit)
	s.counters.AppliedBytes += uint64(commit.MaxEncodedBytes())
	if s.unindexedBytes += len(commit.Mutations); s.unindexedBytes >= maxUnindexedBytes {
		s.updateIndex()
	}
}

// Commits iterates over the commits in (after, upTo] in commit order. after must
// be at or above the checkpoint timestamp. The slices of a commit are immutable
// and stay valid; the Store must not be changed during the iteration.
func (s *Store) Commits(after, upTo kv.Timestamp) iter.Seq[kv.Commit] {
	return s.delta.listCommitsBetween(after, upTo)
}

// Rollback removes and returns the commits above to, in commit order. to must be
// at or above the checkpoint timestamp.
func (s *Store) Rollback(to kv.Timestamp) []kv.Commit {
	s.detachPins(to + 1)
	removed := slices.Collect(s.Commits(to, kv.MaxTimestamp))
	if len(removed) == 0 {
		return nil
	}
	s.delta.truncate(to)
	s.versions, s.indexBuild, s.gaps = nil, nil, new(gapCache)
	return removed
}

// HasChangedSince reports whether key has a version above since, which must be
// at or above the checkpoint timestamp.
func (s *Store) HasChangedSince(key []byte, since kv.Timestamp) bool {
	newest := s.getVersions().findNewest(key)
	return newest != nil && newest.maxTimestamp > since
}

// HasChangedBetween is HasChangedSince without the versions above upTo.
func (s *Store) HasChangedBetween(key []byte, since, upTo kv.Timestamp) bool {
	versions := s.getVersions()
	for v := versions.findNewest(key); v != nil && v.maxTimestamp > since; v = versions.getVersion(v.previous) {
		if v.maxTimestamp <= upTo || v.timestamp > since && v.timestamp <= upTo {
			return true
		}
	}
	return false
}

func (s *Store) getVersions() *versionIndex {
	if s.updateIndex(); s.versions == nil {
		s.versions = newVersionIndex(&s.delta, s.view.timestamp)
	}
	s.versionsUsed = true
	return s.versions
}

// sharedView counts the references to a View from the Store and its jobs.
type sharedView struct {
	View
	timestamp      kv.Timestamp
	estimatedBytes int64
	referenceCount atomic.Int32
}

func newSharedView(view View) *sharedView {
	return (&sharedView{View: view, timestamp: view.Timestamp(), estimatedBytes: view.EstimateBytes()}).acquire()
}

func (view *sharedView) acquire() *sharedView {
	view.referenceCount.Add(1)
	return view
}

func (view *sharedView) release() {
	if view.referenceCount.Add(-1) == 0 {
		view.Close()
	}
}
