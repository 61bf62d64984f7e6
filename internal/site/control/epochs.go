package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
)

// GetEpochResponder returns what answers epoch requests outside the agent's loop. Any goroutine may call it.
func (a *Agent) GetEpochResponder() *sequencer.Responder { return a.responder }

func (a *Agent) queueEpochRequest(from kv.NodeID, request *wire.EpochRequest) {
	if a.epochRequests.IsFull() {
		a.answerEpochRequests()
	}
	a.epochRequests.AddRequest(from, request)
}

func (a *Agent) answerEpochRequests() {
	if a.publishEpochView() {
		a.epochRequests.AnswerRequests(a.env, a.responder)
	} else {
		a.epochRequests.DropRequests()
	}
}

// publishEpochView reports whether the node has a control replica that may answer.
func (a *Agent) publishEpochView() bool {
	switch g := a.lifecycle.group; {
	case g == nil:
		a.responder.Withdraw()
		return false
	case a.leader == nil:
		return a.responder.Publish(g.replica, g.machine.State, nil)
	default:
		return a.responder.Publish(g.replica, g.machine.State, a.leader.sequencer)
	}
}
