package eventloop

import (
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
)

// router sorts one goroutine's messages by actor, to lock each mailbox once per batch.
type router struct {
	runtime *Runtime
	// batches is indexed by actor.ID.
	batches []eventBatch
	// secondHops is nil until the node has been an intermediate for this router's connection.
	secondHops Outbox
}

type eventBatch struct {
	events    []event
	byteCount int
}

func newRouter(r *Runtime) *router {
	return &router{runtime: r, batches: make([]eventBatch, len(r.loops))}
}

func (r *router) add(from kv.NodeID, message wire.Message, size int) {
	first, end := r.runtime.config.Assignment.Route(message)
	for id := first; id < end; id++ {
		batch := &r.batches[id]
		batch.events = append(batch.events, event{from: from, message: message})
		batch.byteCount += size
	}
}

// addForwarded delivers the message in forwarded, or passes it on to its destination.
func (r *router) addForwarded(from kv.NodeID, forwarded *wire.Forwarded, size int) {
	switch next, isValid := r.runtime.Forwarder.AcceptMessage(from, forwarded); {
	case !isValid:
	case next.To == r.runtime.config.Node:
		r.add(kv.NodeID(forwarded.Origin), next.Message, size)
	default:
		if r.secondHops == nil {
			r.secondHops = r.runtime.config.NewOutbox()
		}
		r.secondHops.Add(next.To, next.Message)
	}
}

func (r *router) flush(policy overflowPolicy) {
	for id := range r.batches {
		batch := &r.batches[id]
		if len(batch.events) == 0 {
			continue
		}
		r.runtime.loops[id].mailbox.put(policy, batch.byteCount, batch.events...)
		clear(batch.events)
		*batch = eventBatch{events: batch.events[:0]}
	}
}

// Interceptor runs on a connection's goroutine. It sets the messages that it has handled to nil, and must not block.
type Interceptor func(from kv.NodeID, messages []wire.Message)

// SetInterceptor gives intercept the messages from other nodes before the actors. Any goroutine may call it.
func (r *Runtime) SetInterceptor(intercept Interceptor) { r.interceptor.Store(&intercept) }

// NewReceiver implements transport.Handler.
func (r *Runtime) NewReceiver() transport.Receiver {
	router := newRouter(r)
	return func(delivery transport.Delivery) {
		if intercept := r.interceptor.Load(); intercept != nil {
			(*intercept)(delivery.From, delivery.Messages)
		}
		for index, message := range delivery.Messages {
			if forwarded, isForwarded := message.(*wire.Forwarded); isForwarded {
				router.addForwarded(delivery.From, forwarded, delivery.Sizes[index])
			} else if message != nil {
				router.add(delivery.From, message, delivery.Sizes[index])
			}
		}
		if router.secondHops != nil {
			router.secondHops.Flush()
		}
		if delivery.Lane == wire.ControlLane {
			router.flush(dropOnOverflow)
		} else {
			router.flush(waitOnOverflow)
		}
	}
}

// ReportConnectionLost implements transport.Handler.
func (r *Runtime) ReportConnectionLost(node kv.NodeID) {
	r.notifyAgent(&wire.ConnectionLost{Node: uint32(node)})
}

// ReportDataStall implements transport.Handler.
func (r *Runtime) ReportDataStall(node kv.NodeID) {
	r.notifyAgent(&wire.ConnectionLost{Node: uint32(node), IsDataStall: true})
}

func (r *Runtime) notifyAgent(lost *wire.ConnectionLost) {
	r.loops[actor.Agent].mailbox.put(dropOnOverflow, 0, event{from: r.config.Node, message: lost})
}
