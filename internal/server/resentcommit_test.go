package server_test

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// openWindowedConnection returns a connection on which the node can send only 64 KiB that a call has not received.
func openWindowedConnection(t *testing.T, cluster *localcluster.Cluster, node *endpoint) (context.Context, *grpc.ClientConn) {
	connection, err := grpc.NewClient(cluster.Config().Nodes[0].ClientAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(node.cloneTLSConfig())), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10))
	requireSuccess(t, err)
	t.Cleanup(func() { connection.Close() })
	return metadata.AppendToOutgoingContext(newContext(t), "authorization", "Bearer "+node.token), connection
}

// requireUnaryRefusals sends request without an ID, with one, and with one that is encoded last.
func requireUnaryRefusals(t *testing.T, node *endpoint, request *pb.CommitRequest) {
	t.Helper()
	id := []byte("0123456789abcdef")
	withFirstID, withLastID := request.CloneVT(), request.CloneVT()
	withFirstID.TransactionId = id
	withLastID.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), id))
	var actual []pb.Error_Code
	for _, variant := range []*pb.CommitRequest{request, withFirstID, withLastID} {
		_, err := node.Commit(newContext(t), variant)
		actual = append(actual, getErrorDetail(err).GetCode())
	}
	require.Equal(t, []pb.Error_Code{pb.Error_THROTTLED, pb.Error_OUTCOME_UNKNOWN, pb.Error_OUTCOME_UNKNOWN}, actual)
}

// requireBatchRefusals sends request with an ID in a Batch, as a first transmission and as a repeatable one.
func requireBatchRefusals(t *testing.T, node *endpoint, request *pb.CommitRequest) {
	t.Helper()
	for isRepeatable, expected := range map[bool]pb.Error_Code{false: pb.Error_THROTTLED, true: pb.Error_OUTCOME_UNKNOWN} {
		commit := request.CloneVT()
		commit.TransactionId, commit.Repeatable = []byte("0123456789abcdef"), isRepeatable
		stream := sendAndCloseStream(t, node, 1, func(int) *pb.Request { return &pb.Request{Commit: commit} })
		require.Equal(t, map[pb.Error_Code]int{expected: 1}, countResponses(t, stream, 1), "repeatable is %v", isRepeatable)
	}
}

func TestCommitWithoutDecodingMemoryIsThrottledUnlessItIsRepeatable(t *testing.T) {
	t.Parallel()
	cluster, _, writer, _ := startSmallNode(t)
	_, err := writer.Commit(newContext(t), newPutRequest("row", make([]byte, 300)))
	requireSuccess(t, err)
	// Each unread response keeps the decoding memory of its request.
	ctx, connection := openWindowedConnection(t, cluster, writer)
	for range 3 {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, pb.KeyValue_Get_FullMethodName)
		requireSuccess(t, err)
		requireSuccess(t, stream.SendMsg(&pb.GetRequest{Keys: append(slices.Repeat([][]byte{[]byte("none")}, kv.MaxTransactionKeys-20_000), slices.Repeat([][]byte{[]byte("row")}, 20_000)...)}))
		_, err = stream.Header()
		requireSuccess(t, err)
	}
	request := &pb.CommitRequest{Mutations: slices.Repeat([]*pb.Mutation{{Kind: pb.Mutation_DELETE, Key: []byte("a")}}, kv.MaxTransactionKeys)}
	requireUnaryRefusals(t, writer, request)
	requireBatchRefusals(t, writer, request)
	mutations := `{"mutations": [{}` + strings.Repeat(",{}", kv.MaxTransactionKeys) + `]`
	writer.expectHTTP(t, "POST /v1/KeyValue/Commit", mutations+`}`, http.StatusTooManyRequests, "THROTTLED")
	writer.expectHTTP(t, "POST /v1/KeyValue/Commit", mutations+`, "transactionId": "AAAA"}`, http.StatusInternalServerError, "OUTCOME_UNKNOWN")
}

func TestUnreadBatchCommitIsThrottledUnlessItIsRepeatable(t *testing.T) {
	t.Parallel()
	_, _, writer, _ := startSmallNode(t)
	// The write exceeds the socket buffers, so the node has reserved the declared length when it returns.
	_, err := startUpload(t, writer, "POST /v1/KeyValue/Get", 64<<20).Write(make([]byte, 40<<20))
	requireSuccess(t, err)
	requireBatchRefusals(t, writer, newPutRequest("invoice", make([]byte, 2<<20)))
}

func TestCommitWithoutCallSlotIsThrottledUnlessItHasAnID(t *testing.T) {
	t.Parallel()
	cluster, _, first, _ := startSmallNode(t)
	for {
		writer := connect(t, cluster, first.token)
		for range 2000 {
			// A call keeps its slot while the node waits for its request.
			_, err := writer.NewStream(t.Context(), &grpc.StreamDesc{}, pb.KeyValue_Get_FullMethodName)
			requireSuccess(t, err)
		}
		if _, err := writer.Begin(t.Context(), &pb.BeginRequest{}); err != nil {
			require.ErrorContains(t, err, "open calls")
			requireUnaryRefusals(t, writer, newPutRequest("invoice", nil))
			return
		}
	}
}
