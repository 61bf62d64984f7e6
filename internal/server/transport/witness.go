package transport

import (
	"context"
	"fmt"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// Only nodes dial. The witness answers on their sockets, so its location needs no route into the sites,
// and a replaced witness that still runs cannot take over the connection of its successor.

// dialScope ends the sockets that were dialed at one address of the witness.
type dialScope struct {
	context.Context
	cancel context.CancelFunc
}

// SetWitness sets the address of kv.WitnessNode, and closes the sockets of any other. With an
// empty address, messages to the witness are dropped. Only one goroutine may call it.
func (t *Transport) SetWitness(address string) {
	current := t.findPeer(kv.WitnessNode)
	if current == nil && address == "" || current != nil && *current.address.Load() == address {
		return
	}
	// A dial reads its scope before the address, so none has the new scope with the old address.
	t.SetPeer(kv.WitnessNode, address, true)
	t.witnessScope.Swap(t.newDialScope()).cancel()
	t.compatibility.recordDial(kv.WitnessNode, nil)
	t.findPeer(kv.WitnessNode).cancelBackoff()
}

func (t *Transport) newDialScope() *dialScope {
	ctx, cancel := context.WithCancel(t.lifetime)
	return &dialScope{ctx, cancel}
}

// getSocketLifetime returns the context whose end closes a socket that is dialed to node now.
func (t *Transport) getSocketLifetime(node kv.NodeID) context.Context {
	if node == kv.WitnessNode {
		return t.witnessScope.Load()
	}
	return t.lifetime
}

func (c *outbound) mayDial() bool {
	return c.transport.config.Node != kv.WitnessNode && *c.peer.address.Load() != ""
}

// checkWitnessKinds returns an errProtocol if delivery has a message that may not pass between a node and the witness.
func (t *Transport) checkWitnessKinds(delivery *Delivery) error {
	if delivery.From != kv.WitnessNode && t.config.Node != kv.WitnessNode {
		return nil
	}
	for _, message := range delivery.Messages {
		if !message.Kind().IsAllowed(delivery.From, t.config.Node) {
			return fmt.Errorf("%w: a %T is not allowed between a node and the witness", errProtocol, message)
		}
	}
	return nil
}
