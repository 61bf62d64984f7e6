package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Storage has a replica's durable entries.
type Storage interface {
	// LastIndex returns the index of the last entry.
	LastIndex() uint64
	// Term fails unless index is that of a retained entry, or of the one before the first.
	Term(index uint64) (uint64, error)
	// ListEntries returns consecutive entries from first on, or none if first is only on disk.
	// The slice is valid until the storage changes.
	ListEntries(first uint64) []wal.Entry
}

// Receipt identifies the entries of a Write.
type Receipt struct{ lastIndex, truncationCount uint64 }

// entryLog is a Storage followed by the entries that are not durable yet.
type entryLog struct {
	// The entries up to durable are those of storage, and pending has the rest. Those up to taken are in a Write.
	durable, taken, lastIndex uint64
	lastTerm                  uint64
	// applied <= released <= min(committed, durable). released is the last result of Node.TakeCommitted.
	committed, released, applied uint64
	// truncationCount is how often entries have been replaced.
	truncationCount uint64
	pending         []wal.Entry
	storage         Storage
}

func newEntryLog(storage Storage, committed, applied uint64) entryLog {
	last := storage.LastIndex()
	// The term of the last entry is always retained.
	lastTerm, _ := storage.Term(last)
	return entryLog{durable: last, taken: last, lastIndex: last, lastTerm: lastTerm, committed: committed, released: applied, applied: applied, storage: storage}
}

// findTerm returns false if index is beyond the log, or no longer retained.
func (l *entryLog) findTerm(index uint64) (uint64, bool) {
	switch {
	case index >= l.lastIndex:
		return l.lastTerm, index == l.lastIndex
	case index > l.durable:
		return l.pending[index-l.durable-1].Term, true
	}
	term, err := l.storage.Term(index)
	return term, err == nil
}

func (l *entryLog) hasEntry(index, term uint64) bool {
	found, exists := l.findTerm(index)
	return exists && found == term
}

// findLastUpToTerm returns the last entry up to index whose term is at most term. Where
// the search meets an index without a known term, it returns that index and a zero term.
func (l *entryLog) findLastUpToTerm(index, term uint64) (foundIndex, foundTerm uint64) {
	for ; index > 0; index-- {
		if found, exists := l.findTerm(index); !exists {
			return index, 0
		} else if found <= term {
			return index, found
		}
	}
	return 0, 0
}

// listEntries returns two consecutive runs of entries from first on. Both are empty if first is only on disk, or beyond the log.
func (l *entryLog) listEntries(first uint64) (stored, pending []wal.Entry) {
	if first > l.durable {
		return nil, l.pending[min(first-l.durable-1, uint64(len(l.pending))):]
	}
	// The storage may still have entries that pending replaces.
	stored = l.storage.ListEntries(first)
	if count := l.durable + 1 - first; uint64(len(stored)) >= count {
		return stored[:count], l.pending
	}
	return stored, nil
}

func (l *entryLog) hasUnappliedMembershipChange() bool {
	stored, pending := l.listEntries(l.applied + 1)
	isCommittedChange := func(entry wal.Entry) bool {
		return entry.Index <= l.committed && raftpb.EntryType(entry.Type) == raftpb.EntryConfChange
	}
	return slices.ContainsFunc(stored, isCommittedChange) || slices.ContainsFunc(pending, isCommittedChange)
}

// appendEntry replaces any entries at or above the index of entry, which must be above committed and at most lastIndex+1.
func (l *entryLog) appendEntry(entry wal.Entry) {
	if previous := entry.Index - 1; previous < l.lastIndex {
		l.durable, l.taken, l.truncationCount = min(l.durable, previous), min(l.taken, previous), l.truncationCount+1
		l.pending = slices.Delete(l.pending, int(previous-l.durable), len(l.pending))
	}
	l.pending, l.lastIndex, l.lastTerm = append(l.pending, entry), entry.Index, entry.Term
}

func (l *entryLog) takeEntries() ([]wal.Entry, Receipt) {
	if l.taken == l.lastIndex {
		return nil, Receipt{}
	}
	entries := l.pending[l.taken-l.durable:]
	l.taken = l.lastIndex
	return entries, Receipt{l.lastIndex, l.truncationCount}
}

// recordDurable reports whether durable has risen. A write from before a truncation may have replaced
// entries, so it proves nothing. The write of the replacements follows it, and covers what has remained.
func (l *entryLog) recordDurable(receipt Receipt) bool {
	if receipt.truncationCount != l.truncationCount || receipt.lastIndex <= l.durable {
		return false
	}
	l.pending, l.durable = slices.Delete(l.pending, 0, int(receipt.lastIndex-l.durable)), receipt.lastIndex
	// A catch-up can queue thousands of entries.
	const maxIdleCapacity = 64
	if len(l.pending) == 0 && cap(l.pending) > maxIdleCapacity {
		l.pending = nil
	}
	return true
}
