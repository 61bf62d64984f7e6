package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// idleStartTime is enough for both sites to start and, without clients, become idle.
const idleStartTime = 7 * time.Second

// faultKind is one way to disturb a run. inject returns false if the fault does not apply now.
type faultKind struct {
	name   string
	inject func(*simulation) bool
}

// transientFaultKinds end by themselves, and destroy no synced data.
var transientFaultKinds = []faultKind{
	{"crash", (*simulation).crashNode},
	{"site crash", (*simulation).crashSite},
	{"graceful restart", (*simulation).restartNode},
	{"pause", (*simulation).pauseNode},
	{"partition", (*simulation).partitionNodes},
	{"unreliable network", (*simulation).degradeNetwork},
	{"unreliable message kind", (*simulation).degradeMessageKind},
	{"election without epochs", (*simulation).electWithoutEpochs},
	{"lost pending write", (*simulation).losePendingWrite},
	{"deposed leader", (*simulation).isolateFromShardGroups},
	{"long doubt", (*simulation).blockDecisions},
	{"connection reset", (*simulation).resetConnections},
	{"unreliable clients", (*simulation).degradeClients},
	{"link cut", (*simulation).cutLink},
	{"unreliable link", (*simulation).degradeLink},
	{"slow disk", (*simulation).slowDisk},
	{"low disk space", (*simulation).fillDisk},
}

var faultKinds = slices.Concat(transientFaultKinds, []faultKind{
	{"disk loss", (*simulation).loseDisk},
	{"standby data loss", (*simulation).loseStandbyData},
	{"wall clock jump", (*simulation).jumpWallClock},
	{"time skip", (*simulation).skipTime},
	{"membership change", (*simulation).changeMembership},
	{"lag limit change", (*simulation).changeLagLimit},
	{"suspension", (*simulation).toggleSuspension},
	{"switchover", (*simulation).switchOver},
	{"forced failover", (*simulation).forceFailover},
	{"rejoin", (*simulation).rejoinSite},
})

// faultState is what the injected faults have left behind.
type faultState struct {
	// undos end the faults. Each has an effect only the first time.
	undos []func()
	// rollbacks replace a disk by an old copy that is not marked as such. Only
	// peers that are reachable can notice that, so they run after healing.
	rollbacks []func()
	// healTime is when the last fault was healed, or zero before that.
	healTime time.Duration
	// crashAfterPendingRead is the machine that losePendingWrite has selected, or nil.
	crashAfterPendingRead *machine
	// clientsPausedUntil is when the clients start operations again.
	clientsPausedUntil time.Duration
	// clientLossChance is the probability that a client's request or reply is lost or late.
	clientLossChance float64
	costRules        []*costRule
	// deferredLosses follow the rollbacks, each once its site is repaired.
	deferredLosses []diskLoss
	// These sets are keyed by site. mayLackRedundancy means that a disk loss could
	// be that of a majority, which P1 does not cover.
	mayLackRedundancy, hasChangedMembers, hasClockJumped map[string]bool
	// hasOverriddenWitness means that a site with an enrolled witness has received AllowUnreportedLoss.
	hasOverriddenWitness bool
	// mayExceedLagLimit means that an operator has used AllowUnreportedLoss.
	mayExceedLagLimit                   bool
	hasChangedRoles, hasLostStandbyData bool
	// destroyedShards of a primary have lost their only replica.
	destroyedShards []uint32
	// survivingLeaders have led the shards that continue from them after `node recover`.
	survivingLeaders []shardReplica
	// preparesByReplica is nil unless a script needs the recipients of the prepares.
	preparesByReplica map[shardReplica][]observedPrepare
	// uncommittedTailsByLeader has the lost leaders of the shards that `node recover` continues.
	uncommittedTailsByLeader map[shardReplica]uncommittedTail
	// historyLoss is nil unless the primary has lost commits that the standby has.
	// hasUndetectableStandbyRevert means that an operator has overridden the start of a reverted standby that nobody could check.
	hasUndetectableStandbyRevert bool
	// hasRefusedRecoveryFetch means that a standby replica no longer had the commits that a recovered shard asked for.
	hasRefusedRecoveryFetch bool
	historyLoss             *historyLoss
	// oldPrimaryDisk is the standby machine that has a disk of the primary again, or nil. Its shards' histories differ from the primary's.
	// The script clears it after the catch-up.
	oldPrimaryDisk *machine
}

func newFaultState() faultState {
	return faultState{mayLackRedundancy: map[string]bool{}, hasChangedMembers: map[string]bool{}, hasClockJumped: map[string]bool{}}
}

// drawFaultKinds returns a random subset of candidates, because some bugs need a
// kind to be frequent and others need it to be absent.
func (s *simulation) drawFaultKinds(candidates []faultKind) (kinds []faultKind) {
	for share := drawElement(s, 0.2, 0.4, 0.8); len(kinds) < 2; {
		kinds = slices.DeleteFunc(slices.Clone(candidates), func(faultKind) bool { return !s.drawChance(share) })
	}
	kinds = append(kinds, s.drawWitnessKinds(witnessFaultKinds)...)
	// Checkpoints and the GC threshold need more time than a run has.
	if s.drawChance(0.6) {
		kinds = append(kinds, slices.Repeat([]faultKind{{"time skip", (*simulation).skipTime}}, len(kinds)/3+1)...)
	}
	return kinds
}

// injectFaults is the usual first phase.
func (s *simulation) injectFaults(p *process) {
	kinds := append(s.drawFaultKinds(faultKinds), s.drawWitnessKinds(witnessProcedureKinds)...)
	if s.scenario.deployment.LagLimit.Duration == timing.DefaultLagLimit && s.drawChance(0.3) {
		// The first faults and the returning clients meet idle sites.
		s.faults.clientsPausedUntil = idleStartTime + s.drawDuration(0, 2*time.Second)
		s.scenario.faultTime += idleStartTime
		p.sleep(idleStartTime)
	}
	s.injectFaultsOf(p, kinds)
}

func (s *simulation) injectFaultsOf(p *process, kinds []faultKind) {
	for p.sleep(s.drawDuration(0, time.Second)); s.now < s.scenario.faultTime; p.sleep(s.drawDuration(0, s.scenario.maxFaultGap)) {
		s.injectFault(drawElement(s, kinds...))
	}
}

func (s *simulation) injectFault(kind faultKind) {
	if kind.inject(s) {
		s.logger.Info("injected a fault", "kind", kind.name)
		s.counts["fault: "+kind.name]++
	}
}

func (s *simulation) healFaults() {
	s.logger.Info("healing all faults")
	for _, undo := range s.faults.undos {
		undo()
	}
	s.faults.healTime = s.now
	s.watchRestoredPrimaries()
}

// scheduleUndo ends a fault after a random time, or when all faults are healed.
func (s *simulation) scheduleUndo(undo func()) {
	s.scheduleUndoAfter(s.drawDuration(0, drawElement(s, 100*time.Millisecond, time.Second, 2*time.Second, 5*time.Second)), undo)
}

func (s *simulation) scheduleUndoAfter(delay time.Duration, undo func()) {
	undo = sync.OnceFunc(undo)
	s.faults.undos = append(s.faults.undos, undo)
	s.schedule(delay, undo)
}

// drawTarget prefers the site that starts with most of the replicas.
func (s *simulation) drawTarget() *machine { return s.drawMachine(drawElement(s, east, s.drawSite())) }

func (s *simulation) crashNode() bool {
	m := s.drawTarget()
	m.crash(s.drawChance(0.5))
	s.scheduleUndo(m.start)
	return true
}

// crashSite is a power loss in one site or in both.
func (s *simulation) crashSite() bool {
	machines := s.listMachines(s.drawSite())
	if s.drawChance(0.3) {
		machines = slices.Concat(s.listMachines(east), s.listMachines(west))
	}
	for _, m := range machines {
		m.crash(false)
		s.scheduleUndo(m.start)
	}
	return true
}

func (s *simulation) restartNode() bool { return s.restartMachine(s.drawTarget()) }

func (s *simulation) restartMachine(m *machine) bool {
	i := m.instance
	if i == nil {
		return false
	}
	i.loops[actor.Agent].Post(i.node.Agent.StartDraining)
	s.scheduleUndo(func() {
		m.crash(true)
		m.start()
	})
	return true
}

func (s *simulation) pauseNode() bool {
	i := s.drawTarget().instance
	if i == nil {
		return false
	}
	i.machine.logger.Info("pausing")
	i.pauseCount++
	s.scheduleUndo(func() {
		i.machine.logger.Info("resuming")
		i.pauseCount--
	})
	return true
}

func (s *simulation) addNetworkFault(rule *networkRule) bool {
	remove := s.network.addRule(rule)
	s.scheduleUndo(func() {
		s.logger.Info("removing a network rule", "loss_chance", rule.lossChance)
		remove()
	})
	return true
}

// partitionNodes cuts one node off from one peer or from all, in one or both directions.
func (s *simulation) partitionNodes() bool {
	target := s.drawTarget()
	var peer *machine
	if s.drawChance(0.3) {
		peer = s.drawMachine(target.settings.Site)
	}
	direction := drawElement(s, "both", "both", "outbound", "inbound")
	// With only the data lane cut, the failure detector notices nothing.
	isDataOnly := s.drawChance(0.2)
	target.logger.Info("partitioning", "from_one_peer", peer != nil, "direction", direction, "data_only", isDataOnly)
	return s.addNetworkFault(&networkRule{lossChance: 1, matches: func(from, to *machine, message wire.Message) bool {
		isOutbound, isInbound := from == target && (peer == nil || to == peer), to == target && (peer == nil || from == peer)
		return (isOutbound && direction != "inbound" || isInbound && direction != "outbound") &&
			(!isDataOnly || wire.GetLane(message) != wire.ControlLane)
	}})
}

func (s *simulation) drawUnreliableRule(chances ...float64) *networkRule {
	rule := &networkRule{
		lossChance: drawElement(s, chances...), duplicateChance: drawElement(s, chances...), delayChance: drawElement(s, chances...),
		maxDelay: drawElement(s, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second),
	}
	s.logger.Info("degrading the network", "rule", *rule)
	return rule
}

func (s *simulation) degradeNetwork() bool {
	rule := s.drawUnreliableRule(0, 0.02, 0.1, 0.3)
	rule.matches = func(_, _ *machine, _ wire.Message) bool { return true }
	return s.addNetworkFault(rule)
}

// degradeMessageKind holds the protocol at one step while everything else goes on.
func (s *simulation) degradeMessageKind() bool {
	kind := drawElement[wire.Message](s,
		&wire.Prepare{}, &wire.Prepare{}, &wire.Vote{}, &wire.Decide{}, &wire.Decide{}, &wire.Query{}, &wire.Read{}, &wire.Raft{},
		&wire.EpochResponse{}, &wire.Leaders{}, &wire.ChangeBatch{}, &wire.CrossSiteHeartbeat{}, &wire.SiteUpdate{}, &wire.NodeReports{}).Kind()
	target, affectsAll := s.drawTarget(), s.drawChance(0.5)
	target.logger.Info("selecting messages", "kind", kind, "affects_all_nodes", affectsAll)
	rule := s.drawUnreliableRule(0, 0, 0.5, 1)
	rule.matches = func(_, to *machine, message wire.Message) bool {
		return message.Kind() == kind && (affectsAll || to == target)
	}
	return s.addNetworkFault(rule)
}

// electWithoutEpochs changes leaders while only one gateway gets epochs, so
// that its reads are far above the closed timestamps (T2).
func (s *simulation) electWithoutEpochs() bool {
	reader := s.drawTarget()
	s.addNetworkFault(&networkRule{lossChance: 1, matches: func(_, to *machine, message wire.Message) bool {
		_, isEpoch := message.(*wire.EpochResponse)
		return isEpoch && to != reader
	}})
	s.scheduleFault(drawElement(s, (*simulation).crashNode, (*simulation).restartNode, (*simulation).partitionNodes))
	return true
}

// losePendingWrite stops a node's replication, and crashes the node as soon as its
// gateway has returned a pending write. No gateway is then left to repeat that write (C6).
func (s *simulation) losePendingWrite() bool {
	target := s.drawTarget()
	s.faults.crashAfterPendingRead = target
	return s.addNetworkFault(&networkRule{lossChance: 1, matches: func(from, _ *machine, message wire.Message) bool {
		_, isRaft := message.(*wire.Raft)
		return isRaft && from == target && s.faults.crashAfterPendingRead == target
	}})
}

func (s *simulation) observePendingRead(m *machine) {
	if s.faults.crashAfterPendingRead != m {
		return
	}
	s.faults.crashAfterPendingRead = nil
	s.schedule(0, func() {
		if s.faults.healTime == 0 {
			m.crash(true)
			s.scheduleUndo(m.start)
		}
	})
}

// isolateFromShardGroups deposes a node's shard leaders without their knowledge. The
// node keeps its epochs, routes and clients, and its pending writes are lost (T5, C6).
func (s *simulation) isolateFromShardGroups() bool {
	isolated := s.drawTarget()
	return s.addNetworkFault(&networkRule{lossChance: 1, matches: func(from, to *machine, message wire.Message) bool {
		switch message.(type) {
		case *wire.Heartbeat:
			return from == isolated
		case *wire.Leaders:
			return to == isolated && from != isolated
		case *wire.Raft, *wire.TermQuery, *wire.TermConfirmation:
			return (from == isolated || to == isolated) && wire.GetShard(message) != kv.ControlGroup
		default:
			return false
		}
	}})
}

// blockDecisions keeps one shard's prepares undecided while the outcome retention passes (C4).
func (s *simulation) blockDecisions() bool {
	shard := kv.ShardID(s.random.IntN(s.scenario.deployment.ShardCount))
	s.addNetworkFault(&networkRule{lossChance: 1, matches: func(_, _ *machine, message wire.Message) bool {
		_, isDecision := message.(*wire.Decide)
		return isDecision && wire.GetShard(message) == shard || message.Kind() == (*wire.Query)(nil).Kind()
	}})
	for range 3 {
		s.scheduleFault((*simulation).skipTime)
	}
	return true
}

// scheduleFault injects a further fault soon, unless all faults have been healed by then.
func (s *simulation) scheduleFault(inject func(*simulation) bool) {
	s.schedule(s.drawDuration(0, 800*time.Millisecond), func() {
		if s.faults.healTime == 0 {
			inject(s)
		}
	})
}

func (s *simulation) resetConnections() bool {
	s.closeConnections(s.drawTarget())
	return true
}

func (s *simulation) degradeClients() bool {
	s.faults.clientLossChance = drawElement(s, 0.05, 0.3)
	s.scheduleUndo(func() { s.faults.clientLossChance = 0 })
	return true
}

func (s *simulation) cutLink() bool {
	source, isOneWay := s.drawSite(), s.drawChance(0.3)
	return s.hasStandby() && s.addNetworkFault(&networkRule{lossChance: 1, matches: func(from, to *machine, message wire.Message) bool {
		return isBetweenSites(from, to, message) && (!isOneWay || from.settings.Site == source)
	}})
}

func (s *simulation) degradeLink() bool {
	rule := s.drawUnreliableRule(0, 0.02, 0.1, 0.3, 0.7)
	rule.matches = isBetweenSites
	return s.hasStandby() && s.addNetworkFault(rule)
}

// slowDisk slows one machine's disk, or one that a whole site shares.
func (s *simulation) slowDisk() bool {
	site, latency := s.drawSite(), drawElement(s, 50*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond)
	machines := []*machine{s.drawMachine(site)}
	if s.drawChance(0.2) {
		machines = s.listMachines(site)
	}
	for _, m := range machines {
		m.logger.Info("slowing the disk", "latency", latency)
		m.extraDiskLatency += latency
	}
	s.scheduleUndo(func() {
		for _, m := range machines {
			m.extraDiskLatency -= latency
		}
	})
	return true
}

func (s *simulation) fillDisk() bool {
	d := s.drawMachine(s.drawSite()).disk
	d.Stats.LowSpace = true
	s.scheduleUndo(func() { d.Stats.LowSpace = false })
	return true
}

func (s *simulation) jumpWallClock() bool {
	site := s.drawSite()
	s.drawMachine(site).wallClockOffset += s.drawDuration(-time.Hour, time.Hour)
	s.faults.hasClockJumped[site] = true
	return true
}

// skipTime suspends the whole deployment. Every timeout and retention period
// advances, at no cost in events.
func (s *simulation) skipTime() bool {
	s.skipped += drawElement(s, 2500*time.Millisecond, 6*time.Second, 12*time.Second, 35*time.Second, 65*time.Second, 65*time.Second, 6*time.Minute)
	s.logger.Info("skipping time", "total", s.skipped)
	return true
}
