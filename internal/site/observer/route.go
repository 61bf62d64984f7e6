package observer

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The failure detector, which selects the routes around failed links, does not run before the Gate opens.

// sendRequest sends request to node. A waiting Gate sends a copy through a node that answers, unless node has just answered.
func (g *Gate) sendRequest(node kv.NodeID, request *wire.ObserverRequest) {
	g.env.Send(node, request)
	if g.wait == nil || !g.hasTimedOut() || !slices.Contains(g.observers.local, node) {
		return
	}
	// An answer may have been forwarded, so a node that has not registered the start needs the copy in any case.
	hasAnswered := g.env.Now()-g.wait.replyTimes[node] < timing.ObserverRequestInterval*3/2
	if request.Step == wire.ObserverRequest_REFRESH || request.Step == wire.ObserverRequest_QUERY && hasAnswered {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(g.observers.local), func(other kv.NodeID) bool { return other == node || !g.isAnswering(other) })
	if len(candidates) == 0 {
		return
	}
	intermediate, forwarded := candidates[g.wait.routeIndex%len(candidates)], request.CloneVT()
	forwarded.Intermediate = uint32(intermediate)
	envelope := g.routeMessage(node, intermediate, forwarded)
	g.env.Send(envelope.To, envelope.Message)
}

// routeMessage addresses message to destination through intermediate, which may be zero.
func (g *Gate) routeMessage(destination, intermediate kv.NodeID, message wire.Message) actor.Envelope {
	if intermediate == 0 {
		return actor.Envelope{To: destination, Message: message}
	}
	return actor.Envelope{To: intermediate, Message: wire.NewForwarded(g.config.Self, destination, message)}
}

// isAnswering reports whether node has recently answered a query of this Gate, which must be closed.
func (g *Gate) isAnswering(node kv.NodeID) bool {
	replyTime, hasAnswered := g.wait.replyTimes[node]
	return hasAnswered && g.env.Now()-replyTime < timing.NodeSilenceTimeout
}
