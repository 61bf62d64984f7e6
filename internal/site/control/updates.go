package control

import (
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// updateCostPerNode stretches the interval between updates in a large site.
	updateCostPerNode = 400 * time.Microsecond
	// steadyCostPerNode keeps the leader of a working primary below 800 updates and 800 reports a second. No request waits for those, but all wait for its epochs.
	steadyCostPerNode = 1250 * time.Microsecond
	// statusCostPerShard is the time budgeted for sending one shard's status to one node.
	statusCostPerShard = 10 * time.Microsecond
)

// leaderView is what a node has heard from the control leader.
type leaderView struct {
	leader  kv.NodeID
	term    uint64
	heardAt time.Duration
	// continuity is that of the last update, which this node may have sent itself.
	continuity continuity
	// status is the last update that had a status, or nil, and statusAt its time.
	status   *wire.SiteUpdate
	statusAt time.Duration
}

type updateSchedule struct {
	hasUnsentChanges     bool
	lastSend, nextStatus time.Duration
}

// getControlLeader returns zero unless a live leader has been heard from recently.
func (a *Agent) getControlLeader() kv.NodeID {
	if a.env.Now()-a.view.heardAt >= timing.ControlLeaderTimeout || a.detector.IsDead(a.view.leader) || a.view.leader == a.config.Self && a.leader == nil {
		return 0
	}
	return a.view.leader
}

func (a *Agent) receiveUpdate(from kv.NodeID, update *wire.SiteUpdate) {
	// Even a deposed leader sends only committed values.
	if state := update.State; state != nil {
		if state.Site != a.state.Site || len(state.Shards) != len(a.state.Shards) || state.Mode == nil {
			return
		}
		if a.leader == nil || mayGroupAdopt(a.state, state) || isStandby(a.state) && state.IsRemoved(a.config.Self) {
			a.adoptState(state)
		} else if state.Version > max(a.state.Version, a.leader.unadoptedState.GetVersion()) {
			a.leader.unadoptedState = state
		}
	}
	a.maybeReportOutdatedState(max(update.StateVersion, update.State.GetVersion()))
	if !a.detector.IsPeer(from) {
		a.requestState(from, update.StateVersion)
	}
	// A removed node can lead the group that it remembers. One that has been added again has a newer state.
	if a.state.IsRemoved(from) && update.StateVersion <= a.state.Version {
		return
	}
	// After quorum recovery a group may have a lower term.
	if update.Term == 0 || !a.hasState || a.leader != nil || update.Term < a.view.term && a.getControlLeader() != 0 {
		return
	}
	a.view.leader, a.view.term, a.view.heardAt = from, update.Term, a.env.Now()
	a.view.continuity = continuity{update.LeadershipId, a.env.Now()}
	if len(update.Status) > 0 {
		a.view.status, a.view.statusAt = update, a.env.Now()
	}
	// The cut may come from an outage log that only a later state has. A replica would apply its own batches up to it (O2).
	if !isStandby(a.state) || update.StateVersion <= a.state.Version {
		a.adoptProgress(update.Progress, a.isCheckedByLeader())
	}
}

// maybeReportOutdatedState tells the gateway of a peer's state that this node has missed. A reverted node has a placement
// that its shards have left, and keeps it for as long as it leads the former control group (H8).
func (a *Agent) maybeReportOutdatedState(peerVersion uint64) {
	// A peer's heartbeat can overtake the control leader's announcement.
	isAnnouncementInFlight := a.isStateConfirmed && a.leader == nil && peerVersion == a.state.Version+1
	if a.hasState && peerVersion > a.state.Version && !isAnnouncementInFlight {
		a.env.Send(a.config.Self, &wire.StateOutdated{PeerVersion: peerVersion})
	}
}

func (a *Agent) maybeConfirmState() {
	mayHaveNewerState := func(node kv.NodeID, last *wire.Heartbeat) bool {
		return !a.detector.IsDead(node) && (last == nil || last.StateVersion > a.state.Version)
	}
	if !a.isStateConfirmed && a.getControlLeader() != 0 && !a.detector.HasMatchingPeer(mayHaveNewerState) {
		a.isStateConfirmed = true
		a.updatePeers()
		a.env.Send(a.config.Self, &wire.StateConfirmed{})
	}
}

// requestState asks a node for its state if its version is higher. Members get
// the same request with every heartbeat, but node may have joined since this node's state.
func (n *nodeView) requestState(node kv.NodeID, version uint64) {
	if version > n.getStateVersion() {
		n.env.Send(node, &wire.Heartbeat{StateVersion: n.getStateVersion(), Settings: n.settings})
	}
}

func (l *leader) newUpdate() *wire.SiteUpdate {
	return &wire.SiteUpdate{Term: l.term, Progress: l.progress, StateVersion: l.state.Version, ModeVersion: l.state.Mode.Version, LeadershipId: l.view.continuity.getID(l.env)}
}

func (l *leader) broadcast(update *wire.SiteUpdate) {
	for _, node := range l.localNodes {
		if node != l.config.Self {
			l.env.Send(node, update)
		}
	}
	l.updates.hasUnsentChanges, l.updates.lastSend = false, l.env.Now()
}

// announceState sends the state to all nodes, and its summary to the other site.
func (l *leader) announceState() {
	update := l.newUpdate()
	update.State = l.state
	l.broadcast(update)
	l.crossSiteHeartbeats, l.updates.nextStatus = crossSiteHeartbeatSchedule{}, 0
}

func (n *nodeView) getMinSteadyInterval() time.Duration {
	return min(time.Duration(len(n.localNodes))*steadyCostPerNode, timing.MaxUpdateInterval)
}

func (l *leader) maybeSendUpdates() {
	interval := timing.MaxUpdateInterval
	if l.updates.hasUnsentChanges {
		interval = max(timing.UrgentReportInterval, time.Duration(len(l.localNodes))*updateCostPerNode)
		if isSteadyPrimary(l.state) {
			interval = max(interval, timing.PrimaryUpdateInterval, l.getMinSteadyInterval())
		}
	}
	if l.env.Now()-l.updates.lastSend >= interval {
		l.broadcast(l.newUpdate())
	}
}

// sendStatus gives every node the material to answer GetStatus on its own.
func (l *leader) sendStatus() {
	if l.env.Now() < l.updates.nextStatus {
		return
	}
	interval := max(timing.MaxUpdateInterval, time.Duration(len(l.localNodes)*len(l.monitor.table))*statusCostPerShard)
	update := l.newUpdate()
	update.Status = wire.Marshal(l.buildStatus())
	l.view.status, l.view.statusAt, l.updates.nextStatus = update, l.env.Now(), l.env.Now()+interval
	l.broadcast(update)
}
