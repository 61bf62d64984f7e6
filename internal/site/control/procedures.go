package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
)

const maxPendingCalls = 64

// ErrNoControlLeader reports a request that no control leader answered. The
// procedure may have started; repeat the request with the same ID.
var ErrNoControlLeader = errors.New("the site's control group has no reachable leader")

// pendingCall is a local request that awaits the leader's reply.
type pendingCall struct {
	request            *pb.ProcedureRequest
	done               func(*pb.Procedure, error)
	deadline, nextSend time.Duration
	// waitUntil is on the detector's clock, which excludes the time for which the process was stalled.
	waitUntil time.Duration
	// isCanceled means that the request is not sent again.
	isCanceled bool
}

type deferredReply struct {
	to      kv.NodeID
	message *wire.ProcedureReply
}

// StartProcedure passes request to the control leader. done runs once, on the
// loop, when the procedure has been refused, planned or replicated. Follow a
// running procedure with GetProcedure. After cancel, which must run on the loop,
// the procedure starts only if a leader has already been sent the request.
func (a *Agent) StartProcedure(request *pb.ProcedureRequest, done func(*pb.Procedure, error)) (cancel func()) {
	a.maybeOverrideStartWait(request)
	if !a.isHeld() && a.maybeRecordSuspensionLocally(request, done) {
		return func() {}
	}
	if len(a.calls.pending) == maxPendingCalls {
		done(nil, fmt.Errorf("%d requests are waiting: %w", maxPendingCalls, ErrNoControlLeader))
		return func() {}
	}
	if request.RequestId == 0 {
		request = request.CloneVT()
		request.RequestId = max(a.env.Random(), 1)
	}
	call := &pendingCall{request: request, done: done, deadline: a.env.Now() + timing.ProcedureCallTimeout, waitUntil: a.detector.GetClock() + timing.ProcedureReadinessTimeout}
	a.calls.pending = append(a.calls.pending, call)
	a.calls.retryCalls(a.getControlLeader())
	return func() { call.isCanceled = true }
}

// GetProcedure returns the latest that this node knows about a procedure that
// StartProcedure reported. It returns ErrNoControlLeader if the procedure is
// running and the node has been out of contact for long.
func (a *Agent) GetProcedure(started *pb.Procedure) (*pb.Procedure, error) {
	procedure := started
	if wire.IsRunning(started) && a.state.Version >= started.Id {
		procedure = a.findProcedure(started)
	}
	if wire.IsRunning(procedure) && a.env.Now()-a.view.heardAt >= timing.ProcedureCallTimeout {
		return nil, ErrNoControlLeader
	}
	return procedure, nil
}

func (a *Agent) findProcedure(started *pb.Procedure) *pb.Procedure {
	status := a.GetStatus()
	for _, procedure := range []*pb.Procedure{status.SiteProcedure, status.MembershipProcedure} {
		if procedure.GetId() == started.Id {
			return procedure
		}
	}
	return findProcedureByID(a.state, started)
}

// callQueue repeats a node's pendingCalls until the control leader replies.
type callQueue struct {
	*nodeView
	pending []*pendingCall
}

// retryCalls takes the control leader, or zero.
func (q *callQueue) retryCalls(leader kv.NodeID) {
	now := q.env.Now()
	q.pending = slices.DeleteFunc(q.pending, func(call *pendingCall) bool {
		if now >= call.deadline {
			call.done(nil, q.newNoLeaderError())
		}
		return now >= call.deadline
	})
	for _, call := range q.pending {
		if leader != 0 && !call.isCanceled && now >= call.nextSend {
			call.nextSend = now + timing.ProcedureCallRetryInterval
			q.env.Send(leader, &wire.ProcedureCall{Request: call.request, ModeVersion: q.state.Mode.Version, MayWait: q.detector.GetClock() < call.waitUntil})
		}
	}
}

// newNoLeaderError adds the site's fence, because a control group with two majorities may never get a leader that could name the remedy.
func (q *callQueue) newNoLeaderError() error {
	if q.state.GetFence() == nil {
		return ErrNoControlLeader
	}
	return fmt.Errorf("%w, and the site is fenced: %s", ErrNoControlLeader, failover.DescribeFence(q.state))
}

func (q *callQueue) completeCall(reply *wire.ProcedureReply) {
	// A caller that has reconnected has a canceled call with the same ID.
	q.pending = slices.DeleteFunc(q.pending, func(call *pendingCall) bool {
		if call.request.RequestId != reply.RequestId {
			return false
		}
		if reply.Procedure == nil {
			call.deadline = q.env.Now() + timing.ProcedureCallTimeout
			return false
		}
		call.done(reply.Procedure, nil)
		return true
	})
}

// receiveCall drops a call that it cannot decide yet. The caller repeats it.
func (l *leader) receiveCall(from kv.NodeID, call *wire.ProcedureCall) {
	request := call.Request
	if request == nil || l.isUnvouched || l.isProposingState || l.needsNewInstance(l.state) || call.ModeVersion != l.state.Mode.Version {
		return
	}
	next, procedure, err := l.startProcedure(request, call.MayWait)
	if err != nil && next != nil && !request.DryRun {
		// next announces the request, which is decided once that has been replicated.
		l.proposeState(next)
		return
	} else if err != nil {
		next = nil
	}
	// Two majorities can depose each other's leaders before any has warmed up, so a split site's leader refuses without that.
	switch _, isTransient := errors.AsType[failover.TransientError](err); {
	case isTransient && call.MayWait:
		// The reply has no procedure.
	case err != nil && !l.state.IsSplit() && l.env.Now()-l.startedAt < timing.ControlWarmUpTime:
		return
	case err != nil:
		procedure = &pb.Procedure{Kind: request.Kind, RequestId: request.RequestId, State: pb.Procedure_FAILED, Message: err.Error()}
		if refusal, isUnconfirmed := errors.AsType[failover.OverrideError](err); isUnconfirmed && request.Kind == pb.ProcedureKind_RECORD_SUSPENSION {
			// With a summary version, the command of 4ec7aff2 would take the refusal for a promotion.
			procedure.NeedsOverride = true
		} else if isUnconfirmed {
			remote := l.state.Remote
			procedure.NeedsOverride, procedure.InstanceId, procedure.OtherInstanceId = true, l.state.InstanceId, l.state.Attachment.GetInstanceId()
			procedure.AnnouncementId, procedure.ControlVoters, procedure.SummaryVersion = refusal.AnnouncementID, remote.GetControl().GetNodes(), remote.GetVersion()
		} else if request.Kind == pb.ProcedureKind_RECORD_SUSPENSION && failover.CheckSuspensionRecord(l.state) != nil {
			procedure.SummaryVersion = l.state.SummaryVersion
		}
	case request.DryRun && next != nil:
		next, procedure.Id, procedure.State = nil, 0, pb.Procedure_PLANNED
	case next != nil && procedure.Id == 0:
		addPastProcedure(next, procedure)
	}
	reply := &wire.ProcedureReply{RequestId: request.RequestId, Procedure: procedure}
	if next == nil {
		l.env.Send(from, reply)
		return
	}
	if l.proposeState(next); l.isProposingState {
		l.env.Logger().Info("starting a procedure", "kind", request.Kind, "plan", procedure.Message)
		l.reply = &deferredReply{from, reply}
		if request.Kind == pb.ProcedureKind_ATTACH_STANDBY {
			l.link.reset()
		}
	}
}

func (l *leader) startProcedure(request *pb.ProcedureRequest, mayWait bool) (*wire.SiteState, *pb.Procedure, error) {
	if procedure := findProcedureOfRequest(l.state, request); procedure != nil {
		return nil, procedure, nil
	}
	if isMembershipChange(request.Kind) {
		next, procedure, err := l.getMembershipView().StartChange(request, mayWait)
		if err != nil {
			return nil, nil, err
		}
		if err := l.checkRefillSource(next, request, mayWait); err != nil {
			return nil, nil, err
		}
		return next, procedure, nil
	}
	if request.Kind == pb.ProcedureKind_SUSPEND_STANDBY || request.Kind == pb.ProcedureKind_ATTACH_STANDBY {
		l.leases.requestPendingUntil = l.env.Now() + timing.PendingRequestTimeout
	}
	l.monitor.aggregateShards()
	l.updateProgress()
	observation := l.observe()
	observation.MayWait, observation.Nodes.LowOnDiskSpace = mayWait, l.listNodesLowOnDiskSpace()
	arrivalTime := l.leases.probe.recordRequest(request.RequestId, l.env.Now())
	l.observeRoundTrips(&observation.Arbiters, arrivalTime)
	if request.Kind == pb.ProcedureKind_PROMOTE {
		observation.Arbiters.HasCurrentGrant = l.leases.probe.isGrantedAfter(arrivalTime, l.env.Now())
	}
	next, procedure, err := failover.Start(l.state, request, observation)
	isNewPromotion := err == nil && request.Kind == pb.ProcedureKind_PROMOTE && next != nil && next.SiteProcedure.GetId() != l.state.SiteProcedure.GetId()
	if isNewPromotion && mayWait && !request.DryRun && l.mayBeDeposedByStartingVoter() {
		return nil, nil, failover.NewTransientError(errors.New("some control voters have not followed the new leader yet"))
	}
	return next, procedure, err
}

// mayBeDeposedByStartingVoter reports whether this leader is new, a voter has just started, and a live one has yet to accept the term.
// That voter may have skipped terms, and answers once its disk has them. The next leader would then have a new continuity, and fail a running promotion.
func (l *leader) mayBeDeposedByStartingVoter() bool {
	members, now := l.group.replica.ListMembers(), l.env.Now()
	hasJustStarted := func(node uint32) bool {
		last := l.detector.GetHeartbeat(kv.NodeID(node))
		return last != nil && time.Duration(last.UptimeMs)*time.Millisecond < timing.VoterStartTime
	}
	isAwaited := func(node uint32) bool {
		return !slices.Contains(members.CurrentVoters, node) && l.detector.HasAnswered(kv.NodeID(node))
	}
	return now-l.startedAt < timing.ProcedureReadinessTimeout && (now < timing.VoterStartTime || slices.ContainsFunc(members.Voters, hasJustStarted)) &&
		slices.ContainsFunc(members.Voters, isAwaited)
}

func isMembershipChange(kind pb.ProcedureKind) bool {
	return kind == pb.ProcedureKind_ADD_NODES || kind == pb.ProcedureKind_REMOVE_NODES || kind == pb.ProcedureKind_SET_REPLICA_COUNT
}

func (l *leader) sendDeferredReply() {
	if l.reply != nil {
		l.env.Send(l.reply.to, l.reply.message)
		l.reply = nil
	}
}
