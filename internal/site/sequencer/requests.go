package sequencer

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// maxWaitingEpochRequests bounds the requests that wait for a leader's first range.
const maxWaitingEpochRequests = 1024

type epochRequest struct {
	*wire.EpochRequest
	from kv.NodeID
}

// RequestQueue holds the epoch requests that have reached a node's agent. It outlasts leaderships.
type RequestQueue struct{ requests []epochRequest }

// IsFull reports whether the next AddRequest would drop the queued requests.
func (q *RequestQueue) IsFull() bool { return len(q.requests) == maxWaitingEpochRequests }

// AddRequest queues request for the next AnswerRequests.
func (q *RequestQueue) AddRequest(from kv.NodeID, request *wire.EpochRequest) {
	if q.IsFull() {
		q.DropRequests()
	}
	q.requests = append(q.requests, epochRequest{request, from})
}

// DropRequests empties the queue. Gateways repeat their requests.
func (q *RequestQueue) DropRequests() { q.requests = slices.Delete(q.requests, 0, len(q.requests)) }

// AnswerRequests sends the responses that responder has. The other requests stay queued.
func (q *RequestQueue) AnswerRequests(env actor.Env, responder *Responder) {
	q.requests = slices.DeleteFunc(q.requests, func(request epochRequest) bool {
		response := responder.Answer(request.EpochRequest)
		if response != nil {
			env.Send(request.from, response)
		}
		return response != nil
	})
}
