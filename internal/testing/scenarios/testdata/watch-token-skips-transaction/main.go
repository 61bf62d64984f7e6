// Command probe commits 128 single requests, and then 136 pairs whose requests share a transaction ID.
package main

import (
	"context"
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	target := loadNodes()[0]
	db, store := openClient(ctx, target), pb.NewKeyValueClient(dialNode(target))
	keys := make([][]byte, db.ShardCount())
	for index := range 128 {
		key := fmt.Append(nil, "order/", index)
		keys[db.ShardOfKey(key)] = key
		_, err := store.Commit(ctx, &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: key}}})
		requireNoError(err)
	}
	stream, err := store.Batch(ctx)
	requireNoError(err)
	for range 136 {
		var requests []*pb.Request
		var begin *pb.BeginResponse
		for index, key := range keys {
			if index == 0 || isControlRun {
				begin, err = store.Begin(ctx, &pb.BeginRequest{})
				requireNoError(err)
			}
			commit := &pb.CommitRequest{TransactionId: begin.TransactionId, Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: key}}}
			requests = append(requests, &pb.Request{Id: uint64(index + 1), Commit: commit})
		}
		requireNoError(stream.Send(&pb.BatchRequest{Requests: requests}))
		for responseCount := 0; responseCount < len(requests); {
			batch, err := stream.Recv()
			requireNoError(err)
			responseCount += len(batch.Responses)
		}
	}
}
