package control

import (
	"slices"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// epochRangeSize is the number of epochs that a leader reserves at a time.
	epochRangeSize kv.Epoch = 1 << 24
	// maxWaitingEpochRequests bounds the requests that wait for a leader's first range.
	maxWaitingEpochRequests = 1024
)

type epochRequest struct {
	from         kv.NodeID
	sequence     uint64
	usesDataLane bool
	sendWallTime int64
	used         kv.UsedEpoch
}

// sequencer issues the epochs in [next, limit], which its leader has reserved.
type sequencer struct {
	next, limit kv.Epoch
	isReserving bool
}

// raiseFloor skips the epochs up to floor.
func (s *sequencer) raiseFloor(floor kv.Epoch) { s.next = max(s.next, floor+1) }

// maybeReserve extends the range before it runs out.
func (s *sequencer) maybeReserve(g *group) {
	if !s.isReserving && s.limit < s.next+epochRangeSize/2 {
		s.isReserving = g.propose(&wire.ControlRecord{EpochCeiling: uint64(s.next + epochRangeSize)})
	}
}

func (a *Agent) queueEpochRequest(from kv.NodeID, request *wire.EpochRequest) {
	if len(a.epochRequests) == maxWaitingEpochRequests {
		a.answerEpochRequests()
		a.epochRequests = a.epochRequests[:0]
	}
	used := kv.UsedEpoch{Timeline: request.Timeline, Epoch: kv.Epoch(request.UsedEpoch)}
	a.epochRequests = append(a.epochRequests, epochRequest{from, request.Sequence, request.UsesDataLane, request.SendWallTime, used})
}

// answerEpochRequests reports this replica's term and, on a primary's leader, a
// new epoch. Requests stay queued while the leader has no range or no history lease (H11).
func (a *Agent) answerEpochRequests() {
	if len(a.epochRequests) == 0 || a.lifecycle.group == nil || !a.lifecycle.group.replica.MayAnswer() {
		a.epochRequests = a.epochRequests[:0]
		return
	}
	replica, mode := a.lifecycle.group.replica, a.lifecycle.group.machine.State.Mode
	isIssuing := a.leader != nil && replica.IsLeading() && mode.Role.IsPrimary()
	hasLease, _ := replica.GetHistoryLease()
	voters, wallTime := replica.AppliedPosition().Voters, a.env.WallTime().UnixNano()
	a.epochRequests = slices.DeleteFunc(a.epochRequests, func(request epochRequest) bool {
		response := &wire.EpochResponse{
			Sequence: request.sequence, UsesDataLane: request.usesDataLane, ReplicaId: replica.ID(), Term: replica.Term(),
			RequestWallTime: request.sendWallTime, WallTime: wallTime,
		}
		if isIssuing {
			s := &a.leader.sequencer
			if request.used.Timeline == mode.Timeline {
				// A shard can have kept timestamps that a rollback of the control group has lost (T7).
				s.raiseFloor(request.used.Epoch)
			}
			if s.next > s.limit || !hasLease {
				return false
			}
			response.Epoch, response.Voters, response.Timeline = uint64(s.next), voters, mode.Timeline
			response.RequiresReadLease = a.lifecycle.group.machine.State.RequiresReadLease()
			response.HasShortLease = a.lifecycle.group.machine.State.HasShortLease()
			response.IsFenced = mode.Role == wire.Role_ROLE_FENCED_PRIMARY
			response.Continuation = wire.GetLastContinuation(a.lifecycle.group.machine.State.Timelines).GetId()
			s.next++
		}
		a.env.Send(request.from, response)
		return true
	})
}
