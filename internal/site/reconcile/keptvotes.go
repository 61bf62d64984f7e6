package reconcile

import (
	"context"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// A recovered shard that rejoins without the commits up to the fork exports the prepares of transactions that may be live.
// Each is merged by itself, and one vote proves nothing. If the history has the votes of all participants, it has the commit (T3).

// hasOnlyKeptVotes takes the rows of entry.
func hasOnlyKeptVotes(entry *pb.LostTransaction, rows []*pb.Row) bool {
	return entry.OutcomeUnknown && len(entry.MissingShards) == 0 && !slices.ContainsFunc(rows, func(row *pb.Row) bool {
		if isMark(row) {
			return true
		}
		chunk, err := decodeChunk(row)
		return err != nil || !mayBeLive(chunk) || chunk.VoteTimestamp == 0 || chunk.Uncertain
	})
}

// removeIfKept deletes the entry of id if its transaction is live.
func (log Log) removeIfKept(ctx context.Context, id entryID) error {
	rows, _, err := log.readEntryRows(ctx, kv.PrefixRange(id.getPrefix()), 1)
	if err != nil || len(rows) == 0 {
		return err
	}
	if entry, err := decodeEntry(rows); err != nil || !hasOnlyKeptVotes(entry, rows) {
		return err
	}
	commit := &pb.CommitRequest{Conditions: []*pb.Condition{{Kind: pb.Condition_ABSENT, Key: id.getMarkKey()}}}
	for _, row := range rows {
		commit.Mutations = append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: row.Key})
	}
	return log.commitWithRetries(ctx, commit)
}
