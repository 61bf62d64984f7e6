package server_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func TestBatchStreamSurvivesResponseThatMovesAtMinimumRate(t *testing.T) {
	t.Parallel()
	cluster, reader, writer, _ := startSmallNode(t)
	_, err := writer.Commit(newContext(t), newPutRequest("document", make([]byte, kv.MaxValueBytes-1<<10)))
	requireSuccess(t, err)
	ctx, connection := openWindowedConnection(t, cluster, reader)
	stream, err := pb.NewKeyValueClient(connection).Batch(ctx, grpc.MaxCallRecvMsgSize(kv.MaxMessageBytes))
	requireSuccess(t, err)
	// The limits allow 80 s for the first response.
	for _, delay := range []time.Duration{timing.StreamSendTimeout + time.Second, 0} {
		get := &pb.GetRequest{Keys: slices.Repeat([][]byte{[]byte("document")}, 2)}
		_ = stream.Send(&pb.BatchRequest{Requests: []*pb.Request{{Id: 1, Get: get}}}) // Recv reports a failure.
		_, err = stream.Header()
		requireSuccess(t, err)
		time.Sleep(delay)
		var batch *pb.BatchResponse
		for len(batch.GetResponses()) == 0 {
			batch, err = stream.Recv()
			requireSuccess(t, err)
		}
		require.Len(t, batch.Responses[0].Get.GetValues(), 2, batch.Responses[0].Error)
	}
}
