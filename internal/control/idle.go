package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/actor"
	"github.com/jinhai-freight/plimsoll/internal/wire"
)

const (
	// idleTimeout is how long a node stays active after its last reason to be.
	idleTimeout = 2 * time.Second
	// idleProbeDelay is about what idleness adds to the time in which an epoch becomes visible
	// on the standby. No commit waits for that, so the leader's estimate of the lag excludes it.
	idleProbeDelay = 500 * time.Millisecond
	// Above maxIdleLag the standby is catching up, or cut off.
	maxIdleLag = 750 * time.Millisecond
	// Below minIdleLagLimit, the lag of an idle site would take too much of the limit.
	minIdleLagLimit = 5 * time.Second
)

// activity decides whether the site is idle, in which case its periodic work runs less often.
//
// One shard that closes timestamps slowly holds the cut back for all. So the site
// is idle only while none of its nodes is active, and a node that becomes active
// tells all others at once. Idleness affects timing only.
type activity struct {
	activeUntil time.Duration
	// isActive is what this node's heartbeats say.
	isActive   bool
	isSiteIdle bool
}

// recordActivity keeps the whole site active for idleTimeout.
func (a *Agent) recordActivity() {
	a.activity.activeUntil = a.env.Now() + idleTimeout
	if !a.activity.isActive {
		a.activity.isActive = true
		a.sendHeartbeats(true)
		a.publishIdleness()
	}
}

func (a *Agent) tickActivity() {
	if a.hasFaultOrProcedure() || a.leader != nil && a.leader.hasPendingWork() {
		a.recordActivity()
	}
	a.activity.isActive = a.env.Now() < a.activity.activeUntil
	a.publishIdleness()
}

func (a *Agent) hasFaultOrProcedure() bool {
	liveness, role := a.detector.liveness, a.state.Mode.Role
	return len(liveness.Dead) > 0 || liveness.Draining || a.getControlLeader() == 0 ||
		role != wire.Role_ROLE_PRIMARY && role != wire.Role_ROLE_STANDBY ||
		isRunning(a.state.SiteProcedure) || isRunning(a.state.MembershipProcedure)
}

// hasPendingWork reports whether a shard or the other site needs the site to be active.
func (l *leader) hasPendingWork() bool {
	now, shards := l.env.Now(), &l.shards
	if len(shards.Leaderless)+shards.PendingCount+shards.InDoubtCount > 0 {
		return true
	}
	if l.state.Mode.Role.IsStandby() {
		if !l.link.beacon.GetIdle() || l.link.getSilence(now) >= maxIdleLag {
			return true
		}
	} else if l.state.LimitState != wire.LimitState_LIMIT_NO_STANDBY && (l.lag.getLag(now) >= maxIdleLag || l.getLagLimit() < minIdleLagLimit) {
		return true
	}
	return slices.ContainsFunc(l.table, func(entry shardEntry) bool {
		return len(entry.Synchronized) < len(entry.Voters)+len(entry.Learners)
	})
}

// publishIdleness tells the node's workers, and on a primary the standby, about a change.
func (a *Agent) publishIdleness() {
	isIdle := !a.activity.isActive && !slices.ContainsFunc(a.detector.peers, func(p *peer) bool { return !p.last.GetIdle() })
	if isIdle == a.activity.isSiteIdle {
		return
	}
	a.activity.isSiteIdle = isIdle
	a.env.SetTickInterval(a.getTickInterval())
	a.host.SetIdle(isIdle)
	a.env.Send(a.config.Self, &wire.Idleness{Idle: isIdle})
	if a.leader != nil {
		a.leader.beacons.nextBeacon = 0
	}
}

func (a *Agent) getTickInterval() time.Duration {
	if a.activity.isSiteIdle {
		return actor.IdleTickInterval
	}
	return actor.TickInterval
}
