package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/multiraft/recovery"
)

// TailSaver stores the proposals that a leader is about to replace, and calls done when they are durable.
// kept are the unapplied ones before them. It is called again until it has called done.
type TailSaver func(kept, replaced [][]byte, done func())

// pollTailSaved reports whether the entries from firstIndex on may be replaced. Zero stands for no entry.
func (r *Replica) pollTailSaved(firstIndex uint64) bool {
	if firstIndex == 0 || r.SaveTail == nil {
		return true
	}
	last := recovery.EntryID{Term: findTerm(r.log.terms, r.log.last), Index: r.log.last}
	isSaved := func() bool { return r.savedTail.last == last && r.savedTail.firstIndex <= firstIndex }
	if isSaved() {
		return true
	}
	var kept, replaced [][]byte
	for _, entry := range r.log.recent {
		switch {
		case entry.GetIndex() <= r.applied.Index || entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0:
		case entry.GetIndex() < firstIndex:
			kept = append(kept, entry.Data)
		default:
			replaced = append(replaced, entry.Data)
		}
	}
	r.SaveTail(kept, replaced, func() { r.savedTail = savedTail{firstIndex, last} })
	return isSaved()
}

// savedTail is the part of the log that a TailSaver has stored.
type savedTail struct {
	firstIndex uint64
	last       recovery.EntryID
}
