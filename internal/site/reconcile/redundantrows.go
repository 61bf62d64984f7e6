package reconcile

import (
	"bytes"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A shard that has lost its archive exports each key's last change as an entry of its own. The log may have that change in its
// transaction too: from the standby, or from an earlier attempt of the export. Both then have one timestamp, so they are adjacent.

// redundantRowFinder finds the pending row entries that only repeat a transaction's put or deletion, among consecutive entries of the log.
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
		writes := map[origin]*pb.Mutation{}
		for _, entry := range f.transactions {
			for _, mutation := range entry.Mutations {
				writes[origin{entry.Timeline, string(mutation.Key)}] = mutation
			}
		}
		for _, row := range f.rows {
			// The row after an Add is not redundant, because its value may include Adds that the log lacks.
			change := row.Mutations[0]
			if write := writes[origin{row.Timeline, string(change.Key)}]; write != nil && write.Kind == change.Kind && bytes.Equal(write.Value, change.Value) {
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
