package sim

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/kv"
	"github.com/jinhai-freight/plimsoll/internal/reconcile"
)

// exportedMarker is a transaction's marker in the reconciliation log.
type exportedMarker struct {
	entry *pb.LostTransaction
	// isRow means that the entry is a single row, rescued from a base that was past the fork.
	isRow bool
}

// indexExportedMarkers returns the markers in the reconciliation log by key.
func (s *simulation) indexExportedMarkers(final finalState) map[string]exportedMarker {
	entries, err := reconcile.DecodeEntries(final.reconciliationRows)
	if err != nil {
		s.fail("P8 export", "the reconciliation log does not decode: %v", err)
	}
	mayBeIncomplete := slices.ContainsFunc(s.monitor.timelineOrder, func(t *timeline) bool { return t != final.timeline && t.wasUnprotected })
	markers := map[string]exportedMarker{}
	for _, entry := range entries {
		id, _ := kv.DecodeTxnID(entry.TransactionId)
		isRow := s.history.transactions[id] == nil
		if isRow {
			s.counts["exported row"]++
		}
		if !entry.Complete && !mayBeIncomplete {
			s.fail("P9 rollback", "the entry {%v} is incomplete, although no abandoned timeline had its lag limit lifted", entry)
		}
		for _, mutation := range entry.Mutations {
			if !isMarker(mutation.Key) {
				continue
			}
			// The standby can hold the whole transaction of a row that the old primary rescues.
			if other, isRepeated := markers[string(mutation.Key)]; isRepeated && other.isRow == isRow {
				s.fail("P8 export", "%q is in the entries {%v} and {%v}", mutation.Key, other.entry, entry)
			} else if !isRepeated || !isRow {
				markers[string(mutation.Key)] = exportedMarker{entry, isRow}
			}
		}
	}
	return markers
}

// checkExportedMutations requires an entry that claims to be complete to have exactly t's writes.
func (s *simulation) checkExportedMutations(t *transaction, entry *pb.LostTransaction) {
	sortByKey := func(mutations []*pb.Mutation) []*pb.Mutation {
		return slices.SortedFunc(slices.Values(mutations), func(a, b *pb.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	}
	isEqual := func(a, b *pb.Mutation) bool { return proto.Equal(a, b) }
	if entry.Complete && !slices.EqualFunc(sortByKey(entry.Mutations), sortByKey(t.request.Mutations), isEqual) {
		s.fail("P8 export", "transaction %v wrote {%v}, but its entry is {%v}", t.id, t.request, entry)
	}
}
