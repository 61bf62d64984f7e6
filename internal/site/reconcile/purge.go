package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Purge deletes the keys and values of the settled entries in one page of the log. It keeps each
// mark, which has no user data, so that an entry that is merged again does not become pending (P8).
func (log Log) Purge(ctx context.Context, request *pb.PurgeLostTransactionsRequest) (*pb.PurgeLostTransactionsResponse, error) {
	keys, err := getRangeAfter(request.After)
	if err = cmp.Or(err, log.CheckTimeline(request.Timeline)); err != nil {
		return nil, err
	}
	rows, hasMore, err := log.readEntryRows(ctx, keys, defaultPageSize)
	if err != nil {
		return nil, err
	}
	purgeable, err := log.dropNeededRangeDeletes(ctx, rows)
	if err != nil {
		return nil, err
	}
	mutations, purgedCount := planPurge(purgeable)
	response := &pb.PurgeLostTransactionsResponse{PurgedCount: purgedCount}
	if hasMore {
		last, err := decodeKey(rows[len(rows)-1].Key)
		if err != nil {
			return nil, err
		}
		response.Next = last.String()
	}
	if request.DryRun || purgedCount == 0 {
		return response, nil
	}
	// The marks are conditions, because a failover may have lost them since the scan.
	commit := &pb.CommitRequest{Mutations: mutations}
	for _, row := range rows {
		if isMark(row) {
			commit.Conditions = append(commit.Conditions, &pb.Condition{Kind: pb.Condition_PRESENT, Key: row.Key})
		}
	}
	return response, log.commitWithRetries(ctx, commit)
}

// planPurge returns the mutations for rows, which are whole entries, and the number of entries that they purge.
func planPurge(rows []*pb.Row) (mutations []*pb.Mutation, purgedCount uint64) {
	first := 0
	for index, row := range rows {
		if !isSameEntry(rows[first].Key, row.Key) {
			first = index
		}
		// The mark is the last row of a settled entry.
		if isMark(row) && index > first {
			purgedCount++
			for _, chunk := range rows[first:index] {
				mutations = append(mutations, &pb.Mutation{Kind: pb.Mutation_DELETE, Key: chunk.Key})
			}
			isOnlyFromStandby := slices.ContainsFunc(rows[first:index], func(chunk *pb.Row) bool { return isStandbyChunk(chunk.Key, chunk.Value) })
			state, _ := decodeMark(row.Value)
			if mark := encodeMark(state, isOnlyFromStandby); !bytes.Equal(mark, row.Value) {
				mutations = append(mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: row.Key, Value: mark})
			}
		}
	}
	return mutations, purgedCount
}
