package sim

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/server/node"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// maxDetectionTime bounds the time from a working link to the fence of a primary that has lost history.
const maxDetectionTime = 5 * time.Second

// historyLoss is a fault after which the primary lacks commits that its standby has. The primary then issues
// timestamps again, so the replay of the history does not apply, and checkHistoryLoss takes its place.
type historyLoss struct {
	// earlier maps the transactions that were submitted before the loss to their state at that time.
	earlier map[*transaction]*transaction
	// timelines existed at the loss, and readCount reads had been answered.
	timelines []*timeline
	readCount int
	// pinnedPoints are the snapshots that were opened before the loss.
	pinnedPoints []*pb.ReadPoint
	// shipped is nil unless the script has recorded the original history.
	shipped *shippedHistory
	// isStandbyPrefix means that the standby has no epoch that the primary has lost, and no fence has shown another difference.
	// With hasShippedSinceCopy, it may have a timestamp that the copies had not resolved yet.
	isStandbyPrefix, hasShippedSinceCopy bool
	// commonEnd is a timestamp up to which both histories have the same commits.
	commonEnd kv.Timestamp
	// uncopied are the transactions that were submitted after the copy, if no node keeps its disk.
	uncopied      []*transaction
	repeatedCalls []repeatedCall
	// earlierIDs are those of earlier, and clientTimelines is monitor.timelines at the loss.
	earlierIDs      map[kv.TxnID]bool
	clientTimelines map[uint64]*timeline
	// checkHistoryLoss sets the transactions of the original history, and of the one that the final timeline continues.
	originalTransactions, keptTransactions []*transaction
	// cut is the standby's at the loss.
	cut kv.Timestamp
	// sequencerTerm is the last that issued epochs before the loss.
	sequencerTerm uint64
	// epochs were issued before the loss.
	epochs []issuedEpoch
	// survivor is the site whose history the operator keeps.
	survivor string
	isFenced bool
	// hasStoppedPrimary means that every node of the primary, except thirdNode, was down at the loss.
	hasStoppedPrimary bool
	// isSplit means that the first timeline may have two control groups.
	isSplit bool
	// formerMajority was rolled back to before its shards moved. announcedVersions has the highest state version that has reached each.
	formerMajority    []*machine
	announcedVersions map[*machine]uint64
	// isRecovery means that `node recover` follows a loss of disks, and no timestamp is issued again. The history is then replayed.
	isRecovery bool
	// thirdNode keeps its disk while a majority is rolled back. endAbsence is nil unless it is absent.
	thirdNode  *machine
	endAbsence func()
	// rolledBackLogs are the logs with which that majority has started.
	rolledBackLogs []*memlog.Log
	// copiedLogs are the logs with which a whole restored or rolled-back site has started.
	copiedLogs []*memlog.Log
	// undecidedShards have shipped epochs from after the copy, and lose them only if the rolled-back majority wins an election.
	undecidedShards []kv.ShardID
	// forgottenClocks has the clock at which a shard first reported a transaction's outcome as garbage-collected after the loss.
	forgottenClocks map[kv.TxnID]time.Duration
	// thirdInstance is the process of thirdNode, if that has kept running.
	thirdInstance *instance
}

// historyLossKind replaces the disks of the primary, whose nodes are down, and starts enough of them.
// backups is parallel to machines.
type historyLossKind struct {
	name   string
	inject func(s *simulation, p *process, machines []*machine, backups []*disk)
}

const (
	recoveryKindName         = "recovery from a minority"
	reinitializationKindName = "reinitialized site"
	majorityKindName         = "rolled-back majority"
	// stoppedCopySuffix marks the kinds in which both histories have an election right after the copy.
	stoppedCopySuffix = " from a stopped copy"
)

var historyLossKinds = []historyLossKind{
	{"restored site", (*simulation).restoreSite},
	{"restored site" + stoppedCopySuffix, (*simulation).restoreSite},
	{"rolled-back site", func(_ *simulation, _ *process, machines []*machine, backups []*disk) {
		startFromBackups(machines, diskRolledBack, backups)
	}},
	{majorityKindName, (*simulation).rollBackMajority},
	{majorityKindName + stoppedCopySuffix, (*simulation).rollBackMajority},
	{reinitializationKindName, (*simulation).reinitializeSite},
	{recoveryKindName, (*simulation).leaveMinority},
}

func startFromBackups(machines []*machine, kind string, backups []*disk) {
	for index, m := range machines {
		diskLoss{m, kind, backups[index]}.replaceDisk()
		m.start()
	}
}

func (s *simulation) restoreSite(_ *process, machines []*machine, backups []*disk) {
	startFromBackups(machines, diskRestored, backups)
}

// copyDisks returns one backup per machine. With stopsMachines, they crash before the copy and start after it.
func (s *simulation) copyDisks(p *process, machines []*machine, stopsMachines bool) (backups []*disk) {
	for _, m := range machines {
		if stopsMachines {
			m.crash(true)
		}
		backups = append(backups, m.disk.clone())
	}
	if !stopsMachines {
		return backups
	}
	// The last entries of the node that starts late then survive only in the copy.
	late := drawElement(s, machines...)
	for _, m := range machines {
		if m != late {
			m.start()
		}
	}
	p.sleep(drawElement(s, 0, 2*time.Second))
	late.start()
	p.sleep(3 * time.Second)
	return backups
}

// rollBackMajority is the rollback that P10 cannot detect: two replicas of shard 0, while the third is absent.
func (s *simulation) rollBackMajority(_ *process, machines []*machine, backups []*disk) {
	loss, replicas := s.faults.historyLoss, s.monitor.siteStates[east].Shards[0].Nodes
	for index, m := range machines {
		switch slices.Index(replicas, uint32(m.settings.ID)) {
		case -1:
			m.start()
		case 1, 2:
			loss.rolledBackLogs = append(loss.rolledBackLogs, backups[index].Clone())
			startFromBackups(machines[index:index+1], diskRolledBack, backups[index:])
		}
	}
}

func (s *simulation) reinitializeSite(_ *process, machines []*machine, _ []*disk) {
	for _, m := range machines {
		m.disk, m.hasLostDisk, m.hasUnrepairedDisk = newDisk(m), true, true
		m.disk.appendDurably(node.Bootstrap(m.settings.ID, m.initialState))
		m.start()
	}
}

// leaveMinority wipes two disks. The other nodes have been down since their backups.
func (s *simulation) leaveMinority(_ *process, machines []*machine, backups []*disk) {
	startFromBackups(machines[:2], diskWiped, backups)
	startFromBackups(machines[2:], diskRolledBack, backups[2:])
}

// recoverFromMinority runs `node recover` after leaveMinority, first without the link. It reports whether the primary continues.
func (s *simulation) recoverFromMinority(p *process, machines []*machine, healLink func()) bool {
	order := &pb.ReformGroupsRequest{LostNodes: []uint32{uint32(machines[0].settings.ID), uint32(machines[1].settings.ID)}}
	for range 4 {
		p.sleep(time.Second)
		s.orderRecovery(machines[2:], order)
	}
	healLink()
	return s.runRecovery(p, machines[2:], order).State == pb.Procedure_SUCCEEDED
}

// loseHistory is a first phase in which the primary loses commits that the standby has. An operator
// then promotes the standby, amid other faults, and possibly before the sites have met.
func (s *simulation) loseHistory(p *process, kind historyLossKind) {
	shipped := s.recordChangeBatches()
	p.sleep(2 * time.Second)
	isStoppedCopy := strings.HasSuffix(kind.name, stoppedCopySuffix)
	resumeStream := s.maybeStopLastStream(p)
	machines := s.listMachines(east)
	first := s.monitor.timelineOrder[0]
	cutAtCopy, epochAtCopy, shippedAtCopy := first.cut, first.epochs[len(first.epochs)-1].epoch, maps.Clone(shipped.upTo)
	backups := s.copyDisks(p, machines, isStoppedCopy)
	countAtCopy := len(s.history.transactionOrder)
	hasThirdNode := strings.HasPrefix(kind.name, majorityKindName)
	var wiped *machine
	if hasThirdNode && s.drawChance(0.4) {
		wiped = s.replaceReplicaIDs(p)
	}
	s.runWithCheckpoints(p)
	healLink := s.network.addRule(&networkRule{lossChance: 1, matches: isBetweenSites})
	// After a few seconds, the leaders pause their close records.
	p.sleep(drawElement(s, 0, 0, 4*time.Second))
	loss := s.stopPrimary(p, hasThirdNode)
	loss.shipped, loss.isStandbyPrefix = shipped, true
	for shard, received := range shipped.received {
		switch {
		case received.Epoch() <= epochAtCopy:
		case hasThirdNode && s.hasReplicaOutsideRollback(shard):
			loss.undecidedShards = append(loss.undecidedShards, kv.ShardID(shard))
		default:
			loss.isStandbyPrefix = false
		}
		loss.hasShippedSinceCopy = loss.hasShippedSinceCopy || received > shippedAtCopy[shard]
	}
	if kind.name != reinitializationKindName && kind.name != recoveryKindName {
		loss.commonEnd = cutAtCopy
		if !hasThirdNode {
			for _, backup := range backups {
				loss.copiedLogs = append(loss.copiedLogs, backup.Clone())
			}
		}
	}
	if !hasThirdNode {
		loss.uncopied = slices.Clone(s.history.transactionOrder[countAtCopy:])
	}
	resumeStream()
	s.logger.Info("losing history", "kind", kind.name)
	kind.inject(s, p, machines, backups)
	if kind.name == recoveryKindName {
		if loss.isStandbyPrefix = false; s.recoverFromMinority(p, machines, healLink) {
			s.counts["timeline by recovery"]++
			loss.survivor = east
		}
		s.repairHistory(p)
		return
	}
	if groups := s.listGroupsWithLostMajority(wiped); len(groups) > 0 {
		s.startProcess(func(p *process) { s.recoverLostMajorities(p, groups) })
	}
	hasSecondHistory := s.drawChance(0.6)
	if hasSecondHistory {
		s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY}, func(state *wire.SiteState) bool { return !state.IsLimitEnforced() })
		s.runWithCheckpoints(p)
		if s.drawChance(0.4) {
			s.returnThirdNode(p)
		}
	}
	if s.drawChance(0.2) {
		s.promoteSurvivor(p)
		healLink()
	} else {
		healLink()
		if hasSecondHistory && loss.endAbsence != nil && s.drawChance(0.6) {
			// The third node returns between the first contact of the sites and the fence.
			p.sleep(s.drawDuration(0, 3*s.scenario.linkLatency))
			loss.endAbsence()
		}
		if loss.isStandbyPrefix && s.continuesWithoutFence(p) {
			s.counts["standby with a prefix of both histories"]++
			loss.survivor = east
			return
		}
		s.requireFence(p)
	}
	s.returnThirdNode(p)
	s.repairHistory(p)
}

// maybeStopLastStream may leave one standby shard with a prefix of both histories.
// After a restart, no shard ships until that one has answered the history challenge, which takes an empty batch.
// So half of the stopped streams pass those, and the other shards' streams then get ahead.
func (s *simulation) maybeStopLastStream(p *process) (resume func()) {
	isStopped, passesEmptyBatches := s.drawChance(0.5), s.drawChance(0.5)
	defer p.sleep(pollInterval)
	return s.network.addRule(&networkRule{lossChance: 1, matches: func(_, _ *machine, message wire.Message) bool {
		batch, isBatch := message.(*wire.ChangeBatch)
		return isStopped && isBatch && (batch.UpTo > batch.After || !passesEmptyBatches) && int(batch.Shard) == s.scenario.deployment.ShardCount-1
	}})
}

// repairHistory makes the other site the survivor's standby. One of its nodes may miss that, and then needs row diffs.
func (s *simulation) repairHistory(p *process) {
	loss := s.faults.historyLoss
	if site := getOtherSite(loss.survivor); s.drawChance(0.4) && s.checkReplicas(site) == nil && len(s.listMachines(site)) >= safeReplicaCount {
		isolated := s.drawMachine(site)
		reconnect := sync.OnceFunc(s.isolateMachine(isolated))
		defer reconnect()
		if site == east {
			operator := s.startProcess(func(p *process) {
				s.waitUntilSoleAwaitedObserver(p, isolated)
				reconnect()
			})
			defer operator.stop()
		}
	}
	s.scenario.faultTime += s.now
	faults := s.startProcess(func(p *process) { s.injectFaultsOf(p, s.drawFaultKinds(transientFaultKinds)) })
	defer faults.stop()
	s.promoteSurvivor(p)
	s.repeatProcedure(p, getOtherSite(loss.survivor), &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}, func(state *wire.SiteState) bool {
		return state.Mode.Role.IsStandby() && len(state.Timelines) > 1
	})
	s.runWithCheckpoints(p)
	s.runWithCheckpoints(p)
}

// waitUntilSoleAwaitedObserver returns once the faults have ended, and all of west waits for observer alone.
// The failure model needs that wait only if no other external observer could vouch, so any other fails the run.
func (s *simulation) waitUntilSoleAwaitedObserver(p *process, observer *machine) {
	isUnblocked := func(m *machine) bool {
		return m.instance == nil || !slices.ContainsFunc(m.instance.node.StartGate.ListWaitingNodes(), func(node *pb.WaitingNode) bool {
			return node.Id == uint32(m.settings.ID) && slices.Equal(node.AwaitedObservers, []uint32{uint32(observer.settings.ID)})
		})
	}
	// A node also names a silent observer while the others' replies are in flight, so the wait must outlast the last fault.
	for sampleCount := 0; sampleCount < 2; {
		p.sleep(5 * time.Second)
		if sampleCount++; s.now < s.scenario.faultTime || slices.ContainsFunc(s.listMachines(west), isUnblocked) {
			sampleCount = 0
		}
	}
	for _, m := range s.listMachines(west) {
		if other := s.findExternalObserverWithStamp(m, observer); other != nil {
			s.fail("P3 restart", "node %d waits for node %d, although node %d has its stamp", m.settings.ID, observer.settings.ID, other.settings.ID)
		}
	}
	s.counts["wait for the only observer with a stamp"]++
}

// runWithCheckpoints lets the clients commit, sometimes for long enough that only rows remain of their transactions.
func (s *simulation) runWithCheckpoints(p *process) {
	p.sleep(s.drawDuration(500*time.Millisecond, 2*time.Second))
	for range drawElement(s, 0, 3) {
		s.skipped += 6 * time.Minute
		p.sleep(time.Second)
	}
}

// stopPrimary crashes the primary, and records what the standby has then. With sparesThirdNode, one node may keep its process.
func (s *simulation) stopPrimary(p *process, sparesThirdNode bool) *historyLoss {
	loss := &historyLoss{survivor: west, hasStoppedPrimary: true}
	for _, m := range s.listMachines(east) {
		if sparesThirdNode && uint32(m.settings.ID) == s.monitor.siteStates[east].Shards[0].Nodes[0] {
			loss.thirdNode, loss.endAbsence = m, sync.OnceFunc(s.startAbsence(m))
			loss.thirdInstance = m.instance
		} else {
			m.crash(true)
		}
	}
	p.sleep(4 * clientTimeout)
	loss.cut, loss.sequencerTerm = s.monitor.timelineOrder[0].cut, s.monitor.timelineOrder[0].sequencerTerm
	s.recordHistoryLoss(loss)
	return loss
}

func (s *simulation) recordHistoryLoss(loss *historyLoss) {
	loss.earlier, loss.timelines, loss.readCount = map[*transaction]*transaction{}, slices.Clone(s.monitor.timelineOrder), len(s.history.reads)
	loss.earlierIDs, loss.forgottenClocks = map[kv.TxnID]bool{}, map[kv.TxnID]time.Duration{}
	for _, t := range s.history.transactionOrder {
		loss.earlier[t], t.isFinal, loss.earlierIDs[t.id] = new(*t), true, true
	}
	loss.pinnedPoints, loss.clientTimelines = slices.Clone(s.history.pinnedPoints), maps.Clone(s.monitor.timelines)
	for _, line := range loss.timelines {
		line.completed, line.isSuperseded, line.isReplaced = 0, false, false
	}
	s.faults.historyLoss, s.faults.hasChangedRoles = loss, true
	loss.epochs, s.monitor.timelineOrder[0].epochs = s.monitor.timelineOrder[0].epochs, nil
	maps.DeleteFunc(s.monitor.seenVersions, func(seen siteVersion, _ bool) bool { return seen.site == east })
}

// continuesWithoutFence returns the third node, and reports whether the primary then regains its replicas without a fence.
func (s *simulation) continuesWithoutFence(p *process) bool {
	loss := s.faults.historyLoss
	s.returnThirdNode(p)
	p.sleep(maxDetectionTime)
	for deadline := s.now + recoveryTimeout; !loss.isFenced && s.now < deadline && s.checkReplicas(east) != nil; {
		p.sleep(pollInterval)
	}
	return !loss.isFenced && loss.isStandbyPrefix
}

func (s *simulation) requireFence(p *process) {
	loss := s.faults.historyLoss
	for deadline := s.now + maxDetectionTime; !loss.isFenced; p.sleep(pollInterval) {
		if s.now > deadline {
			s.fail("lost history", "the primary is not fenced %v after the link has returned: {%v}", maxDetectionTime, s.monitor.siteStates[east])
		}
	}
	// A recovery of lost majorities fences the site too, and continues it unless a shard finds other commits in the standby.
	isRecovering := func() bool {
		state := s.monitor.siteStates[east]
		return state.Fence.GetIsRecovery() && state.SiteProcedure.GetState() == pb.Procedure_RUNNING
	}
	for deadline := s.now + recoveryTimeout; isRecovering() && s.now < deadline; {
		p.sleep(pollInterval)
	}
	if len(s.monitor.siteStates[east].Timelines) > 1 {
		loss.survivor = east
	}
}

// promoteSurvivor promotes the standby, unless `node recover` has continued the primary.
func (s *simulation) promoteSurvivor(p *process) {
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}
	if s.monitor.siteStates[east].Fence.GetDiffersFromStandby() && len(s.monitor.timelineOrder) == 1 {
		if procedure := s.requestPromotion(p, s.drawMachine(east), true); procedure.GetState() == pb.Procedure_RUNNING {
			s.fail("lost history", "the primary has accepted its promotion: {%v}", procedure)
		}
	}
	s.repeatProcedure(p, s.faults.historyLoss.survivor, request, func(state *wire.SiteState) bool { return len(state.Timelines) > 1 })
}

// observeDivergence is called for a fence or a rollback because of different histories.
func (s *simulation) observeDivergence(m *machine, evidence wire.Message) {
	loss := s.faults.historyLoss
	state, _ := evidence.(*wire.SiteState)
	// `node recover` fences the site whatever the standby has.
	contradictsPrefix := loss != nil && loss.isStandbyPrefix && !loss.isFenced && len(s.monitor.timelineOrder) == 1 && !state.GetFence().GetIsRecovery()
	if loss == nil || contradictsPrefix && !loss.hasShippedSinceCopy {
		s.fail("false divergence", "the standby has no lost history, but node %d has sent {%v}", m.settings.ID, evidence)
	}
	loss.isFenced, loss.isStandbyPrefix = true, loss.isStandbyPrefix && !contradictsPrefix
}
