package sequencer

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
)

// maxWaitingEpochRequests bounds the requests that wait for a leader's first range.
const maxWaitingEpochRequests = 1024

type epochRequest struct {
	from         kv.NodeID
	sequence     uint64
	usesDataLane bool
	sendWallTime int64
	used         kv.UsedEpoch
}

// RequestQueue holds a node's unanswered epoch requests. It outlasts leaderships.
type RequestQueue struct{ requests []epochRequest }

// IsFull reports whether the next AddRequest would drop the queued requests.
func (q *RequestQueue) IsFull() bool { return len(q.requests) == maxWaitingEpochRequests }

// AddRequest queues request for the next AnswerRequests.
func (q *RequestQueue) AddRequest(from kv.NodeID, request *wire.EpochRequest) {
	if q.IsFull() {
		q.DropRequests()
	}
	used := kv.UsedEpoch{Timeline: request.Timeline, Epoch: kv.Epoch(request.UsedEpoch)}
	q.requests = append(q.requests, epochRequest{from, request.Sequence, request.UsesDataLane, request.SendWallTime, used})
}

// DropRequests empties the queue. Gateways repeat their requests.
func (q *RequestQueue) DropRequests() { q.requests = q.requests[:0] }

// AnswerRequests reports the term of replica, which has applied state, and on a primary's leader a new epoch of s.
// s is nil on a follower. Requests stay queued while the leader has no range or no history lease (H11).
func (q *RequestQueue) AnswerRequests(env actor.Env, replica *multiraft.Replica, state *wire.SiteState, s *Sequencer) {
	if len(q.requests) == 0 || !replica.MayAnswer() {
		q.DropRequests()
		return
	}
	mode := state.Mode
	isIssuing := s != nil && replica.IsLeading() && mode.Role.IsPrimary()
	hasLease, _ := replica.GetHistoryLease()
	voters, wallTime := replica.AppliedPosition().Voters, env.WallTime().UnixNano()
	q.requests = slices.DeleteFunc(q.requests, func(request epochRequest) bool {
		response := &wire.EpochResponse{
			Sequence: request.sequence, UsesDataLane: request.usesDataLane, ReplicaId: replica.ID(), Term: replica.Term(),
			RequestWallTime: request.sendWallTime, WallTime: wallTime,
		}
		if isIssuing {
			if request.used.Timeline == mode.Timeline {
				// A shard can have kept timestamps that a rollback of the control group has lost (T7).
				s.RaiseFloor(request.used.Epoch)
			}
			if s.next > s.limit || !hasLease {
				return false
			}
			response.Epoch, response.Voters, response.Timeline = uint64(s.next), voters, mode.Timeline
			response.RequiresReadLease = state.RequiresReadLease()
			response.HasShortLease = state.HasShortLease()
			response.HandoverAgeMs = s.getHandoverAgeMs(state)
			response.IsFenced = mode.Role == wire.Role_ROLE_FENCED_PRIMARY
			response.Continuation = wire.GetLastContinuation(state.Timelines).GetId()
			s.next++
		}
		env.Send(request.from, response)
		return true
	})
}
