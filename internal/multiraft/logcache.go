package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"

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

// logCache is a replica's consensus.Storage. It never reads the disk: for entries
// that are only there, it returns none and records the miss. The leader
// then skips that follower, and the replica loads the entries in the background.
type logCache struct {
	// first and last bound the durable entries, inclusive.
	first, last uint64
	terms       []wal.TermStart
	// recent ends at last, and includes every entry that is not applied.
	recent      []wal.Entry
	recentBytes int

	// loaded is a run of entries below recent, read back from disk.
	loaded []wal.Entry
	// missedIndex is the start of the last request that found nothing, or zero.
	missedIndex uint64
	// isLoading is set while the replica is in its host's loadQueue, or reading.
	isLoading bool
	window    catchUpWindow
}

// loadLogCache reads the entries after applied from disk.
func loadLogCache(log wal.Log, state wal.GroupState, applied *wire.LogPosition) (*logCache, error) {
	cache := &logCache{first: state.FirstIndex, last: applied.Index, terms: slices.Clone(state.Terms)}
	const readBytes = 16 << 20
	for cache.last < state.LastIndex {
		entries, err := log.ReadEntries(state.Group, cache.last+1, state.LastIndex, readBytes)
		if err != nil {
			return nil, err
		}
		cache.appendRecent(entries)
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
func (c *logCache) appendDurable(entries []wal.Entry) {
	if len(entries) == 0 {
		return
	}
	if start := entries[0].Index; start <= c.last {
		keptCount := start - c.getRecentStart()
		for _, entry := range c.recent[keptCount:] {
			c.recentBytes -= len(entry.Data)
		}
		c.recent = slices.Delete(c.recent, int(keptCount), len(c.recent))
		c.terms = slices.DeleteFunc(c.terms, func(term wal.TermStart) bool { return term.Index >= start })
	}
	for _, entry := range entries {
		if len(c.terms) == 0 || c.terms[len(c.terms)-1].Term != entry.Term {
			c.terms = append(c.terms, wal.TermStart{Index: entry.Index, Term: entry.Term})
		}
	}
	c.appendRecent(entries)
}

func (c *logCache) appendRecent(entries []wal.Entry) {
	for _, entry := range entries {
		c.recentBytes += len(entry.Data)
		c.last = entry.Index
	}
	c.recent = append(c.recent, entries...)
}

// evictApplied drops the oldest entries up to applied while the cache is over limitBytes.
func (c *logCache) evictApplied(applied uint64, limitBytes int) {
	evictedCount, limitCount := 0, limitBytes/cachedBytesPerEntry
	for c.getRecentStart() <= applied && (len(c.recent) > limitCount || c.recentBytes > limitBytes) {
		c.recentBytes -= len(c.recent[0].Data)
		c.recent[0], c.recent = wal.Entry{}, c.recent[1:]
		evictedCount++
	}
	if evictedCount > limitCount {
		c.recent = slices.Clone(c.recent) // frees the array that a replay filled
	}
}

// ListEntries implements consensus.Storage.
func (c *logCache) ListEntries(first uint64) []wal.Entry {
	switch {
	case first >= c.getRecentStart():
		return c.recent[first-c.getRecentStart():]
	case len(c.loaded) > 0 && first >= c.loaded[0].Index && first <= c.loaded[len(c.loaded)-1].Index:
		return c.loaded[first-c.loaded[0].Index:]
	}
	c.missedIndex = first
	return nil
}

// Term implements consensus.Storage.
func (c *logCache) Term(index uint64) (uint64, error) {
	switch {
	case index+1 < c.first:
		return 0, raft.ErrCompacted
	case index > c.last:
		return 0, raft.ErrUnavailable
	}
	return findTerm(c.terms, index), nil
}

// LastIndex implements consensus.Storage.
func (c *logCache) LastIndex() uint64 { return c.last }
