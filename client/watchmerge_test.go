package client

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const mergedTransactionCount, transactionsPerTimestamp = 600, 7

// getTransactionPosition returns the position of transaction number index.
func getTransactionPosition(index int) kv.FeedPosition {
	return kv.FeedPosition{Timeline: 1, Timestamp: kv.Timestamp(1 + index/transactionsPerTimestamp), ID: kv.TxnID{Low: uint64(index)}}
}

// openFakePartition serves the transactions whose number is request.Partition modulo
// request.PartitionCount, in responses of random sizes. modify can change each response's position.
func openFakePartition(random *rand.Rand, request *pb.WatchRequest, modify func(*kv.FeedPosition)) responseReceiver {
	var responses []*pb.WatchResponse
	var transactions []*pb.Transaction
	flush := func(position kv.FeedPosition) {
		modify(&position)
		responses, transactions = append(responses, &pb.WatchResponse{Transactions: transactions, ResumeToken: position.EncodeToken()}, &pb.WatchResponse{}), nil
	}
	flush(kv.FeedPosition{Timeline: 1, ID: kv.MaxTxnID})
	for index := int(request.Partition); index < mergedTransactionCount; index += int(request.PartitionCount) {
		position := getTransactionPosition(index)
		transactions = append(transactions, &pb.Transaction{Timestamp: uint64(position.Timestamp), Id: position.ID.Append(nil), WallTime: int64(index + 9*int(request.Partition))})
		if random.IntN(5) == 0 {
			flush(position)
		}
	}
	flush(kv.FeedPosition{Timeline: 1, Timestamp: mergedTransactionCount, ID: kv.MaxTxnID})
	return func() (response *pb.WatchResponse, _ *Error) {
		if len(responses) > 0 {
			response, responses = responses[0], responses[1:]
		}
		return response, nil
	}
}

func TestMergedStreamsHaveEveryTransactionUpToEachToken(t *testing.T) {
	for seed := range uint64(50) {
		random, request := rand.New(rand.NewPCG(seed, 0)), &pb.WatchRequest{Partition: 1, PartitionCount: 2, StartWallTime: 1}
		merger := streamMerger{request: request, partitions: make([]partitionStream, 1+seed%maxStreamCount)}
		merger.openStream = func(index int, request *pb.WatchRequest) (responseReceiver, *Error) {
			if (index > 0) != (request.ResumeToken != nil) || (index > 0) != (request.StartWallTime == 0) {
				t.Errorf("stream %d has the request %v, expected the start time for the first one and a token for the others", index, request)
			}
			return openFakePartition(random, request, func(*kv.FeedPosition) {}), nil
		}
		nextIndex, wallTimes := 1, []int64{}
		for response, _ := merger.receive(); response != nil; response, _ = merger.receive() {
			for _, transaction := range response.Transactions {
				if id, _ := kv.DecodeTxnID(transaction.Id); id.Low != uint64(nextIndex) || string(getTransactionPosition(nextIndex).EncodeToken()) > string(response.ResumeToken) {
					t.Fatalf("seed %d: got transaction %d before the token %x, expected %d at or below it", seed, id.Low, response.ResumeToken, nextIndex)
				}
				nextIndex, wallTimes = nextIndex+2, append(wallTimes, transaction.WallTime)
			}
			if nextIndex < mergedTransactionCount && string(getTransactionPosition(nextIndex).EncodeToken()) <= string(response.ResumeToken) {
				t.Fatalf("seed %d: the token %x skips transaction %d", seed, response.ResumeToken, nextIndex)
			}
		}
		if nextIndex < mergedTransactionCount || !slices.IsSorted(wallTimes) {
			t.Fatalf("seed %d: the feed ended before transaction %d of %d, with the wall times %v", seed, nextIndex, mergedTransactionCount, wallTimes)
		}
	}
}

func TestStreamsOfDifferentHistoriesAreNotMerged(t *testing.T) {
	for name, diverge := range map[string]func(*kv.FeedPosition){
		"timeline": func(position *kv.FeedPosition) { position.Timeline++ }, "proof": func(position *kv.FeedPosition) { position.Proof++ },
	} {
		merger := streamMerger{request: &pb.WatchRequest{}, partitions: make([]partitionStream, 2)}
		merger.openStream = func(index int, request *pb.WatchRequest) (responseReceiver, *Error) {
			return openFakePartition(rand.New(rand.NewPCG(0, 0)), request, func(position *kv.FeedPosition) {
				if index == 1 && position.Timestamp > 0 {
					diverge(position)
				}
			}), nil
		}
		response, failure := merger.receive()
		for response != nil && len(response.Transactions) == 0 {
			response, failure = merger.receive()
		}
		if failure == nil || !failure.is(ErrUnavailable) {
			t.Errorf("with another %s, got the response %v and the error %v, expected ErrUnavailable", name, response, failure)
		}
	}
}
