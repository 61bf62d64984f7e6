package wire

import "github.com/jinhai-freight/plimsoll/internal/base/kv"

func init() {
	register[WitnessProbe](ToAgent, ControlLane)
	register[WitnessReport](ToAgent, ControlLane)
	allowToWitness[WitnessProbe]()
	allowFromWitness[WitnessReport]()
}

// Kind implements Message.
func (*WitnessProbe) Kind() Kind { return 230 }

// Kind implements Message.
func (*WitnessReport) Kind() Kind { return 231 }

// These sets are indexed by Kind.
var kindsToWitness, kindsFromWitness [256]bool

func allowToWitness[T any, Pointer interface {
	*T
	Message
}]() {
	kindsToWitness[Pointer(nil).Kind()] = true
}

func allowFromWitness[T any, Pointer interface {
	*T
	Message
}]() {
	kindsFromWitness[Pointer(nil).Kind()] = true
}

// IsAllowed reports whether from may send a message of this kind to to. The witness runs in a third
// location, which is trusted with its votes only: it must neither receive rows nor send Raft messages.
func (kind Kind) IsAllowed(from, to kv.NodeID) bool {
	switch kv.WitnessNode {
	case from:
		return kindsFromWitness[kind]
	case to:
		return kindsToWitness[kind]
	default:
		return true
	}
}
