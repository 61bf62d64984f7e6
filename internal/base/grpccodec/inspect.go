package grpccodec

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

const (
	// MaxUnknownBytes bounds the fields of a request that this release does not know.
	MaxUnknownBytes = 16 << 10
	// MaxElementCount bounds the elements of all lists of a request. A commit may read, check and write each key.
	MaxElementCount = 3*kv.MaxTransactionKeys + kv.MaxTransactionRangeDeletes
)

// The limits that CountElements enforces.
var (
	ErrTooManyElements     = fmt.Errorf("the request has more keys than the limit of %d", kv.MaxTransactionKeys)
	ErrTooManyUnknownBytes = fmt.Errorf("the request's unknown fields exceed the limit of %d bytes", MaxUnknownBytes)
)

// ErrMalformed reports bytes that are not a protobuf message.
var ErrMalformed = errors.New("the request is not a valid protobuf message")

// CountElements returns the number of list elements that decoding encoded would allocate,
// without allocating them. An element of two bytes can take 60 times as much memory.
// The message type must not be recursive.
func CountElements(encoded []byte, message protoreflect.MessageDescriptor) (int, error) {
	var c elementCounter
	err := c.visitMessage(encoded, message.Fields())
	return c.elementCount, err
}

// mutationRangeField counts as an element, because it almost doubles the memory of its mutation.
var mutationRangeField = (*pb.Mutation)(nil).ProtoReflect().Descriptor().Fields().ByName("range")

type elementCounter struct{ elementCount, unknownBytes int }

func (c *elementCounter) visitMessage(encoded []byte, fields protoreflect.FieldDescriptors) error {
	for len(encoded) > 0 {
		field, rest, err := CutField(encoded)
		if err != nil {
			return err
		}
		descriptor := fields.ByNumber(field.Number)
		if descriptor == nil {
			c.unknownBytes += len(encoded) - len(rest)
		} else if descriptor.IsList() {
			c.elementCount += countListElements(descriptor, field)
		} else if descriptor == mutationRangeField {
			c.elementCount++
		}
		switch {
		case c.unknownBytes > MaxUnknownBytes:
			return ErrTooManyUnknownBytes
		case c.elementCount > MaxElementCount:
			return ErrTooManyElements
		case descriptor != nil && descriptor.Message() != nil:
			if err := c.visitMessage(field.Bytes, descriptor.Message().Fields()); err != nil {
				return err
			}
		}
		encoded = rest
	}
	return nil
}

// countListElements returns the number of elements in one field of a list, which is above one if the field is packed.
func countListElements(descriptor protoreflect.FieldDescriptor, field Field) int {
	switch descriptor.Kind() {
	case protoreflect.MessageKind, protoreflect.GroupKind, protoreflect.BytesKind, protoreflect.StringKind:
		return 1
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return max(len(field.Bytes)/protowire.SizeFixed32(), 1)
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return max(len(field.Bytes)/protowire.SizeFixed64(), 1)
	default:
		const continuationBit = 0x80
		varintCount := 0
		for _, encodedByte := range field.Bytes {
			if encodedByte&continuationBit == 0 {
				varintCount++
			}
		}
		return max(varintCount, 1)
	}
}

// Field is one field of an encoded message. Bytes and Varint are set only for their wire types.
type Field struct {
	Number protowire.Number
	Bytes  []byte
	Varint uint64
}

// CutField returns the first field of encoded, which it aliases, and the bytes after it.
func CutField(encoded []byte) (field Field, rest []byte, err error) {
	number, wireType, length := protowire.ConsumeTag(encoded)
	if length < 0 {
		return field, nil, ErrMalformed
	}
	field.Number, encoded = number, encoded[length:]
	switch wireType {
	case protowire.BytesType:
		field.Bytes, length = protowire.ConsumeBytes(encoded)
	case protowire.VarintType:
		field.Varint, length = protowire.ConsumeVarint(encoded)
	default:
		length = protowire.ConsumeFieldValue(number, wireType, encoded)
	}
	if length < 0 {
		return field, nil, ErrMalformed
	}
	return field, encoded[length:], nil
}
