package sequencer

import (
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// Responder answers epoch requests on the goroutine that has received them, so that no fetch waits for the agent's loop.
// It uses the view of the control replica that the agent published after its last batch. It is safe for concurrent use.
//
// Invariant: the view is withdrawn before another node or actor can learn that it is outdated. The agent's
// messages leave after Publish. Its log writes do not, so WatchLog and Withdraw cover terms and states.
type Responder struct {
	readClocks actor.ClockReader

	mutex sync.Mutex
	view  replicaView
}

// replicaView is what a response says about a control replica. The zero value answers nothing.
type replicaView struct {
	replicaID, term uint64
	// sequencer is nil unless the replica leads a primary. Only then are the remaining fields set.
	sequencer *Sequencer
	state     *wire.SiteState
	voters    []uint64
	handover  Handover
	// leaseExpiry ends the replica's history lease (H11).
	leaseExpiry time.Duration
}

// NewResponder returns a Responder that answers nothing until Publish is called.
func NewResponder(readClocks actor.ClockReader) *Responder { return &Responder{readClocks: readClocks} }

// Publish takes the view of replica, which has applied state. s is nil on a follower. It reports whether the replica may answer.
func (r *Responder) Publish(replica *multiraft.Replica, state *wire.SiteState, s *Sequencer) bool {
	if !replica.MayAnswer() {
		r.Withdraw()
		return false
	}
	view := replicaView{replicaID: replica.ID(), term: replica.Term()}
	if s != nil && replica.IsLeading() && state.Mode.Role.IsPrimary() {
		view.sequencer, view.state, view.voters, view.handover = s, state, replica.AppliedPosition().Voters, s.handover
		if hasLease, renewedAt := replica.GetHistoryLease(); hasLease {
			view.leaseExpiry = renewedAt + timing.HistoryLeaseDuration
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.view = view
	return true
}

// Withdraw leaves all requests to the agent until the next Publish.
func (r *Responder) Withdraw() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.view = replicaView{}
}

// Answer returns the replica's term, and on a primary's leader new epochs. It returns
// nil without a view, and while that leader has no range or no history lease.
func (r *Responder) Answer(request *wire.EpochRequest) *wire.EpochResponse {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view := &r.view
	if view.replicaID == 0 {
		return nil
	}
	now, wallTime := r.readClocks()
	response := &wire.EpochResponse{
		Sequence: request.Sequence, UsesDataLane: request.UsesDataLane, ReplicaId: view.replicaID, Term: view.term,
		RequestWallTime: request.SendWallTime, WallTime: wallTime.UnixNano(),
	}
	if view.sequencer == nil {
		return response
	}
	state := view.state
	if request.Timeline == state.Mode.Timeline {
		// A shard can have kept timestamps that a rollback of the control group has lost (T7).
		view.sequencer.RaiseFloor(kv.Epoch(request.UsedEpoch))
	}
	if now >= view.leaseExpiry {
		return nil
	}
	epoch := view.sequencer.issueEpochs(1 + kv.Epoch(request.ExtraEpochCount))
	if epoch == 0 {
		return nil
	}
	response.Epoch, response.Voters, response.Timeline = uint64(epoch), view.voters, state.Mode.Timeline
	response.RequiresReadLease, response.HasShortLease = state.RequiresReadLease(), state.HasShortLease()
	response.WaivesStandbyWait = state.WaivesStandbyWait()
	response.HandoverAgeMs = view.handover.getAgeMs(state, now)
	response.IsFenced = state.Mode.Role == wire.Role_ROLE_FENCED_PRIMARY
	response.Continuation = wire.GetLastContinuation(state.Timelines).GetId()
	return response
}

// AnswerMessages appends the responses to the epoch requests among messages, which are from
// one node, and sets those to nil. It leaves the requests for which Answer returns nil.
func (r *Responder) AnswerMessages(responses []actor.Envelope, from kv.NodeID, messages []wire.Message) []actor.Envelope {
	for index, message := range messages {
		if request, isRequest := message.(*wire.EpochRequest); isRequest {
			if response := r.Answer(request); response != nil {
				responses, messages[index] = append(responses, actor.Envelope{To: from, Message: response}), nil
			}
		}
	}
	return responses
}

// WatchLog returns log for the control replica's host. The log's goroutine may send a vote
// in a new term before the agent's batch has ended, so that write withdraws the view.
func (r *Responder) WatchLog(log wal.Log) wal.Log { return watchedLog{log, r} }

type watchedLog struct {
	wal.Log
	responder *Responder
}

// Append implements wal.Log.
func (l watchedLog) Append(batch wal.Batch, done func()) {
	r := l.responder
	r.mutex.Lock()
	if slices.ContainsFunc(batch.Updates, r.view.isOutdatedBy) {
		r.view = replicaView{}
	}
	r.mutex.Unlock()
	l.Log.Append(batch, done)
}

func (v *replicaView) isOutdatedBy(update wal.Update) bool {
	return update.Delete || update.Reset != nil || update.HardState != nil && update.HardState.Term != v.term
}
