package wire

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

// No actor handles a Forwarded, and GetLane returns the lane in its field.
func init() { register[Forwarded](ToAgent, BulkLane) }

// Kind implements Message.
func (*Forwarded) Kind() Kind { return 207 }

// NewForwarded encodes message for an intermediate node between origin and destination.
func NewForwarded(origin, destination kv.NodeID, message Message) *Forwarded {
	return &Forwarded{
		Origin: uint32(origin), Destination: uint32(destination),
		Lane: uint32(GetLane(message)), IsUrgent: IsUrgent(message), Frame: AppendMessage(nil, message),
	}
}
