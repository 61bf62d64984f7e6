package node

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/gateway/epochrelay"
	"github.com/jinhai-freight/plimsoll/internal/site/observer"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
)

// epochServer answers and relays epoch fetches without waiting for a loop. It is safe for concurrent use.
type epochServer struct {
	self      kv.NodeID
	gate      *observer.Gate
	responder *sequencer.Responder
	// relay also shares the loop of the gateway.
	relay        *epochrelay.Relay
	postMessages func([]actor.Envelope)
}

// createEpochServer must follow the constructors of the gateway and the agent.
func (n *Node) createEpochServer(config Config, host Host) {
	n.epochs = epochServer{
		self: config.Self, gate: n.StartGate, responder: n.Agent.GetEpochResponder(),
		relay: epochrelay.New(host.GetEnv(actor.Gateway), host.ReadClocks), postMessages: host.GetEnv(actor.Agent).PostMessages,
	}
	n.Gateway.ConfigureEpochFetches(config.MinRelayedNodeCount, n.epochs.answerLocally)
}

func (s *epochServer) answerLocally(request *wire.EpochRequest) *wire.EpochResponse {
	if !s.gate.MayContact(s.self) {
		return nil
	}
	return s.responder.Answer(request)
}

// handleMessages sets those of the messages from another node to nil that it handles.
func (s *epochServer) handleMessages(from kv.NodeID, messages []wire.Message) {
	output := s.relay.HandleMessages(s.responder.AnswerMessages(nil, from, messages), from, messages)
	s.postMessages(slices.DeleteFunc(output, func(envelope actor.Envelope) bool { return !s.gate.MayContact(envelope.To) }))
}
