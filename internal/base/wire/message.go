// Package wire defines the messages between actors, and their encoding between nodes.
//
// A frame is a concatenation of messages, each a Kind byte, a uvarint length and
// a protobuf body. Kind values and field numbers are never reused. A new Kind is sent
// only once SiteState.Allows its deployment version.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Message is a value that actors exchange.
type Message interface {
	Kind() Kind
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(data []byte) error
}

// Destination selects the actors of the receiving node that get a message.
type Destination uint8

// The destinations.
const (
	ToGateway Destination = iota
	ToAgent
	// ToReplica is the actor that hosts the group in the message's shard field.
	ToReplica
	ToWorkers
	ToAllActors
)

// Lane selects the connection that carries a message to another node.
type Lane uint8

// The lanes.
const (
	// LocalLane messages never leave their node, and are rejected from a peer.
	LocalLane Lane = iota
	// ControlLane messages are small and never queue behind data.
	ControlLane
	DataLane
	// BulkLane carries catch-up data.
	BulkLane
)

// GetShard returns the group that message is about, or zero if it names none.
func GetShard(message Message) kv.ShardID {
	if addressed, ok := message.(interface{ GetShard() uint32 }); ok {
		return kv.ShardID(addressed.GetShard())
	}
	return 0
}

// GetLane returns the lane that carries message.
func GetLane(message Message) Lane {
	kind := kinds[message.Kind()]
	if kind.lane == DataLane && kind.destination == ToReplica && GetShard(message) == kv.ControlGroup {
		return ControlLane
	}
	if kind.lane == ControlLane {
		if fetch, isFetch := message.(interface{ GetUsesDataLane() bool }); isFetch && fetch.GetUsesDataLane() {
			return DataLane
		}
	}
	if kind.lane == BulkLane {
		if response, isResponse := message.(*DiffResponse); isResponse && response.KeepAlive {
			return ControlLane
		}
		if forwarded, isForwarded := message.(*Forwarded); isForwarded {
			// The field comes from a peer, and the transport indexes its connections by the result.
			return Lane(min(max(forwarded.Lane, uint32(ControlLane)), uint32(BulkLane)))
		}
	}
	return kind.lane
}

// AppendMessage appends the encoding of message to frame.
func AppendMessage(frame []byte, message Message) []byte {
	return AppendMessageField(append(frame, byte(message.Kind())), message)
}

// AppendMessageField is kv.AppendField of Marshal(message), without the intermediate copy.
func AppendMessageField(frame []byte, message Message) []byte {
	size := message.SizeVT()
	frame = binary.AppendUvarint(frame, uint64(size))
	start := len(frame)
	frame = slices.Grow(frame, size)[:start+size]
	if _, err := message.MarshalToSizedBufferVT(frame[start:]); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return frame
}

// CutMessage decodes the first message of a frame from a peer. The message
// aliases frame, which must not be modified afterwards.
func CutMessage(frame []byte) (message Message, rest []byte, err error) {
	if len(frame) == 0 {
		return nil, nil, errors.New("frame is empty")
	}
	kind := kinds[frame[0]]
	if kind.lane == LocalLane {
		return nil, nil, fmt.Errorf("message kind %d is not part of the peer protocol", frame[0])
	}
	body, rest, ok := kv.CutField(frame[1:])
	if !ok {
		return nil, nil, fmt.Errorf("message of kind %d is truncated", frame[0])
	}
	message = kind.newMessage()
	if err := message.UnmarshalVTUnsafe(body); err != nil {
		return nil, nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, rest, nil
}

// Marshal returns the protobuf encoding of a generated message, which cannot fail.
func Marshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// Kind identifies a message type in a frame.
type Kind uint8

// Destination returns the actors that receive messages of this kind.
func (kind Kind) Destination() Destination { return kinds[kind].destination }

type kindInfo struct {
	newMessage  func() Message
	destination Destination
	lane        Lane
}

var kinds [256]kindInfo

// register records how messages of type T are created and routed.
func register[T any, Pointer interface {
	*T
	Message
}](destination Destination, lane Lane) {
	kind := Pointer(nil).Kind()
	if kinds[kind].newMessage != nil {
		panic(fmt.Sprintf("message kind %d is registered twice", kind))
	}
	kinds[kind] = kindInfo{func() Message { return Pointer(new(T)) }, destination, lane}
}
