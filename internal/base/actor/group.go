package actor

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Group runs several actors on one loop. Each gets every event, in the order of the slice.
type Group []Actor

// Receive implements Actor.
func (group Group) Receive(from kv.NodeID, message wire.Message) {
	for _, member := range group {
		member.Receive(from, message)
	}
}

// Tick implements Actor.
func (group Group) Tick() {
	for _, member := range group {
		member.Tick()
	}
}

// Flush implements Actor.
func (group Group) Flush() {
	for _, member := range group {
		member.Flush()
	}
}
