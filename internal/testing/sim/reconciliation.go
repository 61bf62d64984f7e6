package sim

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/reconcile"
)

// exportedMarker is a transaction's marker in the reconciliation log.
type exportedMarker struct {
	entry *pb.LostTransaction
	// isRow means that the entry is a single row, exported from a base that was past the fork.
	isRow bool
	// mayBeLive means that the run has a `node recover`, and that hasOnlyUncertainKeptVote holds for the marker.
	mayBeLive bool
}

func (s *simulation) decodeEntries(final finalState) []*pb.LostTransaction {
	entries, err := reconcile.DecodeEntries(final.reconciliationRows)
	if err != nil {
		s.fail("P8 export", "the reconciliation log does not decode: %v", err)
	}
	return entries
}

// indexExportedMarkers returns the markers in the reconciliation log by key.
func (s *simulation) indexExportedMarkers(final finalState) map[string]exportedMarker {
	entries, loss := s.decodeEntries(final), s.faults.historyLoss
	markers := map[string]exportedMarker{}
	for _, entry := range entries {
		id, _ := kv.DecodeTxnID(entry.TransactionId)
		isRow := s.history.requestCounts[id] == 0
		if isRow {
			s.counts["exported row"]++
		}
		if entry.OutcomeUnknown {
			s.checkUnknownOutcome(entry)
		}
		if !entry.Complete && !s.lacksDestroyedPart(entry, entries) && !s.mayBeCheckpointed(s.monitor.timelines[entry.Timeline], final.timeline) {
			s.fail("P9 rollback", "the entry {%v} is incomplete, although the lag limit or the commit archive protected it", entry)
		}
		for _, mutation := range entry.Mutations {
			if !isMarker(mutation.Key) {
				continue
			}
			// The standby can hold the whole transaction of a row that the old primary exports.
			if other, isRepeated := markers[string(mutation.Key)]; isRepeated && other.isRow == isRow {
				s.fail("P8 export", "%q is in the entries {%v} and {%v}", mutation.Key, other.entry, entry)
			} else if !isRepeated || !isRow {
				mayBeLive := loss != nil && loss.isRecovery && s.hasOnlyUncertainKeptVote(final, entry, mutation.Key)
				markers[string(mutation.Key)] = exportedMarker{entry, isRow, mayBeLive}
			}
		}
	}
	return markers
}

// checkUnknownOutcome requires that only a destroyed shard could have decided entry.
func (s *simulation) checkUnknownOutcome(entry *pb.LostTransaction) {
	s.counts["entry with an unknown outcome"]++
	if entry.Complete || !slices.ContainsFunc(entry.MissingShards, s.isDestroyed) && !s.mayHaveUncertainVote(entry) {
		s.fail("P8 export", "the entry {%v} has an unknown outcome, and the destroyed shards are %v", entry, s.faults.destroyedShards)
	}
}

// lacksDestroyedPart reports whether a destroyed shard explains why entry is incomplete. The
// standby's copy of that shard's part is an entry of its own if the other parts have an unknown outcome.
func (s *simulation) lacksDestroyedPart(entry *pb.LostTransaction, entries []*pb.LostTransaction) bool {
	lacksSurvivor := slices.ContainsFunc(entry.MissingShards, func(shard uint32) bool { return !s.isDestroyed(shard) })
	return len(entry.MissingShards) > 0 && !lacksSurvivor || slices.ContainsFunc(entries, func(other *pb.LostTransaction) bool {
		return other.OutcomeUnknown && bytes.Equal(other.TransactionId, entry.TransactionId)
	})
}

func hasCommitArchive(state *wire.SiteState) bool {
	return !state.IsArchiveDiscarded()
}

// mayBeCheckpointed reports whether the lost commits of origin could reach a base without its archive. That needs a standby that
// was reverted unnoticed, or a limit that was lifted without an archive: on origin, or on a descendant that kept them and was abandoned for final.
func (s *simulation) mayBeCheckpointed(origin, final *timeline) bool {
	return s.faults.hasUndetectableStandbyRevert || origin.wasLiftedWithoutArchive || slices.ContainsFunc(s.monitor.timelineOrder, func(t *timeline) bool {
		limit, _ := t.getSharedLimit(origin)
		finalLimit, _ := final.getSharedLimit(origin)
		return t.wasLiftedWithoutArchive && limit > finalLimit
	})
}

// checkExportedMutations requires an entry that claims to be complete to have exactly t's writes.
func (s *simulation) checkExportedMutations(t *transaction, entry *pb.LostTransaction) {
	if hasRangeDelete(t.request) {
		s.checkExportedRangeDelete(t, entry)
		return
	}
	sortByKey := func(mutations []*pb.Mutation) []*pb.Mutation {
		return slices.SortedFunc(slices.Values(mutations), func(a, b *pb.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	}
	isEqual := func(a, b *pb.Mutation) bool { return proto.Equal(a, b) }
	if entry.Complete && !slices.EqualFunc(sortByKey(entry.Mutations), sortByKey(t.request.Mutations), isEqual) {
		s.fail("P8 export", "transaction %v wrote {%v}, but its entry is {%v}", t.id, t.request, entry)
	}
	if entry.Conditional != nil {
		s.counts["entry that says whether it had conditions or reads"]++
		if isConditional := t.isExpanded || len(t.request.ReadKeys)+len(t.request.ReadRanges)+len(t.request.Conditions) > 0; *entry.Conditional != isConditional {
			s.fail("P8 export", "the request {%v} of transaction %v contradicts conditional in its entry {%v}", t.request, t.id, entry)
		}
	}
	s.checkEntryTime(t, entry)
	if entry.ReadsOnlyWrittenKeys && (t.isExpanded || readsUnwrittenKey(t.request)) {
		s.fail("P8 export", "the request {%v} of transaction %v contradicts reads_only_written_keys in its entry {%v}", t.request, t.id, entry)
	}
}

// listReadKeys returns the keys of the reads and conditions of request.
func listReadKeys(request *pb.CommitRequest) [][]byte {
	keys := slices.Clone(request.ReadKeys)
	for _, condition := range request.Conditions {
		keys = append(keys, condition.Key)
	}
	return keys
}

func readsUnwrittenKey(request *pb.CommitRequest) bool {
	return len(request.ReadRanges) > 0 || slices.ContainsFunc(listReadKeys(request), func(key []byte) bool {
		return !slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return bytes.Equal(mutation.Key, key) })
	})
}

// checkPendingCount returns an error unless the primary's status counts the entries of final, none of which is ever settled.
func (s *simulation) checkPendingCount(site string, final finalState) error {
	entries, err := reconcile.DecodeEntries(final.reconciliationRows)
	if count := s.listMembers(site)[0].instance.node.Agent.GetStatus().PendingLostTransactionCount; err == nil && count != uint64(len(entries)) {
		return fmt.Errorf("site %s counts %d pending entries, and its log has %d", site, count, len(entries))
	}
	return err
}
