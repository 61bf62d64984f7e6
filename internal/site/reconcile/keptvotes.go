package reconcile

import (
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// A kept vote is an undecided prepare whose vote is in the current history. No cut passes an undecided vote, so its shard
// had decided it, and only an outdated survivor of `node recover` exports it. The transaction is then live, has aborted, or has
// committed above the fork. So a kept vote is no entry by itself: its rows only complete the entry of a part that is lost.

// isKeptVote is false for one that a keptVoteCheck has listed, which is an entry with an unknown outcome.
func isKeptVote(row *pb.Row) bool {
	if isMark(row) {
		return false
	}
	chunk, err := decodeChunk(row)
	return err == nil && hasKeptVote(chunk) && !chunk.PrimaryLacksWrite
}

// isEntry reports whether rows, which share an entry ID, have more than kept votes.
func isEntry(rows []*pb.Row) bool {
	return slices.ContainsFunc(rows, func(row *pb.Row) bool { return !isKeptVote(row) })
}
