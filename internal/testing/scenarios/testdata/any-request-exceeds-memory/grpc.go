package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	// Together these exceed a caller's share of open calls.
	grpcConnectionCount, callCountPerConnection = 4, 4000
	// windowBytes is HTTP/2's default.
	windowBytes = 64 << 10
	// batchSenderCount streams of each connection send without a pause.
	batchSenderCount = 250
)

// newCallFlood opens calls of method with one request each, and reads no response.
func newCallFlood(kind requestKind) flood {
	return flood{strings.TrimSpace(kind.method + " " + kind.label), grpcConnectionCount, func(ctx context.Context) {
		connection := dialNode(cluster.Nodes[0], grpc.WithStaticStreamWindowSize(windowBytes))
		defer connection.Close()
		repeatCall(ctx, callCountPerConnection, func() error {
			stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, kind.method)
			if err == nil {
				_ = stream.SendMsg(kind.create()) // A refusal is correct behavior.
			}
			return err
		})
	}}
}

// newBatchFlood sends a message with copies of request again and again on many streams, and reads no response.
func newBatchFlood(label string, request *pb.Request, messageBytes int) flood {
	message := &pb.BatchRequest{Requests: slices.Repeat([]*pb.Request{request}, max(messageBytes/(proto.Size(request)+4), 1))}
	return flood{pb.KeyValue_Batch_FullMethodName + " " + label, grpcConnectionCount, func(ctx context.Context) {
		connection := dialNode(cluster.Nodes[0], grpc.WithStaticStreamWindowSize(windowBytes))
		defer connection.Close()
		var senders sync.WaitGroup
		defer senders.Wait()
		repeatCall(ctx, batchSenderCount, func() error {
			stream, err := pb.NewKeyValueClient(connection).Batch(ctx)
			if err == nil {
				senders.Go(func() { repeatCall(ctx, 4<<20/messageBytes, func() error { return stream.Send(message) }) })
			}
			return err
		})
	}}
}

// newRetentionFlood blocks the responses of a stream with a large value, and then sends requests whose refusals are far smaller.
func newRetentionFlood() flood {
	first := &pb.BatchRequest{Requests: []*pb.Request{{Get: &pb.GetRequest{Keys: [][]byte{[]byte(largeKey)}}}}}
	next := &pb.BatchRequest{Requests: []*pb.Request{{Commit: &pb.CommitRequest{
		Conditions: []*pb.Condition{{Kind: pb.Condition_PRESENT, Key: []byte("customs/absent")}},
		Mutations:  []*pb.Mutation{{Kind: pb.Mutation_PUT, Key: []byte("customs/absent"), Value: make([]byte, 900<<10)}},
	}}}}
	return flood{pb.KeyValue_Batch_FullMethodName + " large commits", grpcConnectionCount, func(ctx context.Context) {
		connection := dialNode(cluster.Nodes[0], grpc.WithStaticStreamWindowSize(windowBytes))
		defer connection.Close()
		if stream, err := pb.NewKeyValueClient(connection).Batch(ctx); err == nil && stream.Send(first) == nil {
			repeatCall(ctx, 500, func() error { return stream.Send(next) })
		}
	}}
}

// blockedReader has no data until its context ends.
type blockedReader struct{ context.Context }

func (r blockedReader) Read([]byte) (int, error) {
	<-r.Done()
	return 0, r.Err()
}

// newIncompleteFlood starts a message of messageBytes on many calls of method, and omits its last byte. A gRPC client cannot do that.
func newIncompleteFlood(method string, messageBytes, callCount int) flood {
	request := &pb.BatchRequest{Requests: []*pb.Request{{Get: &pb.GetRequest{Keys: [][]byte{make([]byte, messageBytes-20)}}}}}
	encoded, err := proto.Marshal(request)
	checkSetup(err)
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded[:len(encoded)-1]...)
	return flood{fmt.Sprintf("%s incomplete %d", method, messageBytes), grpcConnectionCount, func(ctx context.Context) {
		connection, err := (&http.Transport{TLSClientConfig: loadTLSConfig(), ForceAttemptHTTP2: true}).NewClientConn(ctx, "https", cluster.Nodes[0].ClientAddress)
		checkSetup(err)
		defer connection.Close()
		repeatCall(ctx, callCount, func() error {
			call, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+cluster.Nodes[0].ClientAddress+method, io.MultiReader(bytes.NewReader(body), blockedReader{ctx}))
			if err == nil {
				call.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {getAuthorization(ctx)}}
				go connection.RoundTrip(call) // It ends with ctx.
			}
			return err
		})
	}}
}

func getAuthorization(ctx context.Context) string {
	fields, _ := metadata.FromOutgoingContext(ctx)
	return fields["authorization"][0]
}

// listOtherMethods returns the methods of the API that kinds lacks, and Batch is not. The role write may call none of them.
func listOtherMethods(kinds []requestKind) (methods []string) {
	for _, service := range []grpc.ServiceDesc{pb.KeyValue_ServiceDesc, pb.Feed_ServiceDesc, pb.Admin_ServiceDesc} {
		for _, method := range service.Methods {
			methods = append(methods, "/"+service.ServiceName+"/"+method.MethodName)
		}
		for _, method := range service.Streams {
			methods = append(methods, "/"+service.ServiceName+"/"+method.StreamName)
		}
	}
	return slices.DeleteFunc(methods, func(method string) bool {
		return method == pb.KeyValue_Batch_FullMethodName || slices.ContainsFunc(kinds, func(kind requestKind) bool { return kind.method == method })
	})
}

// mergeFloods runs floods at the same time, with one connection each.
func mergeFloods(name string, floods []flood) flood {
	return flood{name, 1, func(ctx context.Context) {
		var group sync.WaitGroup
		for _, load := range floods {
			group.Go(func() { load.send(ctx) })
		}
		group.Wait()
	}}
}

func listGRPCFloods(point *pb.ReadPoint) (floods []flood) {
	kinds := listRequestKinds(point)
	for _, kind := range kinds {
		floods = append(floods, newCallFlood(kind))
	}
	var others []flood
	for _, method := range listOtherMethods(kinds) {
		others = append(others, newCallFlood(requestKind{method, "", func() proto.Message { return &emptypb.Empty{} }}))
	}
	return append(floods,
		mergeFloods("other methods", others),
		newBatchFlood("large values", &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{[]byte(largeKey)}}}, 256<<10),
		newBatchFlood("small values", &pb.Request{Get: &pb.GetRequest{Keys: listSmallKeys()[:1]}}, 15<<10),
		newBatchFlood("scans", &pb.Request{Scan: &pb.ScanRequest{Range: smallRows}}, 15<<10),
		newBatchFlood("range deletes", &pb.Request{Commit: newRangeDeletes()}, 1000<<10),
		newRetentionFlood(),
		newIncompleteFlood(pb.KeyValue_Batch_FullMethodName, 1000<<10, batchSenderCount),
		newIncompleteFlood(pb.KeyValue_Batch_FullMethodName, 15<<10, callCountPerConnection),
		newIncompleteFlood(pb.KeyValue_Get_FullMethodName, 1000<<10, batchSenderCount),
		newIncompleteFlood(pb.KeyValue_Get_FullMethodName, 15<<10, callCountPerConnection),
	)
}
