package client

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// responseReceiver returns the next response of a Watch call, or neither result at the call's end.
type responseReceiver func() (*pb.WatchResponse, *Error)

// streamMerger divides a Watch call into partitions, each with its own stream, and restores the commit order.
// It is unusable after a failure, so that all partitions resume together, at one position of one history.
type streamMerger struct {
	request    *pb.WatchRequest
	openStream func(index int, request *pb.WatchRequest) (responseReceiver, *Error)
	partitions []partitionStream
	// wallTime is the highest that has been returned. The estimates of two nodes may differ.
	wallTime int64
}

type partitionStream struct {
	receive responseReceiver
	// pending is the unmerged rest of the last response, or nil. position is its resume token.
	pending  *pb.WatchResponse
	position kv.FeedPosition
}

// receive is a responseReceiver. It passes on the heartbeats of the partition that it waits for.
func (m *streamMerger) receive() (*pb.WatchResponse, *Error) {
	for index := range m.partitions {
		partition := &m.partitions[index]
		if partition.pending != nil {
			continue
		}
		response, failure := m.receivePartition(index)
		if len(response.GetResumeToken()) == 0 || len(m.partitions) == 1 {
			return response, failure
		}
		position, err := kv.DecodeResumeToken(response.ResumeToken)
		if err != nil {
			return nil, newError(ErrUnavailable, "merge the streams of a feed: %v", err)
		}
		// They depend on the cut that a node knows, and would make equal positions differ.
		position.EarlierProofs = ""
		partition.pending, partition.position = response, position
	}
	return m.mergePending()
}

// receivePartition opens the later streams at the start that the first one has resolved.
func (m *streamMerger) receivePartition(index int) (_ *pb.WatchResponse, failure *Error) {
	partition := &m.partitions[index]
	if partition.receive == nil {
		request, ownCount := proto.CloneOf(m.request), max(m.request.PartitionCount, 1)
		request.Partition, request.PartitionCount = request.Partition+uint32(index)*ownCount, ownCount*uint32(len(m.partitions))
		if index > 0 {
			setResumeToken(request, m.partitions[0].pending.ResumeToken)
		}
		if partition.receive, failure = m.openStream(index, request); failure != nil {
			return nil, failure
		}
	}
	return partition.receive()
}

// mergePending returns the transactions up to the lowest position that a partition has reached.
func (m *streamMerger) mergePending() (*pb.WatchResponse, *Error) {
	slowest := slices.MinFunc(m.partitions, func(left, right partitionStream) int {
		return cmp.Or(cmp.Compare(left.position.Timestamp, right.position.Timestamp), left.position.ID.Compare(right.position.ID))
	})
	end := &pb.Transaction{Timestamp: uint64(slowest.position.Timestamp), Id: slowest.position.ID.Append(nil)}
	var transactions []*pb.Transaction
	for index := range m.partitions {
		partition := &m.partitions[index]
		// All pending responses cover the next timestamp, and none spans a change of timeline or incarnation.
		if partition.position.Timeline != slowest.position.Timeline || partition.position.Proof != slowest.position.Proof {
			return nil, newError(ErrUnavailable, "the nodes of a feed have different histories at timestamp %v", slowest.position.Timestamp)
		}
		pending := partition.pending.Transactions
		count := sort.Search(len(pending), func(index int) bool { return compareCommitOrder(pending[index], end) > 0 })
		transactions, partition.pending.Transactions = append(transactions, pending[:count]...), pending[count:]
		if partition.position == slowest.position {
			partition.pending = nil
		}
	}
	// Requests that share an ID come from one partition, in their order.
	slices.SortStableFunc(transactions, compareCommitOrder)
	for _, transaction := range transactions {
		transaction.WallTime = m.advanceWallTime(transaction.WallTime)
	}
	merged := slowest.pending
	merged.Transactions, merged.ResolvedWallTime = transactions, m.advanceWallTime(merged.ResolvedWallTime)
	return merged, nil
}

func (m *streamMerger) advanceWallTime(wallTime int64) int64 {
	m.wallTime = max(m.wallTime, wallTime)
	return m.wallTime
}

func compareCommitOrder(left, right *pb.Transaction) int {
	return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), bytes.Compare(left.Id, right.Id))
}
