package control

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// maxTickDelay bounds how far beyond its interval one tick advances the detector's clock.
const maxTickDelay = 2 * timing.TickInterval

// restartLoopCount is the number of restarts after which a promoted site stops waiting for a node's replicas.
const restartLoopCount = 3

// detector decides which nodes of the site are dead or draining.
//
// Its clock advances only while the agent runs. A pause or CPU starvation of
// this node therefore never looks like a peer's silence.
type detector struct {
	// hasUncheckedRestore is as in wire.Liveness.
	hasUncheckedRestore bool
	restore             restoreCheck

	env  actor.Env
	log  wal.Log
	self kv.NodeID

	peers    []*peer // ascending by node
	liveness *wire.Liveness
	// controlLiveness is liveness as it applies to the control group.
	controlLiveness *wire.Liveness
	// groups has the placements of the shards and the control group.
	groups []*wire.Placement

	clock, lastTick, nextHeartbeat time.Duration
	disk                           diskHealth
	network                        networkHealth
	isStopping                     bool
	// isDiskSpaceLow makes the node drain, because a leader without space refuses its shard's writes.
	isDiskSpaceLow bool
	otherSite      otherSiteContact
}

// peer is what the detector knows about another node. Times are on its clock.
type peer struct {
	node kv.NodeID
	// isNeighbor means that the two nodes share a shard, or that one is in the control
	// group. Only then does an election or the watermark wait for the verdict.
	isNeighbor    bool
	nextHeartbeat time.Duration
	// heardUntil is when this node stops saying that it hears the peer.
	heardUntil time.Duration
	// aliveUntil is when the peer counts as dead. Only a heartbeat that shows
	// that both directions work extends it.
	aliveUntil time.Duration
	// workingAt is when the peer was last alive and not draining.
	workingAt time.Duration
	// aliveAt is when the peer was last alive.
	aliveAt time.Duration
	// restartCount is the number of the peer's restarts while the site has awaited redundancy.
	restartCount int
	// last is nil before the first heartbeat.
	last  *wire.Heartbeat
	timer roundTripTimer
	// partitionRole is this node's verdict on the peer. connectedAt is when the peer
	// last reached all nodes that this one reaches.
	partitionRole wire.PartitionRole
	connectedAt   time.Duration
	exclusion     exclusion
}

func newDetector(env actor.Env, log wal.Log, self kv.NodeID, nodes []kv.NodeID) *detector {
	d := &detector{env: env, log: log, self: self, liveness: &wire.Liveness{}, controlLiveness: &wire.Liveness{}}
	d.setPeers(nodes)
	return d
}

// setPeers makes nodes the site's members. A new member starts as alive.
func (d *detector) setPeers(nodes []kv.NodeID) {
	var peers []*peer
	for _, node := range slices.Sorted(slices.Values(nodes)) {
		if known := d.findPeer(node); known != nil {
			peers = append(peers, known)
		} else if node != d.self {
			peers = append(peers, &peer{node: node, workingAt: d.clock, aliveAt: d.clock, heardUntil: d.clock + timing.FirstContactTimeout, aliveUntil: d.clock + timing.FirstContactTimeout})
		}
	}
	d.peers = peers
}

// markNeighbors must follow setPeers. It also stores the placements of state.
func (d *detector) markNeighbors(state *wire.SiteState) {
	d.groups = append(slices.Clone(state.Shards), state.Control)
	self, controlNodes := uint32(d.self), state.Control.GetNodes()
	for _, p := range d.peers {
		p.isNeighbor = slices.Contains(controlNodes, self) || slices.Contains(controlNodes, uint32(p.node)) ||
			slices.ContainsFunc(state.Shards, func(shard *wire.Placement) bool {
				return slices.Contains(shard.Nodes, self) && slices.Contains(shard.Nodes, uint32(p.node))
			})
	}
}

// getExtraInterval returns how much later than timing.NodeHeartbeatInterval p gets its next heartbeat.
func (d *detector) getExtraInterval(p *peer) time.Duration {
	if p.isNeighbor || d.clock >= p.aliveUntil {
		return 0
	}
	return min(time.Duration(len(d.peers))*timing.DistantHeartbeatIntervalPerNode, timing.MaxDistantHeartbeatInterval-timing.NodeHeartbeatInterval).Truncate(timing.NodeHeartbeatInterval)
}

func (d *detector) findPeer(node kv.NodeID) *peer {
	index, isFound := slices.BinarySearchFunc(d.peers, node, func(p *peer, node kv.NodeID) int { return int(p.node) - int(node) })
	if !isFound {
		return nil
	}
	return d.peers[index]
}

// listLiveNeighbors iterates over the neighbors that are alive and have sent a heartbeat.
func (d *detector) listLiveNeighbors(yield func(*peer) bool) {
	for _, p := range d.peers {
		if p.isNeighbor && p.last != nil && d.clock < p.aliveUntil && !yield(p) {
			return
		}
	}
}

// tick advances the clock, and reports whether heartbeats are due.
func (d *detector) tick() bool {
	now := d.env.Now()
	d.clock += min(now-d.lastTick, timing.TickInterval+maxTickDelay)
	d.network.recordPause(now - d.lastTick - timing.TickInterval)
	d.lastTick = now
	stats := d.log.GetStats()
	d.disk.recordSample(stats)
	if now < d.nextHeartbeat {
		return false
	}
	d.nextHeartbeat = now.Truncate(timing.NodeHeartbeatInterval) + timing.NodeHeartbeatInterval
	for _, p := range d.peers {
		if d.canLead(p.node) {
			p.workingAt = d.clock
		}
		if d.isDead(p.node) {
			p.exclusion.deadAt = d.clock
		} else {
			p.aliveAt = d.clock
		}
	}
	d.assignPartitionRoles()
	d.updateOtherSiteContact()
	d.updateDiskHealth(stats)
	d.updateNetworkHealth()
	d.isDiskSpaceLow = stats.LowSpace
	return true
}

// recordHeartbeat reports whether p was silent before, and should be answered at once.
func (d *detector) recordHeartbeat(p *peer, heartbeat *wire.Heartbeat) bool {
	wasSilent := d.clock >= p.heardUntil
	p.timer.recordHeartbeat(heartbeat, d.env.Now())
	p.last, p.heardUntil = heartbeat, d.clock+timing.NodeSilenceTimeout+time.Duration(heartbeat.ExtraIntervalMs)*time.Millisecond
	if wasSilent {
		d.recordSilence(p)
	}
	d.maybeEndExclusion(p)
	switch {
	case d.isExcluded(p):
		p.aliveUntil = 0
	case heartbeat.HearsReceiver:
		p.aliveUntil = p.heardUntil
	default:
		p.aliveUntil = min(p.aliveUntil, d.clock+timing.UnheardTimeout)
	}
	return wasSilent
}

func (d *detector) recordConnectionLoss(node kv.NodeID) {
	if p := d.findPeer(node); p != nil {
		p.aliveUntil = 0
	}
}

// updateLiveness reports whether the verdict has changed.
func (d *detector) updateLiveness() bool {
	var dead, draining, controlDraining, withdrawn, stalled []uint32
	ownRole := wire.PartitionRole_PARTITION_ROLE_NONE
	for _, p := range d.peers {
		if d.clock >= p.aliveUntil {
			dead = append(dead, uint32(p.node))
			continue
		}
		ownRole = max(ownRole, p.last.GetPartitionRole())
		if p.last.GetDraining() {
			draining = append(draining, uint32(p.node))
			if d.isLinkStalled(p) {
				stalled = append(stalled, uint32(p.node))
			}
		}
		if p.last.GetWithdrawn() {
			withdrawn = append(withdrawn, uint32(p.node))
		}
		if p.last.GetDraining() || p.partitionRole != wire.PartitionRole_PARTITION_ROLE_NONE {
			controlDraining = append(controlDraining, uint32(p.node))
		}
	}
	isWithdrawn := ownRole == wire.PartitionRole_PARTITION_ROLE_WITHDRAW
	isDraining := d.isStopping || d.isDiskSpaceLow || d.otherSite.isLostAlone || d.disk.isSlow(d.clock) || d.network.isSlow(d.clock) || isWithdrawn ||
		d.restore.isCatchingUp || d.hasStalledLinks()
	isControlDraining := isDraining || ownRole != wire.PartitionRole_PARTITION_ROLE_NONE
	if d.liveness.Withdrawn == isWithdrawn && slices.Equal(d.liveness.WithdrawnPeers, withdrawn) && d.liveness.HasUncheckedRestore == d.hasUncheckedRestore &&
		slices.Equal(d.liveness.StalledPeers, stalled) && hasVerdict(d.liveness, dead, isDraining, draining) && hasVerdict(d.controlLiveness, dead, isControlDraining, controlDraining) {
		return false
	}
	d.liveness = &wire.Liveness{
		Dead: dead, Draining: isDraining, DrainingPeers: draining, Withdrawn: isWithdrawn, WithdrawnPeers: withdrawn, HasUncheckedRestore: d.hasUncheckedRestore,
		StalledPeers: stalled,
	}
	d.controlLiveness = &wire.Liveness{Dead: dead, Draining: isControlDraining, DrainingPeers: controlDraining, Withdrawn: isWithdrawn, WithdrawnPeers: withdrawn, StalledPeers: stalled}
	return true
}

func hasVerdict(liveness *wire.Liveness, dead []uint32, isDraining bool, drainingPeers []uint32) bool {
	return liveness.Draining == isDraining && slices.Equal(liveness.Dead, dead) && slices.Equal(liveness.DrainingPeers, drainingPeers)
}

func (d *detector) isDead(node kv.NodeID) bool { return slices.Contains(d.liveness.Dead, uint32(node)) }

func (d *detector) canLead(node kv.NodeID) bool {
	return !d.isDead(node) && !slices.Contains(d.liveness.DrainingPeers, uint32(node))
}

// hasFailed reports whether node is a peer that has been dead or draining for timing.NodeFailureTimeout.
func (d *detector) hasFailed(node kv.NodeID) bool {
	p := d.findPeer(node)
	return p != nil && d.clock-p.workingAt >= timing.NodeFailureTimeout
}

// getDowntime returns for how long node, a peer, has been dead.
func (d *detector) getDowntime(node kv.NodeID) time.Duration {
	if p := d.findPeer(node); p != nil {
		return d.clock - p.aliveAt
	}
	return 0
}

// isInRestartLoop reports whether node has restarted restartLoopCount times during the site's wait for redundancy.
// Such a node may never finish a copy, although it is never down for timing.NodeFailureTimeout.
func (d *detector) isInRestartLoop(node kv.NodeID) bool {
	p := d.findPeer(node)
	return p != nil && p.restartCount >= restartLoopCount
}

func (a *Agent) receiveHeartbeat(from kv.NodeID, heartbeat *wire.Heartbeat) {
	// The control leader sends the state, unless it is the one that has returned with an old disk.
	leader := a.getControlLeader()
	if heartbeat.StateVersion < a.getStateVersion() && (a.leader != nil || heartbeat.StateVersion == 0 || leader == 0 || leader == from) {
		// This also reaches a node that is about to join or has been removed.
		a.env.Send(from, &wire.SiteUpdate{State: a.state})
	}
	p := a.detector.findPeer(from)
	if p == nil {
		a.requestState(from, heartbeat.StateVersion)
		return
	}
	isNewProcess := heartbeat.Settings.GetProcessId() != p.last.GetSettings().GetProcessId()
	if a.leader != nil && isNewProcess {
		a.leader.monitor.renewHistoryChallenge()
	}
	if !a.state.AwaitsRedundancy {
		p.restartCount = 0
	} else if isNewProcess && p.last != nil {
		p.restartCount++
	}
	changesLiveness := a.detector.isDead(from) || p.last.GetDraining() != heartbeat.Draining
	changesCheck := p.last.GetIsProcessUnchecked() != heartbeat.IsProcessUnchecked
	if a.detector.recordHeartbeat(p, heartbeat) {
		a.sendHeartbeat(p, a.getCounters())
	}
	if changesCheck || a.hasUncheckedMajority {
		a.updateUncheckedMajority()
	}
	if changesLiveness {
		a.publishLiveness()
	}
}

// sendHeartbeats sends to the peers whose heartbeat is due or, if isUrgent, to all.
func (a *Agent) sendHeartbeats(isUrgent bool) {
	counters := a.getCounters()
	for _, p := range a.detector.peers {
		if isUrgent || a.env.Now() >= p.nextHeartbeat {
			a.sendHeartbeat(p, counters)
		}
	}
}

func (a *Agent) sendHeartbeat(p *peer, counters Counters) {
	d := a.detector
	extraInterval := d.getExtraInterval(p)
	// Multiples of the interval put a node's heartbeats into few ticks.
	interval := timing.NodeHeartbeatInterval + extraInterval
	p.nextHeartbeat = a.env.Now().Truncate(interval) + interval
	a.env.Send(p.node, &wire.Heartbeat{
		ExtraIntervalMs: uint32(extraInterval.Milliseconds()), Settings: a.settings, Build: a.config.Build, ChangedMember: a.changedMember,
		HearsReceiver: d.clock < p.heardUntil && !d.isExcluded(p), Draining: d.liveness.Draining, Withdrawn: d.liveness.Withdrawn,
		Dead: d.liveness.Dead, PartitionRole: p.partitionRole, ReachableStandbyNodes: d.otherSite.reachableNodes,
		HearsOtherSite: d.hearsOtherSite(), HasLostOtherSite: d.otherSite.isLostAlone, DiskUsage: a.diskUsage, ExpiringCertificates: a.expiringCertificates,
		WriteLatencyMs: uint32(d.disk.getReportedLatency().Milliseconds()), SlowDisk: d.disk.isSlow(d.clock), StateVersion: a.getStateVersion(),
		CommitCount: counters.CommitCount, ElectionCount: counters.ElectionCount, CatchUpBytes: counters.CatchUpBytes, HistoryStartUnixMs: counters.HistoryStartUnixMs,
		Admission: counters.Admission, SpooledPageCount: counters.SpooledPageCount, UptimeMs: uint64(a.env.Now().Milliseconds()),
		SendTimeNs: int64(a.env.Now()), EchoTimeNs: int64(p.timer.getEchoTime(a.env.Now())),
		RoundTripNs: int64(d.network.roundTrip), SlowNetwork: d.network.isSlow(d.clock), CheckedProcessId: a.getCheckedProcessID(p), IsProcessUnchecked: !a.isProcessChecked,
		HasDataStall: d.hasDataStall(p), HasUncheckedRestore: d.restore.isMarked, HeldSnapshots: a.listHeldSnapshots(), InvalidCredentialsFiles: a.invalidCredentialsFiles,
		HasRestoredMajority: d.restore.hasRestoredMajority, HasUncheckedReplacement: d.restore.isReplacement,
		HasUncomparedReplicas: counters.HasUncomparedReplicas,
	})
}

// publishLiveness tells the node's actors about a new verdict.
func (a *Agent) publishLiveness() {
	previous := a.detector.liveness
	if !a.detector.updateLiveness() {
		return
	}
	liveness := a.detector.liveness
	a.env.Logger().Info("liveness changed", "dead", liveness.Dead, "draining", liveness.Draining, "draining_peers", liveness.DrainingPeers,
		"withdrawn", liveness.Withdrawn, "slow_disk", a.detector.disk.isSlow(a.detector.clock), "slow_network", a.detector.network.isSlow(a.detector.clock))
	a.host.SetLiveness(a.detector.controlLiveness)
	a.env.Send(a.config.Self, liveness)
	if liveness.Draining != previous.Draining || liveness.Withdrawn != previous.Withdrawn {
		a.sendHeartbeats(true)
	}
}
