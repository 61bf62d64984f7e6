package reconcile

import (
	"bytes"
	"context"
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Restore writes rows that a backup has read from KeyRange. Repeating it changes nothing.
func (log Log) Restore(ctx context.Context, request *pb.RestoreLostTransactionsRequest) error {
	commit := &pb.CommitRequest{Mutations: make([]*pb.Mutation, len(request.Rows))}
	if request.Condition != nil {
		commit.Conditions = []*pb.Condition{request.Condition}
	}
	for index, row := range request.Rows {
		value, err := convertRestoredRow(row)
		if err != nil {
			return InvalidRequestError{err}
		}
		commit.Mutations[index] = &pb.Mutation{Kind: pb.Mutation_PUT, Key: row.Key, Value: value}
	}
	return log.commitWithRetries(ctx, commit)
}

// convertRestoredRow returns the value to store for row. Versions are not
// comparable between deployments, so the fork timestamp becomes zero, and every
// key counts as changed since the fork.
func convertRestoredRow(row *pb.Row) ([]byte, error) {
	if !bytes.HasPrefix(row.Key, []byte(keyPrefix)) {
		return nil, fmt.Errorf("key %.80q is not in the reconciliation log", row.Key)
	}
	if _, err := decodeKey(row.Key); err != nil || isMark(row) {
		return row.Value, err
	}
	chunk, err := decodeChunk(row)
	if err != nil {
		return nil, err
	}
	restoreCount, fork := getChunkOrigin(chunk)
	chunk.ForkTimestamp, chunk.RestoreCount, chunk.OriginalForkTimestamp = 0, restoreCount+1, fork
	return wire.Marshal(chunk), nil
}
