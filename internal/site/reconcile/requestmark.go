package reconcile

import (
	"context"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// getRequestID returns the ID that all entries of id's request share. It has no timestamp and no chunks, so it precedes them
// and counts as purged. Its mark is written when an undecided entry is settled, and covers copies that are merged later.
func (id entryID) getRequestID() entryID {
	return entryID{transaction: id.transaction, fingerprint: id.fingerprint}
}

// isRequestMark reports whether entry only stands for the mark of a request.
func isRequestMark(entry *pb.LostTransaction) bool {
	id, _ := parseEntryID(entry.Id) // The log has formatted it.
	return id == id.getRequestID()
}

// isDecided reports whether entry, which has id, is filed under its commit timestamp.
func isDecided(id entryID, entry *pb.LostTransaction) bool {
	return !entry.OutcomeUnknown && entry.CommitTimestamp == uint64(id.timestamp)
}

// copyMark gives the pending entry id the mark value of settled, which is its request or another entry of it.
func (log Log) copyMark(ctx context.Context, settled, id entryID, value []byte) error {
	return log.commitWithRetries(ctx, &pb.CommitRequest{
		Conditions: []*pb.Condition{
			{Kind: pb.Condition_ABSENT, Key: id.getMarkKey()}, {Kind: pb.Condition_VALUE_EQUALS, Key: settled.getMarkKey(), Value: value},
		},
		Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: id.getMarkKey(), Value: value}},
	})
}
