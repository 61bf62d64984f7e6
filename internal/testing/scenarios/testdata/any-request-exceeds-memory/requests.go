package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	// The small rows fill the results that each shard returns without a reservation.
	smallRowCount, smallValueBytes = 256, 3500
	largeKey, largeValueBytes      = "customs/large", 3 << 20
	paddingBytes                   = 4000
)

var smallRows = &pb.KeyRange{Start: []byte("customs/row/"), End: []byte("customs/row0")}

// recentID is from a Begin just before the current flood.
var recentID = make([]byte, 16)

// newTransactionID returns a random ID in the epoch of recentID.
func newTransactionID() []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(recentID[:8]), rand.Uint64())
}

func listSmallKeys() (keys [][]byte) {
	for index := range smallRowCount {
		keys = append(keys, fmt.Appendf(nil, "customs/row/%d", index))
	}
	return keys
}

// writeRows returns a point before its commit.
func writeRows(target pb.KeyValueClient) *pb.ReadPoint {
	ctx := newTokenContext(*tokenPath)
	begun, err := target.Begin(ctx, &pb.BeginRequest{})
	checkSetup(err)
	request := &pb.CommitRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte(largeKey), Value: make([]byte, largeValueBytes)}}}
	for _, key := range listSmallKeys() {
		request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_PUT, Key: key, Value: make([]byte, smallValueBytes)})
	}
	_, err = target.Commit(ctx, request)
	checkSetup(err)
	return begun.ReadPoint
}

// newLongRanges returns empty ranges without a hash tag, which go to every shard.
func newLongRanges(count int) (ranges []*pb.KeyRange) {
	for range count {
		start := fmt.Appendf(nil, "customs/%016x/%s", rand.Uint64(), strings.Repeat("x", paddingBytes))
		ranges = append(ranges, &pb.KeyRange{Start: start, End: append(bytes.Clone(start), 'z')})
	}
	return ranges
}

func newRangeDeletes() *pb.CommitRequest {
	request := &pb.CommitRequest{}
	for _, deleted := range newLongRanges(1) {
		request.Mutations = append(request.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE_RANGE, Range: deleted})
	}
	return request
}

func newKeyLocks() *pb.GetRequest {
	request := &pb.GetRequest{LockOwner: rand.Uint64() | 1, LockHoldMs: 5000}
	for range 500 {
		request.Keys = append(request.Keys, fmt.Appendf(nil, "customs/%016x", rand.Uint64()))
	}
	return request
}

// requestKind creates the requests of one flood of a unary or server-streaming method.
type requestKind struct {
	method, label string
	create        func() proto.Message
}

// listRequestKinds covers the methods that the role write may call, except Batch.
func listRequestKinds(point *pb.ReadPoint) []requestKind {
	repeat := func(request proto.Message) func() proto.Message { return func() proto.Message { return request } }
	longRows := &pb.KeyRange{Start: smallRows.Start, End: slices.Concat(smallRows.End, make([]byte, paddingBytes))}
	return []requestKind{
		{pb.KeyValue_Begin_FullMethodName, "", repeat(&pb.BeginRequest{})},
		{pb.KeyValue_GetTopology_FullMethodName, "", repeat(&pb.GetTopologyRequest{})},
		{pb.KeyValue_Get_FullMethodName, "large value", repeat(&pb.GetRequest{Keys: [][]byte{[]byte(largeKey)}})},
		{pb.KeyValue_Get_FullMethodName, "all shards", repeat(&pb.GetRequest{Keys: listSmallKeys()})},
		{pb.KeyValue_Get_FullMethodName, "key locks", func() proto.Message { return newKeyLocks() }},
		{pb.KeyValue_Get_FullMethodName, "range locks", func() proto.Message {
			return &pb.GetRequest{LockOwner: rand.Uint64() | 1, LockHoldMs: 5000, LockRanges: newLongRanges(16)}
		}},
		{pb.KeyValue_Scan_FullMethodName, "one row", repeat(&pb.ScanRequest{Range: longRows, Limit: 1})},
		{pb.KeyValue_Scan_FullMethodName, "page", repeat(&pb.ScanRequest{Range: longRows})},
		{pb.KeyValue_Commit_FullMethodName, "range delete", func() proto.Message { return newRangeDeletes() }},
		{pb.KeyValue_Resolve_FullMethodName, "", func() proto.Message {
			request := newRangeDeletes()
			request.ReadPoint, request.TransactionId = &pb.ReadPoint{Timeline: point.Timeline}, newTransactionID()
			return &pb.ResolveRequest{Request: request}
		}},
		{pb.KeyValue_PinSnapshot_FullMethodName, "", repeat(&pb.PinSnapshotRequest{TtlMs: 2000})},
		{pb.Feed_Watch_FullMethodName, "", repeat(&pb.WatchRequest{Prefix: []byte("customs/"), Timeline: point.Timeline, AfterTimestamp: point.Timestamp})},
		{pb.Admin_GetStatus_FullMethodName, "", repeat(&pb.GetStatusRequest{})},
		{pb.Admin_FindLostTransactions_FullMethodName, "", repeat(&pb.FindLostTransactionsRequest{TransactionIds: slices.Repeat([][]byte{newTransactionID()}, 900)})},
		{pb.Admin_RecordCommand_FullMethodName, "", repeat(&pb.RecordCommandRequest{Command: "export", Arguments: strings.Repeat("x", 15_000)})},
	}
}
