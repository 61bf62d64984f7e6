package reconcile

import (
	"context"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A client can repeat a lost transaction under other keys, on the condition that the original's rows are unchanged.
// Such a repeat writes none of those rows, so only its read marks show it.

// readMarks has the marks that can cover the keys of some entries.
type readMarks struct {
	// keys has the elements of versions in a deterministic order.
	keys     [][]byte
	versions map[kv.ReadMark]uint64
}

func (marks *readMarks) addMarks(added ...kv.ReadMark) {
	for _, mark := range added {
		if _, isListed := marks.versions[mark]; !isListed {
			marks.keys, marks.versions[mark] = append(marks.keys, mark[:]), 0
		}
	}
}

func needsReadMarks(entry *pb.LostTransaction, request *pb.SettleLostTransactionsRequest) bool {
	return requiresUnaffected(request) && !mayOverwrite(entry, request)
}

// marksReadsAfter reports whether timeline, which is recording, has marked the reads of every commit that can repeat entry.
func marksReadsAfter(timeline *wire.Timeline, entry *pb.LostTransaction) bool {
	// markSecondHistory lowers a fork by one, only to tell two histories apart.
	isSecondHistory := timeline.FollowsLostHistory && entry.FollowsLostHistory && timeline.ForkTimestamp == entry.ForkTimestamp+1
	return timeline.HasRangeTombstones && (timeline.ForkTimestamp == entry.ForkTimestamp || isSecondHistory)
}

// fetchReadMarks returns the marks that request needs for entries. It must precede
// readKeyStates, which then finds that the recording has not ended, and so that no mark was swept.
func (log Log) fetchReadMarks(ctx context.Context, request *pb.SettleLostTransactionsRequest, entries ...*pb.LostTransaction) (readMarks, error) {
	marks := readMarks{versions: map[kv.ReadMark]uint64{}}
	for _, entry := range entries {
		if !needsReadMarks(entry, request) {
			continue
		}
		marks.addMarks(getHistoryMark(entry))
		for _, mutation := range entry.Mutations {
			marks.addMarks(kv.ListReadMarks(mutation.Key, log.ShardCount)...)
		}
	}
	return marks, log.readRows(ctx, nil, marks.keys, func(index int, value *pb.Value) error {
		marks.versions[kv.ReadMark(marks.keys[index])] = value.Version
		return nil
	})
}

// checkUnread returns an error if request needs a proof that no commit since the fork has depended
// on a key of entry, and marks do not give one. states starts with one element per mutation.
func (log Log) checkUnread(entry *pb.LostTransaction, states []keyState, marks readMarks, request *pb.SettleLostTransactionsRequest) error {
	if !needsReadMarks(entry, request) {
		return nil
	}
	for index, mutation := range entry.Mutations {
		if !states[index].hasReadMarks {
			return newReviewError("the record of reads and deleted ranges does not reach back to the fork, as when that or a later timeline precedes deployment version 5")
		}
		if marks.versions[getHistoryMark(entry)] > entry.ForkTimestamp {
			return newReviewError("an applied entry that was lost later had conditions or reads on unknown keys, so it may have repeated the transaction")
		}
		for _, mark := range kv.ListReadMarks(mutation.Key, log.ShardCount) {
			if marks.versions[mark] > entry.ForkTimestamp {
				return newReviewError("a commit since the fork has read key %q or one that shares its mark, so its client may have repeated the transaction", mutation.Key)
			}
		}
	}
	return nil
}

// requireUnchanged makes commit fail if a client has written one of marks since they were fetched.
func (marks readMarks) requireUnchanged(commit *pb.CommitRequest) {
	for _, key := range marks.keys {
		requireVersion(commit, key, marks.versions[kv.ReadMark(key)])
	}
}
