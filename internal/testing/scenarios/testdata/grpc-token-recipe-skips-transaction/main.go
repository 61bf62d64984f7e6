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

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	target := loadNodes()[0]
	db, store := openClient(ctx, target), pb.NewKeyValueClient(dialNode(target))
	timeline, timestamp := commitPairAtOneTimestamp(ctx, store, findShardKeys(db))
	var isRefused bool
	readFeed := func(request *pb.WatchRequest) (transactions []*pb.Transaction, token []byte) {
		request.EndTimestamp = timestamp
		stream, err := pb.NewFeedClient(dialNode(target)).Watch(ctx, request)
		requireNoError(err)
		for {
			response, err := stream.Recv()
			if isRefused = status.Code(err) == codes.InvalidArgument; isRefused || errors.Is(err, io.EOF) {
				return transactions, token
			}
			requireNoError(err)
			if len(response.Transactions) > 0 {
				transactions, token = append(transactions, response.Transactions...), response.ResumeToken
			}
		}
	}
	if transactions, _ := readFeed(&pb.WatchRequest{Timeline: timeline, AfterTimestamp: timestamp - 1}); !isControlRun && (!isRefused || len(transactions) > 0) {
		reportFailure("without accepts_fingerprints, the feed has %v, expected a refusal", transactions)
	}
	transactions, token := readFeed(&pb.WatchRequest{Timeline: timeline, AfterTimestamp: timestamp - 1, AcceptsFingerprints: true})
	if len(transactions) != 2 {
		reportFailure("the feed has %d transactions, expected 2", len(transactions))
	}
	token = slices.Concat(token[:len(token)-24], binary.BigEndian.AppendUint64(nil, timestamp), transactions[0].Id)
	if fingerprint := transactions[0].NextFingerprint; fingerprint != 0 {
		token[0] = 2
		token = binary.BigEndian.AppendUint64(token, fingerprint)
	}
	remaining, _ := readFeed(&pb.WatchRequest{ResumeToken: token, AcceptsFingerprints: true})
	if len(remaining) != 1 || slices.Equal(transactions[0].Mutations[0].Key, remaining[0].Mutations[0].Key) {
		reportFailure("a consumer that resumed after its first transaction got %v, expected the second", remaining)
	}
	fmt.Println("no consumer skipped or merged a transaction")
}
