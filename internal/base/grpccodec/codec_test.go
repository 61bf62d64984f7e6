package grpccodec

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func TestDecodedMessageSurvivesBufferReuse(t *testing.T) {
	for _, size := range []int{0, 10, 100_000} {
		value := bytes.Repeat([]byte{7}, size)
		for _, message := range []proto.Message{&pb.Row{Value: value}, wrapperspb.Bytes(value)} {
			encoded, err := Codec{}.Marshal(message)
			if err != nil {
				t.Fatal(err)
			}
			decoded := message.ProtoReflect().New().Interface()
			if err := (Codec{}).Unmarshal(encoded, decoded); err != nil {
				t.Fatal(err)
			}
			clear(encoded[0].ReadOnlyData())
			if !proto.Equal(decoded, message) {
				t.Errorf("%T with %d bytes changed in a round trip", message, size)
			}
		}
	}
}

func TestNonProtobufValueIsRefused(t *testing.T) {
	if _, err := (Codec{}).Marshal("text"); err == nil {
		t.Error("Marshal accepted a string")
	}
	if err := (Codec{}).Unmarshal(nil, new(string)); err == nil {
		t.Error("Unmarshal accepted a *string")
	}
}
