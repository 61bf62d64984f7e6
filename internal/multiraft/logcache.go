package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Applied entries stay in memory for followers that are slightly behind.
const (
	// These bound a replica's share of Host.SetCacheBytes.
	minCachedBytes = 128 << 10
	maxCachedBytes = 1 << 20
	// cachedBytesPerEntry bounds the number of small entries, each of which retains the frame that it arrived in.
	cachedBytesPerEntry = 4 << 10
)

// SetCacheBytes sets the memory for the applied entries of all replicas. Each keeps a minimum.
func (h *Host) SetCacheBytes(byteCount int) { h.cacheBytes = byteCount }

func (s *resources) getReplicaCacheBytes() int {
	return min(max(s.cacheBytes/max(s.replicaCount, 1), minCachedBytes), maxCachedBytes)
}

// logCache is a replica's raft.Storage. It never reads the disk: for entries
// that are only there, it reports ErrCompacted and records the miss. The library
// then skips that follower, and the replica loads the entries in the background.
type logCache struct {
	initialState      wal.HardState
	initialMembership *wire.LogPosition

	// first and last bound the durable entries, inclusive.
	first, last uint64
	terms       []wal.TermStart
	// recent ends at last, and includes every entry that is not applied.
	recent      []*raftpb.Entry
	recentBytes int

	// loaded is a run of entries below recent, read back from disk.
	loaded []*raftpb.Entry
	// missedIndex is the start of the last request that found nothing, or zero.
	missedIndex uint64
	// isLoading is set while the replica is in its host's loadQueue, or reading.
	isLoading bool
	window    catchUpWindow
}

// loadLogCache reads the entries after applied from disk.
func loadLogCache(log wal.Log, state wal.GroupState, applied *wire.LogPosition) (*logCache, error) {
	cache := &logCache{
		initialState: state.HardState, initialMembership: applied,
		first: state.FirstIndex, last: applied.Index, terms: slices.Clone(state.Terms),
	}
	const readBytes = 16 << 20
	for cache.last < state.LastIndex {
		entries, err := log.ReadEntries(state.Group, cache.last+1, state.LastIndex, readBytes)
		if err != nil {
			return nil, err
		}
		cache.appendRecent(newRaftEntries(entries))
	}
	return cache, nil
}

// findTerm returns the term of the entry at index, or zero if terms starts later.
func findTerm(terms []wal.TermStart, index uint64) uint64 {
	for _, start := range slices.Backward(terms) {
		if start.Index <= index {
			return start.Term
		}
	}
	return 0
}

func (c *logCache) getRecentStart() uint64 { return c.last + 1 - uint64(len(c.recent)) }

// appendDurable adds entries, replacing any at or above the first one's index.
func (c *logCache) appendDurable(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if start := entries[0].GetIndex(); start <= c.last {
		keptCount := start - c.getRecentStart()
		for _, entry := range c.recent[keptCount:] {
			c.recentBytes -= len(entry.Data)
		}
		// The library may still hold slices of the replaced entries.
		c.recent = slices.Clip(c.recent[:keptCount])
		c.terms = slices.DeleteFunc(c.terms, func(term wal.TermStart) bool { return term.Index >= start })
	}
	for _, entry := range entries {
		if len(c.terms) == 0 || c.terms[len(c.terms)-1].Term != entry.GetTerm() {
			c.terms = append(c.terms, wal.TermStart{Index: entry.GetIndex(), Term: entry.GetTerm()})
		}
	}
	c.appendRecent(entries)
}

func (c *logCache) appendRecent(entries []*raftpb.Entry) {
	for _, entry := range entries {
		c.recentBytes += len(entry.Data)
		c.last = entry.GetIndex()
	}
	c.recent = append(c.recent, entries...)
}

// evictApplied drops the oldest entries up to applied while the cache is over limitBytes.
func (c *logCache) evictApplied(applied uint64, limitBytes int) {
	evictedCount, limitCount := 0, limitBytes/cachedBytesPerEntry
	for c.getRecentStart() <= applied && (len(c.recent) > limitCount || c.recentBytes > limitBytes) {
		c.recentBytes -= len(c.recent[0].Data)
		c.recent = c.recent[1:]
		evictedCount++
	}
	if evictedCount > limitCount {
		c.recent = slices.Clone(c.recent) // frees the array that a replay filled
	}
}

// InitialState implements raft.Storage.
func (c *logCache) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := c.initialState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit},
		&raftpb.ConfState{Voters: c.initialMembership.Voters, Learners: c.initialMembership.Learners, AutoLeave: new(false)}, nil
}

// Entries implements raft.Storage.
func (c *logCache) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	var run []*raftpb.Entry
	switch {
	case low >= c.getRecentStart():
		run = c.recent[low-c.getRecentStart():]
	case len(c.loaded) > 0 && low >= c.loaded[0].GetIndex() && low <= c.loaded[len(c.loaded)-1].GetIndex():
		run = c.loaded[low-c.loaded[0].GetIndex():]
	default:
		c.missedIndex = low
		return nil, raft.ErrCompacted
	}
	run = run[:min(uint64(len(run)), high-low)]
	var totalBytes uint64
	for i, entry := range run {
		if totalBytes += uint64(len(entry.Data)); totalBytes > maxBytes && i > 0 {
			return slices.Clip(run[:i]), nil
		}
	}
	return slices.Clip(run), nil
}

// Term implements raft.Storage.
func (c *logCache) Term(index uint64) (uint64, error) {
	switch {
	case index+1 < c.first:
		return 0, raft.ErrCompacted
	case index > c.last:
		return 0, raft.ErrUnavailable
	}
	return findTerm(c.terms, index), nil
}

// FirstIndex implements raft.Storage.
func (c *logCache) FirstIndex() (uint64, error) { return c.first, nil }

// LastIndex implements raft.Storage.
func (c *logCache) LastIndex() (uint64, error) { return c.last, nil }

// Snapshot implements raft.Storage. Snapshots do not go through the library.
func (c *logCache) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
