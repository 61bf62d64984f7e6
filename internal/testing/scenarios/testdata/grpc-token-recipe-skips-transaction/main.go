// Command probe commits pairs of requests until one pair gets equal timestamps, and reads that pair from the feed.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// commitPair returns the timestamp of both commits, or zero if they differ or one has failed.
func commitPair(ctx context.Context, store pb.KeyValueClient, keys [][]byte) (timeline, timestamp uint64) {
	var requests []*pb.Request
	var begin *pb.BeginResponse
	var err error
	for index, key := range keys {
		if index == 0 || isControlRun {
			begin, err = store.Begin(ctx, &pb.BeginRequest{})
			requireNoError(err)
		}
		commit := &pb.CommitRequest{TransactionId: begin.TransactionId, Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: key}}}
		requests = append(requests, &pb.Request{Id: uint64(index + 1), Commit: commit})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := store.Batch(ctx)
	requireNoError(err)
	requireNoError(stream.Send(&pb.BatchRequest{Requests: requests}))
	var responses []*pb.Response
	for len(responses) < len(requests) {
		batch, err := stream.Recv()
		requireNoError(err)
		responses = append(responses, batch.Responses...)
	}
	if timestamp = responses[0].Commit.GetCommitTimestamp(); timestamp != responses[1].Commit.GetCommitTimestamp() {
		return 0, 0
	}
	return begin.ReadPoint.Timeline, timestamp
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	target := loadNodes()[0]
	db, store := openClient(ctx, target), pb.NewKeyValueClient(dialNode(target))
	keys := make([][]byte, db.ShardCount())
	for index := range 64 {
		key := fmt.Append(nil, "order/", index)
		keys[db.ShardOfKey(key)] = key
	}
	var timeline, timestamp uint64
	for timestamp == 0 {
		timeline, timestamp = commitPair(ctx, store, keys)
	}
	readFeed := func(request *pb.WatchRequest) (transactions []*pb.Transaction, token []byte) {
		request.EndTimestamp = timestamp
		stream, err := pb.NewFeedClient(dialNode(target)).Watch(ctx, request)
		requireNoError(err)
		for {
			response, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				return transactions, token
			}
			requireNoError(err)
			if len(response.Transactions) > 0 {
				transactions, token = append(transactions, response.Transactions...), response.ResumeToken
			}
		}
	}
	transactions, token := readFeed(&pb.WatchRequest{Timeline: timeline, AfterTimestamp: timestamp - 1})
	if len(transactions) != 2 {
		requireNoError(fmt.Errorf("the feed has %d transactions, expected 2", len(transactions)))
	}
	token = slices.Concat(token[:len(token)-24], binary.BigEndian.AppendUint64(nil, timestamp), transactions[0].Id)
	if fingerprint := transactions[0].NextFingerprint; fingerprint != 0 {
		token[0] = 2
		token = binary.BigEndian.AppendUint64(token, fingerprint)
	}
	if remaining, _ := readFeed(&pb.WatchRequest{ResumeToken: token}); len(remaining) != 1 {
		reportFailure("after the first of 2 transactions, the feed delivered %d, expected 1", len(remaining))
	}
	fmt.Println("the feed delivered the second transaction")
}
