package feed

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// newWindow has two transactions on both of two shards at each of the timestamps 10, 20 and 30.
// The wall time is ten times the timestamp, and one shard has only a late sample.
func newWindow(valueBytes int) *Window {
	window := &Window{Start: kv.FeedPosition{Timeline: 1, Timestamp: 5, ID: kv.MaxTxnID}, End: kv.FeedPosition{Timeline: 1, Timestamp: 40, ID: kv.MaxTxnID}}
	window.Replies = []*wire.Changes{
		{Shard: 1, SampleTimestamps: []uint64{15}, SampleWallTimes: []int64{900}},
		{Shard: 0, SampleTimestamps: []uint64{10, 20, 30, 40}, SampleWallTimes: []int64{100, 200, 300, 400}},
	}
	for _, reply := range window.Replies {
		for index := range uint64(6) {
			mutations := kv.Mutations{}.Append(kv.Mutation{Kind: kv.Put, Key: fmt.Append(nil, reply.Shard), Payload: make([]byte, valueBytes)})
			reply.Commits = kv.AppendCommit(reply.Commits, kv.Commit{Timestamp: kv.Timestamp(index/2+1) * 10, ID: kv.TxnID{Low: index}, Mutations: mutations})
		}
	}
	return window
}

// mergeWindow returns the last byte of each transaction's ID, and the positions of the responses.
func mergeWindow(t *testing.T, request *pb.WatchRequest, window *Window) (ids []byte, positions []kv.FeedPosition, isDone bool) {
	t.Helper()
	var resolved uint64
	isDone, err := NewMerger(request).Merge(window, func(response *pb.WatchResponse) error {
		for _, transaction := range response.Transactions {
			if ids = append(ids, transaction.Id[kv.TxnIDBytes-1]); len(transaction.Mutations) != 2 || transaction.Timestamp <= resolved || transaction.WallTime != 10*int64(transaction.Timestamp) {
				t.Errorf("after resolved timestamp %d, transaction %x at %d has %d mutations and wall time %d",
					resolved, transaction.Id, transaction.Timestamp, len(transaction.Mutations), transaction.WallTime)
			}
		}
		position, err := kv.DecodeResumeToken(response.ResumeToken)
		positions, resolved = append(positions, position), response.ResolvedTimestamp
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return ids, positions, isDone
}

func TestMergerObeysStartAndEnd(t *testing.T) {
	for _, test := range []struct {
		request     *pb.WatchRequest
		expectedIDs []byte
		isDone      bool
	}{
		{&pb.WatchRequest{}, []byte{0, 1, 2, 3, 4, 5}, false},
		{&pb.WatchRequest{StartWallTime: 200}, []byte{2, 3, 4, 5}, false},
		{&pb.WatchRequest{StartWallTime: 201, EndWallTime: 400}, []byte{4, 5}, false},
		{&pb.WatchRequest{EndWallTime: 200}, []byte{0, 1, 2, 3}, true},
		{&pb.WatchRequest{EndWallTime: 99}, nil, true},
		{&pb.WatchRequest{StartWallTime: 300, EndWallTime: 100}, nil, true},
		{&pb.WatchRequest{EndTimestamp: 10}, []byte{0, 1}, true},
		{&pb.WatchRequest{EndTimestamp: 1}, nil, true},
	} {
		if ids, _, isDone := mergeWindow(t, test.request, newWindow(1)); !slices.Equal(ids, test.expectedIDs) || isDone != test.isDone {
			t.Errorf("request {%v} got %v (done: %t), expected %v (%t)", test.request, ids, isDone, test.expectedIDs, test.isDone)
		}
	}
	if _, positions, _ := mergeWindow(t, &pb.WatchRequest{StartWallTime: 401}, newWindow(1)); len(positions) > 0 {
		t.Errorf("a feed got the tokens %v before its start", positions)
	}
}

func TestTokenWithinTimestampResumesAtNextTransaction(t *testing.T) {
	all, positions, _ := mergeWindow(t, &pb.WatchRequest{}, newWindow(maxResponseBytes/3))
	if len(positions) != 1+len(all) {
		t.Fatalf("%d responses for %d large transactions, expected one more", len(positions), len(all))
	}
	for index, position := range positions {
		window := newWindow(1)
		window.Start = position
		if ids, _, _ := mergeWindow(t, &pb.WatchRequest{}, window); !slices.Equal(ids, all[index:]) {
			t.Errorf("after %+v the feed has %v, expected %v", position, ids, all[index:])
		}
	}
}

// newReusedIDWindow returns three requests with id and timestamp 10, which have four mutations.
func newReusedIDWindow(id kv.TxnID) *Window {
	window := newWindow(1)
	window.Replies = nil
	for shard, fingerprint := range []kv.Fingerprint{9, 7, 8, 7} {
		mutations := kv.Mutations{}.Append(kv.Mutation{Kind: kv.Put, Key: fmt.Append(nil, shard)})
		commit := kv.Commit{Timestamp: 10, ID: id, Fingerprint: fingerprint, Mutations: mutations}
		window.Replies = append(window.Replies, &wire.Changes{Shard: uint32(shard), Commits: kv.AppendCommit(nil, commit)})
	}
	return window
}

func TestConsumerWithoutFingerprintsStopsBeforeRequestsWithOneID(t *testing.T) {
	window := newReusedIDWindow(kv.TxnID{Low: 2})
	earlier := kv.Commit{Timestamp: 10, ID: kv.TxnID{Low: 1}, Mutations: kv.Mutations{}.Append(kv.Mutation{Kind: kv.Put, Key: []byte("k")})}
	window.Replies = append(window.Replies, &wire.Changes{Shard: 4, Commits: kv.AppendCommit(nil, earlier)})
	// Each consumer resumes from the token of the previous one.
	for _, test := range []struct {
		acceptsFingerprints bool
		expectedCount       int
		expectedError       error
	}{{false, 1, ErrNeedsFingerprints}, {false, 0, ErrNeedsFingerprints}, {true, 3, nil}} {
		transactionCount, position := 0, window.Start
		merger := NewMerger(&pb.WatchRequest{AcceptsFingerprints: test.acceptsFingerprints})
		_, err := merger.Merge(window, func(response *pb.WatchResponse) (err error) {
			transactionCount += len(response.Transactions)
			position, err = kv.DecodeResumeToken(response.ResumeToken)
			return err
		})
		if window.Start = position; transactionCount != test.expectedCount || !errors.Is(err, test.expectedError) {
			t.Errorf("got %d transactions and error %v, expected %+v", transactionCount, err, test)
		}
	}
}

func TestRequestsWithOneIDAndTimestampAreSeparateAndResumable(t *testing.T) {
	id := kv.TxnID{Low: 1}
	window := newReusedIDWindow(id)
	// Each element has a transaction's keys and its next fingerprint.
	for expected := []string{"13 8", "2 9", "0 0"}; ; expected = expected[1:] {
		var actual []string
		var next kv.Fingerprint
		if _, err := NewMerger(&pb.WatchRequest{AcceptsFingerprints: true}).Merge(window, func(response *pb.WatchResponse) error {
			for _, transaction := range response.Transactions {
				var keys []byte
				for _, mutation := range transaction.Mutations {
					keys = append(keys, mutation.Key...)
				}
				actual, next = append(actual, fmt.Sprintf("%s %d", keys, transaction.NextFingerprint)), cmp.Or(next, kv.Fingerprint(transaction.NextFingerprint))
			}
			return nil
		}); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("after %+v, the feed has %q and the error %v, expected %q", window.Start, actual, err, expected)
		} else if len(expected) == 0 {
			return
		}
		var err error
		if window.Start, err = kv.DecodeResumeToken(kv.FeedPosition{Timeline: 1, Timestamp: 10, ID: id, NextFingerprint: next}.EncodeToken()); err != nil {
			t.Fatal(err)
		}
	}
}
