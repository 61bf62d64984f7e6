// Package detector is a node's failure detector. From heartbeats and connection events it
// decides which nodes of the site are dead, which must hand over their leaderships, and
// which are reached through an intermediate node.
//
// It sends nothing: the control agent exchanges its heartbeats and publishes its verdicts.
package detector

import (
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// MaxTickDelay bounds how far beyond its interval one tick advances the detector's clock.
const MaxTickDelay = 2 * timing.TickInterval

// restartLoopCount is the number of restarts after which a promoted site stops waiting for a node's replicas.
const restartLoopCount = 3

// Detector decides which nodes of the site are dead or draining.
//
// Its clock advances only while the agent runs. A pause or CPU starvation of
// this node therefore never looks like a peer's silence.
type Detector struct {
	env  actor.Env
	log  wal.Log
	self kv.NodeID

	peers    []*peer // ascending by node
	liveness *wire.Liveness
	// controlLiveness is liveness as it applies to the control group.
	controlLiveness *wire.Liveness
	// groups has the placements of the shards and the control group.
	groups []*wire.Placement
	// awaitsRedundancy is as in wire.SiteState.
	awaitsRedundancy bool
	// isAtVersion5 allows data probes and routes between the sites.
	isAtVersion5 bool
	// The lists are as in wire.Heartbeat, and routes is the result of GetRoutes. All are replaced, never modified.
	suspectedLinks, forwardedPeers []uint32
	routes                         map[kv.NodeID]kv.NodeID
	// crossSiteRoutes is indexed by destination.
	crossSiteRoutes map[kv.NodeID]crossSiteRoute
	// typicalDataLag is the lower median of the lags of the peers' data connections to this node.
	typicalDataLag time.Duration
	// hasFaultyInterface is the result of hasStalledLinks in the last heartbeat interval.
	hasFaultyInterface bool

	clock, lastTick, nextHeartbeat time.Duration
	disk                           diskHealth
	network                        networkHealth
	cpu                            cpuHealth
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
	// direct is the link to the peer, and forwarded the path through intermediate, which is zero unless the link needs one.
	direct, forwarded path
	intermediate      kv.NodeID
	// unroutedAt is when the peer last had no route.
	unroutedAt time.Duration
	// workingAt is when the peer was last alive and not draining.
	workingAt time.Duration
	// aliveAt is when the peer was last alive.
	aliveAt time.Duration
	// restartCount is the number of the peer's restarts while the site has awaited redundancy.
	restartCount int
	// restartSeenAt is the actor.Env.Now of the first heartbeat after the peer's last restart, or zero.
	restartSeenAt time.Duration
	// last is nil before the first heartbeat.
	last    *wire.Heartbeat
	timer   roundTripTimer
	dataLag dataLagMeter
	// partitionRole is this node's verdict on the peer. connectedAt is when the peer
	// last reached all nodes that this one reaches.
	partitionRole wire.PartitionRole
	connectedAt   time.Duration
	exclusion     exclusion
}

// path is the state of one way to exchange heartbeats with a peer.
type path struct {
	// heardUntil is when this node stops saying that it hears the peer.
	heardUntil time.Duration
	// aliveUntil is when the path counts as failed. Only a heartbeat that shows
	// that both directions work extends it.
	aliveUntil time.Duration
}

func (p *path) recordHeartbeat(heartbeat *wire.Heartbeat, now time.Duration) (wasSilent bool) {
	wasSilent = now >= p.heardUntil
	p.heardUntil = now + timing.NodeSilenceTimeout + time.Duration(heartbeat.ExtraIntervalMs)*time.Millisecond
	if heartbeat.HearsReceiver {
		p.aliveUntil = p.heardUntil
	} else {
		p.aliveUntil = min(p.aliveUntil, now+timing.UnheardTimeout)
	}
	return wasSilent
}

func (d *Detector) isAlive(p *peer) bool { return d.clock < p.direct.aliveUntil || d.hasRoute(p) }

// New returns the Detector of node self, without peers.
func New(env actor.Env, log wal.Log, self kv.NodeID) *Detector {
	return &Detector{env: env, log: log, self: self, liveness: &wire.Liveness{}, controlLiveness: &wire.Liveness{}, crossSiteRoutes: map[kv.NodeID]crossSiteRoute{}}
}

// StartDraining makes the next verdict hand over this node's leaderships, because it is about to stop.
func (d *Detector) StartDraining() { d.isStopping = true }

// SetPeers makes nodes the site's members, with the placements of state. A new member starts as alive.
func (d *Detector) SetPeers(nodes []kv.NodeID, state *wire.SiteState) {
	var peers []*peer
	for _, node := range slices.Sorted(slices.Values(nodes)) {
		if known := d.findPeer(node); known != nil {
			peers = append(peers, known)
		} else if node != d.self {
			deadline := d.clock + timing.FirstContactTimeout
			peers = append(peers, &peer{node: node, workingAt: d.clock, aliveAt: d.clock, direct: path{deadline, deadline}})
		}
	}
	d.peers, d.groups = peers, append(slices.Clone(state.Shards), state.Control)
	d.awaitsRedundancy, d.isAtVersion5 = state.AwaitsRedundancy, state.Allows(version.V5)
	// A promoted site would count a draining node as failed, and stop waiting for its replicas.
	d.cpu.isEnabled = state.Allows(version.V6) && state.Mode.GetRole().IsPrimary() && !state.AwaitsRedundancy
	d.markNeighbors(state)
}

func (d *Detector) markNeighbors(state *wire.SiteState) {
	self, controlNodes := uint32(d.self), state.Control.GetNodes()
	for _, p := range d.peers {
		p.isNeighbor = slices.Contains(controlNodes, self) || slices.Contains(controlNodes, uint32(p.node)) ||
			slices.ContainsFunc(state.Shards, func(shard *wire.Placement) bool {
				return slices.Contains(shard.Nodes, self) && slices.Contains(shard.Nodes, uint32(p.node))
			})
	}
}

// getExtraInterval returns how much later than timing.NodeHeartbeatInterval p gets its next heartbeat.
func (d *Detector) getExtraInterval(p *peer) time.Duration {
	if p.isNeighbor || p.intermediate != 0 || !d.isAlive(p) {
		return 0
	}
	return min(time.Duration(len(d.peers))*timing.DistantHeartbeatIntervalPerNode, timing.MaxDistantHeartbeatInterval-timing.NodeHeartbeatInterval).Truncate(timing.NodeHeartbeatInterval)
}

func (d *Detector) findPeer(node kv.NodeID) *peer {
	index, isFound := slices.BinarySearchFunc(d.peers, node, func(p *peer, node kv.NodeID) int { return int(p.node) - int(node) })
	if !isFound {
		return nil
	}
	return d.peers[index]
}

// listLiveNeighbors iterates over the neighbors that are alive and have sent a heartbeat.
func (d *Detector) listLiveNeighbors(yield func(*peer) bool) {
	for _, p := range d.peers {
		if p.isNeighbor && p.last != nil && d.isAlive(p) && !yield(p) {
			return
		}
	}
}

// listHeardPeers iterates over the peers whose direct heartbeats arrive, even if they are excluded.
func (d *Detector) listHeardPeers(yield func(*peer) bool) {
	for _, p := range d.peers {
		if p.last != nil && d.clock < p.direct.heardUntil && !yield(p) {
			return
		}
	}
}

// Tick advances the clock, and reports whether heartbeats are due.
func (d *Detector) Tick() bool {
	now := d.env.Now()
	d.clock += min(now-d.lastTick, timing.TickInterval+MaxTickDelay)
	d.network.recordPause(now - d.lastTick - timing.TickInterval)
	d.lastTick = now
	stats := d.log.GetStats()
	d.disk.recordSample(stats)
	if now < d.nextHeartbeat {
		return false
	}
	d.nextHeartbeat = now.Truncate(timing.NodeHeartbeatInterval) + timing.NodeHeartbeatInterval
	for _, p := range d.peers {
		if d.CanLead(p.node) {
			p.workingAt = d.clock
		}
		if d.IsDead(p.node) {
			p.exclusion.deadAt = d.clock
		} else {
			p.aliveAt = d.clock
		}
	}
	d.updateDataLag()
	d.updateIntermediates()
	d.assignPartitionRoles()
	d.updateOtherSiteContact()
	d.updateCrossSiteRoutes()
	d.forwardedPeers = slices.AppendSeq(d.forwardedPeers, d.listForwardedStandbyNodes)
	d.updateDiskHealth(stats)
	d.updateNetworkHealth()
	d.isDiskSpaceLow = stats.LowSpace
	return true
}

// RecordHeartbeat reports whether from, which must be a peer, was silent before, and should be answered at once.
func (d *Detector) RecordHeartbeat(from kv.NodeID, heartbeat *wire.Heartbeat) bool {
	p := d.findPeer(from)
	hasRestarted := p.last != nil && heartbeat.Settings.GetProcessId() != p.last.Settings.GetProcessId()
	if hasRestarted {
		p.restartSeenAt = d.env.Now()
	}
	if !d.awaitsRedundancy {
		p.restartCount = 0
	} else if hasRestarted {
		p.restartCount++
	}
	p.last = heartbeat
	d.recordPeerContact(heartbeat)
	p.timer.recordHeartbeat(heartbeat, d.env.Now())
	if heartbeat.IsForwarded {
		d.updateIntermediate(p)
		return p.intermediate != 0 && p.forwarded.recordHeartbeat(heartbeat, d.clock)
	}
	wasSilent := p.direct.recordHeartbeat(heartbeat, d.clock)
	if p.dataLag.recordHeartbeat(heartbeat, wasSilent, d.clock); wasSilent {
		d.recordSilence(p)
	}
	if d.maybeEndExclusion(p); d.isExcluded(p) {
		p.direct.aliveUntil = 0
	}
	return wasSilent
}

// IsHeartbeatDue reports whether the interval since the last NewHeartbeat for node, which must be a peer, has passed.
func (d *Detector) IsHeartbeatDue(node kv.NodeID) bool {
	return d.env.Now() >= d.findPeer(node).nextHeartbeat
}

// NewHeartbeat returns the failure detector's fields of a heartbeat to node, which must be a peer, and schedules the next one.
func (d *Detector) NewHeartbeat(node kv.NodeID) *wire.Heartbeat {
	p, now := d.findPeer(node), d.env.Now()
	extraInterval := d.getExtraInterval(p)
	// Multiples of the interval put a node's heartbeats into few ticks.
	interval := timing.NodeHeartbeatInterval + extraInterval
	p.nextHeartbeat = now.Truncate(interval) + interval
	return &wire.Heartbeat{
		ExtraIntervalMs: uint32(extraInterval.Milliseconds()), HearsReceiver: d.clock < p.direct.heardUntil && !d.isExcluded(p),
		Draining: d.liveness.Draining, Withdrawn: d.liveness.Withdrawn, Dead: d.liveness.Dead,
		PartitionRole: p.partitionRole, HasDataStall: d.hasDataStall(p), DataLagMs: d.getReportedDataLag(),
		SuspectedLinks: d.suspectedLinks, ForwardedPeers: d.forwardedPeers, LinkProbeAgeMs: d.getLinkProbeAge(),
		ReachableStandbyNodes: d.otherSite.reachableNodes, HearsOtherSite: d.hearsOtherSite(), HasLostOtherSite: d.HasLostOtherSite(),
		WriteLatencyMs: uint32(d.disk.getReportedLatency().Milliseconds()), SlowDisk: d.HasSlowDisk(),
		SendTimeNs: int64(now), EchoTimeNs: int64(p.timer.getEchoTime(now)),
		RoundTripNs: int64(d.network.roundTrip), SlowNetwork: d.HasSlowNetwork(),
		CpuWaitNs: int64(d.cpu.getReportedWait()), CpuPoolId: d.cpu.poolID, SlowCpu: d.HasSlowCPU(), AvoidsSequencer: d.AvoidsSequencer(),
	}
}

// RecordConnectionLoss makes the direct link to node count as failed until its next heartbeat.
func (d *Detector) RecordConnectionLoss(node kv.NodeID) {
	if p := d.findPeer(node); p != nil {
		p.direct.aliveUntil = 0
	}
}

// RestoreStatus is the effect of restored disks on a node's verdict.
type RestoreStatus struct {
	// IsUnchecked is wire.Liveness.HasUncheckedRestore.
	IsUnchecked bool
	// IsCatchingUp means that the node's peers can check its disk, and it leaves the leaderships to them until they have.
	IsCatchingUp bool
	// These are as in wire.Liveness.
	IsUnvouched, HasOriginalDisk bool
}

// UpdateLiveness reports whether the verdict has changed.
func (d *Detector) UpdateLiveness(restore RestoreStatus) bool {
	var dead, draining, controlDraining, withdrawn, stalled, late []uint32
	ownRole := wire.PartitionRole_PARTITION_ROLE_NONE
	for _, p := range d.peers {
		if !d.isAlive(p) {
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
		if p.timer.roundTrip >= timing.HistoryLeaseDuration {
			late = append(late, uint32(p.node))
		}
		if p.last.GetWithdrawn() {
			withdrawn = append(withdrawn, uint32(p.node))
		}
	}
	for _, p := range d.peers {
		sharesOwnRole := ownRole == wire.PartitionRole_PARTITION_ROLE_REMAIN && p.hasLostAll(dead)
		if d.isAlive(p) && (p.last.GetDraining() || p.last.GetAvoidsSequencer() || p.partitionRole != wire.PartitionRole_PARTITION_ROLE_NONE || sharesOwnRole) {
			controlDraining = append(controlDraining, uint32(p.node))
		}
	}
	isWithdrawn := ownRole == wire.PartitionRole_PARTITION_ROLE_WITHDRAW
	hasOtherReason := d.isStopping || d.isDiskSpaceLow || d.otherSite.isLostAlone || d.network.isSlow(d.clock) || isWithdrawn ||
		restore.IsCatchingUp || d.hasFaultyInterface || d.HasSlowCPU()
	isDraining, drainsOnlyForDisk := hasOtherReason || d.HasSlowDisk(), !hasOtherReason && d.HasSlowDisk()
	hasPartitionRole := ownRole != wire.PartitionRole_PARTITION_ROLE_NONE
	isControlDraining, controlDrainsOnlyForDisk := isDraining || hasPartitionRole || d.AvoidsSequencer(), drainsOnlyForDisk && !hasPartitionRole
	if d.liveness.Withdrawn == isWithdrawn && slices.Equal(d.liveness.WithdrawnPeers, withdrawn) && d.liveness.HasUncheckedRestore == restore.IsUnchecked &&
		d.liveness.IsUnvouched == restore.IsUnvouched && d.liveness.HasOriginalDisk == restore.HasOriginalDisk && slices.Equal(d.liveness.LatePeers, late) &&
		d.liveness.DrainsOnlyForDisk == drainsOnlyForDisk && d.controlLiveness.DrainsOnlyForDisk == controlDrainsOnlyForDisk &&
		d.liveness.HasSlowCpu == d.HasSlowCPU() && slices.Equal(d.liveness.StalledPeers, stalled) && hasVerdict(d.liveness, dead, isDraining, draining) && hasVerdict(d.controlLiveness, dead, isControlDraining, controlDraining) {
		return false
	}
	d.liveness = &wire.Liveness{
		Dead: dead, Draining: isDraining, DrainingPeers: draining, Withdrawn: isWithdrawn, WithdrawnPeers: withdrawn, HasUncheckedRestore: restore.IsUnchecked,
		StalledPeers: stalled, DrainsOnlyForDisk: drainsOnlyForDisk, IsUnvouched: restore.IsUnvouched, HasOriginalDisk: restore.HasOriginalDisk, LatePeers: late,
		HasSlowCpu: d.HasSlowCPU(),
	}
	d.controlLiveness = &wire.Liveness{
		Dead: dead, Draining: isControlDraining, DrainingPeers: controlDraining, Withdrawn: isWithdrawn, WithdrawnPeers: withdrawn,
		StalledPeers: stalled, DrainsOnlyForDisk: controlDrainsOnlyForDisk, IsUnvouched: restore.IsUnvouched, HasOriginalDisk: restore.HasOriginalDisk, LatePeers: late,
	}
	return true
}

func hasVerdict(liveness *wire.Liveness, dead []uint32, isDraining bool, drainingPeers []uint32) bool {
	return liveness.Draining == isDraining && slices.Equal(liveness.Dead, dead) && slices.Equal(liveness.DrainingPeers, drainingPeers)
}
