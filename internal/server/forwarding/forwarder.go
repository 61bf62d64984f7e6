// Package forwarding carries messages around a failed link, through one intermediate node.
// It lies between actor.Env and the network, in the server and in the simulator. The failure detector selects the routes,
// except for overdue queries, which a gateway forwards itself, and their answers.
//
// Invariants:
//   - A message takes at most two hops, so routes cannot form a loop.
//   - The intermediate is in the site of the origin or of the destination. It accepts a message only from the connection of
//     its origin, and the destination trusts it for that. A node of the other site cannot pass for one of this site.
//   - The package queues nothing. Both hops use the transport's bounded queue for the message's own lane.
package forwarding

import (
	"slices"
	"sync/atomic"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Forwarder holds a node's routes. It is safe for concurrent use.
type Forwarder struct {
	self                   kv.NodeID
	members, remoteMembers atomic.Pointer[[]kv.NodeID]
	// routes is nil while no peer needs an intermediate.
	routes     atomic.Pointer[map[kv.NodeID]kv.NodeID]
	voteRoutes voteRouteTable
}

// New returns the Forwarder of node self. It accepts no message before SetMembers.
func New(self kv.NodeID) *Forwarder {
	f := &Forwarder{self: self}
	f.SetMembers(nil, nil)
	return f
}

// SetMembers replaces the nodes of this node's site, and those of the other site.
func (f *Forwarder) SetMembers(localNodes, remoteNodes []kv.NodeID) {
	f.members.Store(new(slices.Sorted(slices.Values(localNodes))))
	f.remoteMembers.Store(new(slices.Sorted(slices.Values(remoteNodes))))
}

// SetRoutes replaces the intermediates, by destination. The caller must not modify routes afterwards.
func (f *Forwarder) SetRoutes(routes map[kv.NodeID]kv.NodeID) {
	if len(routes) == 0 {
		f.routes.Store(nil)
	} else {
		f.routes.Store(&routes)
	}
}

// RouteMessage returns what to give to the network, and for which node, so that message reaches destination.
func (f *Forwarder) RouteMessage(destination kv.NodeID, message wire.Message) (kv.NodeID, wire.Message) {
	if vote, isVote := message.(*wire.Vote); isVote {
		if intermediate := f.voteRoutes.takeIntermediate(destination, vote); intermediate != 0 {
			return intermediate, wire.NewForwarded(f.self, destination, message)
		}
	}
	routes := f.routes.Load()
	if routes == nil {
		return destination, message
	}
	switch message.(type) {
	case *wire.Heartbeat, *wire.DataProbe, *wire.LinkProbe, *wire.Forwarded:
		// The failure detector measures the direct link and the route with these, so it selects their path itself.
		return destination, message
	}
	if intermediate, hasRoute := (*routes)[destination]; hasRoute {
		return intermediate, wire.NewForwarded(f.self, destination, message)
	}
	return destination, message
}

// AcceptMessage takes forwarded from the authenticated node from. The result is either the enclosed message for this node's
// actors, whose sender is forwarded.Origin, or forwarded itself for its destination. isValid is false if it must be dropped.
func (f *Forwarder) AcceptMessage(from kv.NodeID, forwarded *wire.Forwarded) (next actor.Envelope, isValid bool) {
	origin, destination := kv.NodeID(forwarded.Origin), kv.NodeID(forwarded.Destination)
	if destination != f.self {
		return actor.Envelope{To: destination, Message: forwarded}, from == origin &&
			(f.isPeer(origin) && f.isKnown(destination) || f.isRemote(origin) && f.isPeer(destination))
	}
	if isTrusted := f.isPeer(from) && f.isKnown(origin) || f.isRemote(from) && f.isRemote(origin); !isTrusted {
		return actor.Envelope{}, false
	}
	message, _, err := wire.CutMessage(forwarded.Frame)
	if query, isQuery := message.(*wire.Query); isQuery {
		f.voteRoutes.recordQuery(origin, from, query)
	}
	return actor.Envelope{To: f.self, Message: message}, err == nil && message.Kind() != forwarded.Kind()
}

func (f *Forwarder) isKnown(node kv.NodeID) bool { return f.isPeer(node) || f.isRemote(node) }

func (f *Forwarder) isRemote(node kv.NodeID) bool {
	_, isMember := slices.BinarySearch(*f.remoteMembers.Load(), node)
	return isMember
}

func (f *Forwarder) isPeer(node kv.NodeID) bool {
	_, isMember := slices.BinarySearch(*f.members.Load(), node)
	return isMember && node != f.self
}
