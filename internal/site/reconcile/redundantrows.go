package reconcile

import (
	"bytes"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A shard that has lost its archive exports each key's last change as an entry of its own. The log may have that change in its
// transaction too: from the standby, or from an earlier attempt of the export. Both then have one timestamp, so they are adjacent.

// markGapFreeBatches returns batches with LostBatch.FollowsNoGap as the log stores it. A shard serves the batches from its memory only once
// its base has been exported. Those of a standby or a diverged replica may be from another history than the rows, so they prove nothing.
func markGapFreeBatches(batches []*wire.LostBatch, isBaseStale bool) []*wire.LostBatch {
	marked := slices.Clone(batches)
	for index, lost := range batches {
		if isGapFree := (lost.FollowsNoGap || !isBaseStale) && !lost.FromStandby && !lost.Diverged; isGapFree != lost.FollowsNoGap {
			marked[index] = lost.CloneVT()
			marked[index].FollowsNoGap = isGapFree
		}
	}
	return marked
}

// redundantRowFinder finds the pending row entries that only repeat a transaction's write, among consecutive entries of the log.
type redundantRowFinder struct {
	// rows and transactions are the entries whose IDs have timestamp.
	timestamp          kv.Timestamp
	rows, transactions []*pb.LostTransaction
	redundant          []entryID
}

// isRowEntry reports whether entry, which has id, was exported from a shard's rows.
func isRowEntry(id entryID, entry *pb.LostTransaction) bool {
	return len(entry.Mutations) == 1 && id == entryID{timestamp: id.timestamp, transaction: kv.TxnID{High: uint64(id.timestamp), Low: xxhash.Sum64(entry.Mutations[0].Key)}}
}

func (f *redundantRowFinder) addEntry(entry *pb.LostTransaction) {
	id, _ := parseEntryID(entry.Id) // The log has formatted it.
	if id.timestamp != f.timestamp {
		f.finishTimestamp()
		f.timestamp = id.timestamp
	}
	switch isRow := isRowEntry(id, entry); {
	case isRow && entry.State == pb.LostTransaction_PENDING:
		f.rows = append(f.rows, entry)
	case !isRow && isDecided(id, entry):
		f.transactions = append(f.transactions, entry)
	}
}

// finishTimestamp must also follow the last entry.
func (f *redundantRowFinder) finishTimestamp() {
	if len(f.rows) > 0 {
		type origin struct {
			timeline uint64
			key      string
		}
		writes, isSumExported := map[origin]*pb.Mutation{}, map[origin]bool{}
		for _, entry := range f.transactions {
			for _, mutation := range entry.Mutations {
				source := origin{entry.Timeline, string(mutation.Key)}
				// After a gap, the row's value may include Adds that the log lacks.
				writes[source], isSumExported[source] = mutation, isSumExported[source] || isAdd(mutation) && entry.FollowsNoGap
			}
		}
		for _, row := range f.rows {
			change := row.Mutations[0]
			source := origin{row.Timeline, string(change.Key)}
			if write := writes[source]; isSumExported[source] || write != nil && write.Kind == change.Kind && bytes.Equal(write.Value, change.Value) {
				id, _ := parseEntryID(row.Id)
				f.redundant = append(f.redundant, id)
			}
		}
	}
	f.rows, f.transactions = nil, nil
}

// deleteRowEntry deletes the entry id, unless it has been settled.
func (log Log) deleteRowEntry(ctx context.Context, id entryID) error {
	rows, _, err := log.readEntryRows(ctx, kv.PrefixRange(id.getPrefix()), 1)
	if err != nil || len(rows) == 0 || slices.ContainsFunc(rows, isMark) {
		return err
	}
	commit := &pb.CommitRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: id.getMarkKey()}}}
	for _, row := range rows {
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: row.Key})
	}
	return ignoreFailedCondition(log.commitWithRetries(ctx, commit))
}
