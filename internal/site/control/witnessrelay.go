package control

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A control leader that gets no reply from the witness also sends its requests through the other nodes of its site.
// That only delays and duplicates messages, which the arbiters' rules permit.

// maxRelayedRequestCount covers the requests of a round trip of timing.LinkTimeout, after which a reply is of no use.
const maxRelayedRequestCount = 32

// relayedRequest identifies a wire.ArbiterRequest that this node has passed on for leader.
type relayedRequest struct {
	leader   kv.NodeID
	term     uint64
	sendTime int64
}

func (a *Agent) relayArbiterRequest(from kv.NodeID, request *wire.ArbiterRequest) {
	// The leader would take the reply of another witness for that of its own.
	if a.detector.IsPeer(from) && a.state.Witness != nil && proto.Equal(a.state.Witness, request.Vote.GetRecord().GetWitness()) {
		kept := a.relayedRequests[max(len(a.relayedRequests)+1-maxRelayedRequestCount, 0):]
		a.relayedRequests = append(kept, relayedRequest{from, request.LeaderTerm, request.SendTime})
		a.env.Send(kv.WitnessNode, request)
	}
}

func (a *Agent) receiveArbiterReply(from kv.NodeID, reply *wire.ArbiterReply) {
	isAnswered := func(request relayedRequest) bool {
		return request.term == reply.LeaderTerm && request.sendTime == reply.SendTime
	}
	switch index := slices.IndexFunc(a.relayedRequests, isAnswered); {
	case from == kv.WitnessNode && index >= 0:
		a.env.Send(a.relayedRequests[index].leader, reply)
	case a.leader != nil && (from == kv.WitnessNode || a.detector.IsPeer(from)):
		a.leader.receiveWitnessReply(from, reply)
	}
}
