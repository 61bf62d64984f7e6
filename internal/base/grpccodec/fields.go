package grpccodec

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// The decoders of this package handle the fields of common messages themselves, in reused memory. They pass every other
// field to the message's generated code, which merges it. So a new field needs no change here.

// A tag is a field number shifted by three bits, plus one of these.
const (
	varintType  = uint64(protowire.VarintType)
	fixed64Type = uint64(protowire.Fixed64Type)
	bytesType   = uint64(protowire.BytesType)
)

// scanField parses the field that starts at offset, which is below len(data). The value of a bytesType is the length of the payload,
// which precedes end. If the field is malformed or of another type, the tag is zero, and the generated code must decode up to end.
func scanField(data []byte, offset int) (tag, value uint64, end int) {
	if offset+2 < len(data) && data[offset] < 0x80 {
		tag, value, end = uint64(data[offset]), uint64(data[offset+1]), offset+2
		if value >= 0x80 && data[end] < 0x80 {
			value, end = value&0x7f|uint64(data[end])<<7, end+1
		} else if value >= 0x80 {
			return scanLongField(data, offset)
		}
		if tag&7 == varintType {
			return tag, value, end
		}
		if end += int(value); tag&7 == bytesType && end <= len(data) {
			return tag, value, end
		}
	}
	return scanLongField(data, offset)
}

func scanLongField(data []byte, offset int) (tag, value uint64, end int) {
	tag, length := uint64(data[offset]), 1
	if tag >= 0x80 {
		if tag, length = protowire.ConsumeVarint(data[offset:]); length < 0 {
			return 0, 0, len(data)
		}
	}
	rest := data[offset+length:]
	if end = offset + length; tag&7 == fixed64Type && len(rest) >= 8 {
		return tag, binary.LittleEndian.Uint64(rest), end + 8
	}
	switch value, length = protowire.ConsumeVarint(rest); {
	case length < 0:
	case tag&7 == varintType:
		return tag, value, end + length
	case tag&7 == bytesType && value <= uint64(len(rest)-length):
		return tag, value, end + length + int(value)
	}
	return 0, 0, len(data)
}

// getPayload returns the payload of a field for which scanField has returned length and end.
func getPayload(data []byte, length uint64, end int) []byte { return data[end-int(length) : end : end] }

// provideMessage returns *field, which it first sets to the zeroed memory if it is nil.
func provideMessage[Message any](field **Message, memory *Message) *Message {
	if *field == nil {
		var zero Message
		*memory, *field = zero, memory
	}
	return *field
}
