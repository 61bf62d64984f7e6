package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestPackedAndOtherResponsesFormOneBatch(t *testing.T) {
	var b batchStream
	message, expected := &outgoingBatch{}, map[uint64]*pb.Response{}
	const responseCount = 2000
	for id := range uint64(responseCount) {
		if expected[id] = (&pb.Response{Id: id, Commit: &pb.CommitResponse{CommitTimestamp: id << 32}}); id%2 == 0 {
			b.stageCommit(expected[id])
		} else {
			expected[id].Commit, expected[id].Error = nil, errTooManyUnreadBytes
			b.staged = append(b.staged, measureResponse(expected[id]))
		}
	}
	for _, element := range b.staged {
		message.add(element)
	}
	require.Len(t, message.chunks, 2, "other responses must not end a chunk")
	require.Equal(t, responseCount, countResponses(b.staged))

	message.Epoch = 7
	encoded, err := message.MarshalVT()
	require.NoError(t, err)
	decoded := &pb.BatchResponse{}
	require.NoError(t, proto.Unmarshal(encoded, decoded))
	require.EqualValues(t, 7, decoded.Epoch)
	for _, response := range decoded.Responses {
		require.True(t, proto.Equal(expected[response.Id], response), "got {%v}", response)
		delete(expected, response.Id)
	}
	require.Empty(t, expected)
}

// fillScalars gives each singular field of message and of its messages the longest encoding, apart from bytes.
func fillScalars(t *testing.T, message protoreflect.Message) {
	for index := range message.Descriptor().Fields().Len() {
		switch field := message.Descriptor().Fields().Get(index); {
		case field.IsList() || field.Name() == "relay":
		case field.Kind() == protoreflect.MessageKind:
			fillScalars(t, message.Mutable(field).Message())
		case field.Kind() == protoreflect.BoolKind:
			message.Set(field, protoreflect.ValueOfBool(true))
		case field.Kind() == protoreflect.Uint32Kind:
			message.Set(field, protoreflect.ValueOfUint32(1<<32-1))
		case field.Kind() == protoreflect.Uint64Kind || field.Kind() == protoreflect.Fixed64Kind:
			message.Set(field, protoreflect.ValueOfUint64(1<<64-1))
		default:
			t.Fatalf("maxReadOverheadBytes does not account for the field %s", field.FullName())
		}
	}
}

func TestReadOverheadCoversEveryFieldOfTheResponse(t *testing.T) {
	const valueBytes = 1000
	get := &pb.GetResponse{Values: []*pb.Value{{Found: true, Value: make([]byte, valueBytes), Version: 1<<64 - 1}}}
	fillScalars(t, get.ProtoReflect())
	batch := &pb.BatchResponse{Responses: []*pb.Response{{Id: 1<<64 - 1, Get: get}}}
	const votersHeaderBytes = 3
	require.LessOrEqual(t, batch.SizeVT()+votersHeaderBytes, valueBytes+maxReadOverheadBytes)
}
