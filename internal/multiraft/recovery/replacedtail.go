package recovery

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Raft replaces only entries that were never committed, unless a voter of the new leader had been rolled back.
// Such a voter has started without a leader, and so has skipped terms.

// minSkippedTermCount exceeds the elections that can fail in a row.
const minSkippedTermCount = 1 << 10

func areTermsSkipped(left, right uint64) bool {
	return max(left, right)-min(left, right) >= minSkippedTermCount
}

// FindTailReplacedByAppend returns the first entry that message replaces although it may have been committed, or zero.
func FindTailReplacedByAppend(log Log, message *wire.Raft) uint64 {
	if term, err := log.Term(message.Index); raftpb.MessageType(message.Type) != raftpb.MsgApp || err != nil || term != message.LogTerm {
		return 0
	}
	for offset, entry := range message.Entries {
		index := message.Index + 1 + uint64(offset)
		if term, err := log.Term(index); err == nil && areTermsSkipped(term, entry.Term) {
			return index
		} else if term != entry.Term {
			break
		}
	}
	return 0
}

// FindTailExcludedByPosition is FindTailReplacedByAppend for a snapshot or a removal by a leader that has applied position.
func FindTailExcludedByPosition(v *View, position *wire.LogPosition) uint64 {
	for index := v.Applied.Index + 1; position != nil && index <= v.LastDurableIndex; index++ {
		term, _ := v.Log.Term(index)
		if !excludesEntry(position, EntryID{term, index}) {
			continue
		}
		otherTerm := position.Term
		if offset := slices.IndexFunc(position.TermEnds, func(end *wire.TermEnd) bool { return end.Index >= index }); offset >= 0 {
			otherTerm = position.TermEnds[offset].Term
		}
		if areTermsSkipped(term, otherTerm) {
			return index
		}
		break
	}
	return 0
}
