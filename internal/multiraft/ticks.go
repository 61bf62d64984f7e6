package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// A replica is quiescent while a tick would only renew its history lease. Quiescent replicas are ticked in a sweep, which
// runs once per heartbeat interval, and after any event that can give one of them work. The others get every tick.
//
// Invariant: a quiescent replica behaves as if it had had every tick up to tickSchedule.lastTick.

// tickSchedule is shared by a host and its replicas.
type tickSchedule struct {
	lastTick, nextSweep time.Duration
	// isSweepDue makes the next tick a sweep.
	isSweepDue bool
}

// Tick drives heartbeats, elections and leader rebalancing.
func (h *Host) Tick() {
	h.sampleBacklog()
	h.tickPostponed()
	h.loads.tick()
	h.expireLeaderWaits()
	now, interval := h.env.Now(), timing.TickInterval*time.Duration(h.intervalScale)
	if h.hasSkippedTick = h.intervalScale > 1 && now < h.nextReplicaTick; h.hasSkippedTick {
		return
	}
	// All hosts of a node act in the same tick, and share their socket writes.
	h.nextReplicaTick = now.Truncate(interval) + interval
	schedule, replicas := &h.site.ticks, h.active
	if schedule.isSweepDue || now >= schedule.nextSweep {
		schedule.isSweepDue, schedule.nextSweep, replicas = false, now.Truncate(timing.RaftHeartbeatInterval)+timing.RaftHeartbeatInterval, h.replicas
	}
	h.active = h.active[:0]
	for _, r := range replicas {
		if r.tick(); !r.isQuiescent {
			h.active = append(h.active, r)
		}
	}
	schedule.lastTick = now
}

// IsQuiescent reports whether every replica had a live leader at the last tick, and nothing else to do or wait for.
func (h *Host) IsQuiescent() bool { return len(h.active) == 0 }

func (r *Replica) tick() {
	r.extendHistoryLease()
	if !r.recovery.IsChecked() {
		r.applyEffects(r.recovery.Tick(new(r.getView())))
	}
	r.applyEffects(r.recovery.TickHistoryLease(new(r.getView()), r.hasLiveLeader()))
	if r.isRaftLeader() {
		r.tickLeader()
	} else {
		r.maybeCampaign()
		r.joining.maybeRequestJoin()
	}
	r.isQuiescent = r.mayQuiesce()
}

// extendHistoryLease makes up for the ticks that a quiescent replica has not had.
func (s *replicaState) extendHistoryLease() {
	if s.isQuiescent {
		s.recovery.ExtendHistoryLease(s.site.ticks.lastTick)
	}
}

// mayQuiesce reports whether a tick before the next sweep would only renew the history lease, unless an event precedes it.
func (r *Replica) mayQuiesce() bool {
	now, nextSweep := r.env.Now(), r.site.ticks.nextSweep
	if _, renewedAt := r.recovery.GetHistoryLease(now); renewedAt != now || !r.recovery.IsChecked() {
		return false
	}
	if !r.isRaftLeader() {
		return r.hasUsableLeader() && r.lastLeaderContact+timing.LeaderSilenceTimeout >= nextSweep
	}
	isOffered := func(follower synchronizedFollower) bool { return r.members.offersLeadershipTo(follower.id) }
	isHandingOver := r.status.LeadTransferee != raft.None || r.members.mustHandOver() || slices.ContainsFunc(r.members.followers.synchronized, isOffered)
	return r.IsLeading() && !isHandingOver && r.Supervisor.leader.nextHeartbeat == nextSweep
}

// requestSweep follows an event that may end the quiescence of a replica.
func (s *siteView) requestSweep() { s.ticks.isSweepDue = true }
