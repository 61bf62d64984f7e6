package control

import (
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (a *Agent) queueEpochRequest(from kv.NodeID, request *wire.EpochRequest) {
	if a.epochRequests.IsFull() {
		a.answerEpochRequests()
	}
	a.epochRequests.AddRequest(from, request)
}

func (a *Agent) answerEpochRequests() {
	switch g := a.lifecycle.group; {
	case g == nil:
		a.epochRequests.DropRequests()
	case a.leader == nil:
		a.epochRequests.AnswerRequests(a.env, g.replica, g.machine.State, nil)
	default:
		a.epochRequests.AnswerRequests(a.env, g.replica, g.machine.State, a.leader.sequencer)
	}
}
