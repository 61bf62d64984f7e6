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

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	target := loadNodes()[0]
	db, store := openClient(ctx, target), pb.NewKeyValueClient(dialNode(target))
	timeline, timestamp := commitPairAtOneTimestamp(ctx, store, findShardKeys(db))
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
	// Without accepts_fingerprints, the consumer builds its token as the feed.proto of 148423d describes.
	for _, acceptsFingerprints := range []bool{false, true} {
		transactions, token := readFeed(&pb.WatchRequest{Timeline: timeline, AfterTimestamp: timestamp - 1, AcceptsFingerprints: acceptsFingerprints})
		if len(transactions) == 0 || acceptsFingerprints && len(transactions) != 2 {
			reportFailure("the feed has %d transactions, expected 2", len(transactions))
		}
		token = slices.Concat(token[:len(token)-24], binary.BigEndian.AppendUint64(nil, timestamp), transactions[0].Id)
		if fingerprint := transactions[0].NextFingerprint; acceptsFingerprints && fingerprint != 0 {
			token[0] = 2
			token = binary.BigEndian.AppendUint64(token, fingerprint)
		}
		mutations := transactions[0].Mutations
		remaining, _ := readFeed(&pb.WatchRequest{ResumeToken: token, AcceptsFingerprints: acceptsFingerprints})
		for _, transaction := range remaining {
			mutations = append(mutations, transaction.Mutations...)
		}
		if len(mutations) != 2 || slices.Equal(mutations[0].Key, mutations[1].Key) {
			reportFailure("with accepts_fingerprints %t, a consumer that resumed after its first transaction got %v, expected 2 distinct mutations", acceptsFingerprints, mutations)
		}
	}
	fmt.Println("both consumers got each mutation once")
}
