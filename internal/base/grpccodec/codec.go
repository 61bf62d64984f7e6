// Package grpccodec is the gRPC codec of the client and the server. It is
// wire-compatible with the standard protobuf codec, and uses the generated
// vtprotobuf methods where a message has them.
//
// The byte and string fields of a decoded message alias one private copy of the
// received bytes. They stay valid forever, and retaining one of them retains the
// whole message.
//
// The codec is never registered globally, because that would change the
// behavior of other gRPC clients in the same process. Select it with
// grpc.ForceCodecV2 or grpc.ForceServerCodecV2.
package grpccodec

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// Codec implements encoding.CodecV2.
type Codec struct{}

// Encoded is a message that is already in protobuf wire format. Marshal takes
// ownership of the buffers, and gRPC frees them after the write.
type Encoded mem.BufferSlice

type sizedMarshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

type aliasingUnmarshaler interface {
	UnmarshalVTUnsafe(data []byte) error
}

// Name returns the content subtype of the standard protobuf codec.
func (Codec) Name() string { return "proto" }

// Marshal encodes an Encoded value or a protobuf message.
func (Codec) Marshal(message any) (mem.BufferSlice, error) {
	switch message := message.(type) {
	case Encoded:
		return mem.BufferSlice(message), nil
	case sizedMarshaler:
		return marshalSized(message)
	case proto.Message:
		data, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("cannot marshal %T: not a protobuf message", message)
	}
}

func marshalSized(message sizedMarshaler) (mem.BufferSlice, error) {
	size := message.SizeVT()
	var buffer mem.Buffer
	if mem.IsBelowBufferPoolingThreshold(size) {
		buffer = make(mem.SliceBuffer, size)
	} else {
		pool := mem.DefaultBufferPool()
		buffer = mem.NewBuffer(pool.Get(size), pool)
	}
	if _, err := message.MarshalToSizedBufferVT(buffer.ReadOnlyData()); err != nil {
		buffer.Free()
		return nil, err
	}
	return mem.BufferSlice{buffer}, nil
}

// Unmarshal decodes data into a protobuf message.
func (Codec) Unmarshal(data mem.BufferSlice, message any) error {
	if message, ok := message.(proto.Message); ok {
		return Decode(data.Materialize(), message)
	}
	return fmt.Errorf("cannot unmarshal into %T: not a protobuf message", message)
}

// Decode fills message, which may then alias encoded.
func Decode(encoded []byte, message proto.Message) error {
	if message, ok := message.(aliasingUnmarshaler); ok {
		return message.UnmarshalVTUnsafe(encoded)
	}
	return proto.Unmarshal(encoded, message)
}
