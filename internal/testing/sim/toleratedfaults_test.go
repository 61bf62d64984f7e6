package sim

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

const writeProgressCheck = "P6 writes beside a standby fault"

// toleratedFault disables the replicas of one standby node. heal must be safe to call twice.
type toleratedFault struct {
	name         string
	destroysDisk bool
	inject       func(o standbyOutage) (heal func())
}

var toleratedFaults = []toleratedFault{
	{"crash", false, func(o standbyOutage) func() {
		o.failed.crash(o.drawChance(0.5))
		return o.failed.start
	}},
	{"pause", false, func(o standbyOutage) func() {
		i := o.failed.instance
		i.pauseCount++
		return func() { i.pauseCount = 0 }
	}},
	{"isolation", false, func(o standbyOutage) func() { return o.isolateFromSite(o.failed) }},
	{"empty disk", true, func(o standbyOutage) func() {
		diskLoss{machine: o.failed, kind: diskWiped}.replaceDisk()
		o.failed.start()
		return o.holdRefills()
	}},
	{"no link to the primary", false, func(o standbyOutage) func() {
		return o.dropMessages(func(from, to *machine, message wire.Message) bool {
			return (from == o.failed || to == o.failed) && isBetweenSites(from, to, message)
		})
	}},
}

var stoppedNodeFaults, runningNodeFaults = toleratedFaults[:2], toleratedFaults[2:]

// requireCommitsForLagLimits requires an acknowledged write and a later cut in each of three lag limits. The first follows the elections.
func (o standbyOutage) requireCommitsForLagLimits() {
	lagLimit, keys := o.scenario.deployment.LagLimit.Duration, o.listKeysOfDifferentShards(paddingPrefix)
	o.process.sleep(max(lagLimit, 6*time.Second))
	for index := range 3 {
		site, _ := o.findSite(wire.Role_ROLE_PRIMARY)
		state, deadline := o.monitor.siteStates[site], o.now+lagLimit
		if !state.IsLimitEnforced() {
			o.logStatuses()
			o.fail(writeProgressCheck, "no site is a primary with an enforced lag limit")
		}
		timeline := o.monitor.timelines[state.Mode.Timeline]
		cut := timeline.cut
		isAcknowledged := o.tryPut(o.process, o.drawMachine(site), keys...) && o.now <= deadline
		if o.process.sleep(max(deadline-o.now, 0)); !isAcknowledged || timeline.cut == cut {
			o.logStatuses()
			o.fail(writeProgressCheck, "no write or no cut in lag limit %d, with the role %v and the outage logs %v", index+1, o.getState().Mode.Role, o.getState().OutageLogs)
		}
	}
}

// runToleratedFaults calls surround with the function that injects a fault, and then keeps the fault for three lag limits.
// Half of the runs in which all disks survive then lose the primary, so that no refill can hide a lost commit.
func runToleratedFaults(t *testing.T, faults []toleratedFault, surround func(o standbyOutage, inject func())) {
	t.Parallel()
	runSeeds(t, Options{standbyShapes: outageShapes}, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		o, fault := s.newStandbyOutage(p), faults[s.options.Seed%uint64(len(faults))]
		o.scenario.maxThinkTime = 300 * time.Millisecond
		surround(o, func() {
			s.logger.Info("injecting a tolerated fault", "kind", fault.name, "node", o.failed.settings.ID)
			s.faults.undos = append(s.faults.undos, fault.inject(o))
		})
		o.requireCommitsForLagLimits()
		if !fault.destroysDisk && o.getState().Mode.Role.IsStandby() && s.drawChance(0.5) {
			s.requirePromotionWithoutPrimary(p)
		}
	}, min(2*len(faults), max(len(faults), runtime.GOMAXPROCS(0))), loggedCutCountName)
}

func TestWritesOutlastStandbyFault(t *testing.T) {
	runToleratedFaults(t, toleratedFaults, func(_ standbyOutage, inject func()) { inject() })
}

// restartPrimary restarts one node of the primary or all of them, within 700 ms.
func (o standbyOutage) restartPrimary() {
	o.process.sleep(o.drawDuration(0, 700*time.Millisecond))
	machines := o.listMachines(east)
	restartAfter(o.process, o.drawDuration(0, time.Second), machines[:drawElement(o.simulation, 1, len(machines), len(machines))]...)
}

// restartBothSites restarts all nodes but the failed one, so no process remembers its replicas' history.
func (o standbyOutage) restartBothSites() {
	others := slices.DeleteFunc(o.listMachines(west), func(m *machine) bool { return m == o.failed })
	restartAfter(o.process, o.drawDuration(0, time.Second), append(others, o.listMachines(east)...)...)
}

// waitForOutageLogs returns once the logs have a cut.
func (o standbyOutage) waitForOutageLogs() {
	o.getHolder()
	o.waitForCondition(o.process, "a cut in the outage logs", func() bool {
		cut := o.monitor.timelineOrder[len(o.monitor.timelineOrder)-1].cut
		return uint64(cut) > max(o.getState().FindOpenOutageLog(0).GetStart(), o.getState().Mode.ForkTimestamp)
	})
}

func TestWritesOutlastStandbyFaultAtRestartOfOnePrimaryNode(t *testing.T) {
	runToleratedFaults(t, toleratedFaults, func(o standbyOutage, inject func()) {
		inject()
		o.process.sleep(o.drawDuration(0, 700*time.Millisecond))
		restartAfter(o.process, o.drawDuration(0, time.Second), o.listMachines(east)[0])
	})
}

func TestWritesOutlastStandbyFaultAtPrimaryRestart(t *testing.T) {
	runToleratedFaults(t, runningNodeFaults, func(o standbyOutage, inject func()) {
		inject()
		o.restartPrimary()
	})
}

func TestWritesOutlastStandbyFaultAtRestartOfBothSites(t *testing.T) {
	runToleratedFaults(t, runningNodeFaults, func(o standbyOutage, inject func()) {
		inject()
		o.restartBothSites()
	})
}

func TestRunningReplicaAnswersChallengeForEmptyOutageLog(t *testing.T) {
	runToleratedFaults(t, runningNodeFaults, func(o standbyOutage, inject func()) {
		allowStart := o.dropMessages(isOutageLogStart)
		inject()
		o.getHolder()
		restartAfter(o.process, 0, o.listMachines(east)...)
		allowStart()
	})
}

// restartBeforeOutageLogs restarts the first restartCount replicas of shard 0 in turn, its leader first, and delays the logs until the leaderships are balanced.
func (o standbyOutage) restartBeforeOutageLogs(inject func(), restartCount int) {
	defer o.dropMessages(isOutageLogStart)()
	inject()
	leader, followers := o.splitReplicasOfFirstShard()
	for _, m := range append([]*machine{leader}, followers...)[:restartCount] {
		o.restartMachineBeforeRebalance(m)
	}
}

// restartCleanlyBeforeOutageLogs drains the leader of shard 0 before its restart, so its disk has a vote for its successor.
func (o standbyOutage) restartCleanlyBeforeOutageLogs() {
	defer o.dropMessages(isOutageLogStart)()
	leader, _ := o.splitReplicasOfFirstShard()
	leader.instance.loops[actor.Agent].Post(leader.instance.node.Agent.StartDraining)
	o.process.sleep(time.Second)
	o.restartMachineBeforeRebalance(leader)
}

// restartMachineBeforeRebalance restarts m, and returns when the leaderships are balanced.
func (o standbyOutage) restartMachineBeforeRebalance(m *machine) {
	restartAfter(o.process, time.Second, m)
	o.process.sleep(6 * time.Second)
}

func TestUncheckedNodeLeavesOutageLogToItsLeader(t *testing.T) {
	runToleratedFaults(t, stoppedNodeFaults, func(o standbyOutage, inject func()) { o.restartBeforeOutageLogs(inject, 1) })
}

// These are the remaining cases of the tests above. Only the stopped node could show that the primary's disks were not reverted (O3).
func TestWritesOutlastStoppedStandbyNodeAtPrimaryRestart(t *testing.T) {
	t.Parallel()
	for _, fault := range stoppedNodeFaults {
		restartInTurn := func(o standbyOutage) { o.restartBeforeOutageLogs(func() {}, 2) }
		for _, restart := range []func(standbyOutage){
			standbyOutage.restartPrimary, standbyOutage.restartBothSites, restartInTurn, standbyOutage.restartCleanlyBeforeOutageLogs,
		} {
			knownissue.RequireFailure(t, "^"+writeProgressCheck+".*ROLE_STANDBY and the outage logs .id", checkSeeds(func(seed uint64) error {
				return checkScriptAlone(Options{Seed: seed, standbyShapes: outageShapes}, func(s *simulation, p *process) {
					o := s.newStandbyOutage(p)
					fault.inject(o)
					restart(o)
					o.requireCommitsForLagLimits()
				})
			}))
		}
	}
}

func TestOutageLogsOutlastPrimaryRestart(t *testing.T) {
	runToleratedFaults(t, toleratedFaults, func(o standbyOutage, inject func()) {
		inject()
		o.waitForOutageLogs()
		o.restartPrimary()
	})
}

func TestOutageLogsOutlastRestartOfBothSites(t *testing.T) {
	runToleratedFaults(t, toleratedFaults, func(o standbyOutage, inject func()) {
		inject()
		o.waitForOutageLogs()
		o.restartBothSites()
	})
}

// The fault strikes the old primary, which has one replica, once the other site has taken over.
func TestWritesOutlastStandbyFaultAtSwitchover(t *testing.T) {
	runToleratedFaults(t, toleratedFaults[:3], func(o standbyOutage, inject func()) {
		o.requireProcedure(o.process, o.machines[0], pb.ProcedureKind_SWITCHOVER)
		o.process.sleep(2 * time.Second)
		o.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER})
		o.waitForCondition(o.process, "the takeover", func() bool { return o.monitor.siteStates[east].Mode.Role == wire.Role_ROLE_PRIMARY })
		o.process.sleep(o.drawDuration(0, 3*o.scenario.linkLatency))
		inject()
	})
}

// recoverPrimary wipes two replicas of shard 0 while the link is down, so that the survivor needs no commit from the standby.
func (o standbyOutage) recoverPrimary() {
	o.faults.clientsPausedUntil = math.MaxInt64
	heal := o.dropMessages(isBetweenSites)
	o.process.sleep(time.Second)
	leader, followers := o.splitReplicasOfFirstShard()
	order, survivors := o.wipeMachines([]*machine{leader, followers[0]})
	o.recordHistoryLoss(&historyLoss{survivor: east})
	heal()
	o.requireRecovery(o.process, survivors, order)
	o.startLostNodes(order)
	o.faults.clientsPausedUntil = 0
}

// `node recover` refuses if the standby's control leader is the node without a link, because nobody reports the cut.
func TestWritesOutlastStandbyFaultBeforeRecovery(t *testing.T) {
	runToleratedFaults(t, toleratedFaults[:4], func(o standbyOutage, inject func()) {
		inject()
		o.process.sleep(drawElement(o.simulation, 0, 4*time.Second, 4*time.Second))
		o.recoverPrimary()
	})
}

func TestWritesOutlastStandbyFaultAfterRecovery(t *testing.T) {
	runToleratedFaults(t, toleratedFaults, func(o standbyOutage, inject func()) {
		o.startProcess(func(p *process) {
			o.waitForEast(p, "the fork", func(state *wire.SiteState) bool { return len(state.Timelines) > 1 })
			p.sleep(o.drawDuration(0, 3*o.scenario.linkLatency))
			inject()
		})
		o.recoverPrimary()
	})
}

func TestReturningReplicaReadsOutageLogsOfBothTimelines(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.crashUntilPrimaryLoss(o.failed)
		o.process.sleep(4 * time.Second)
		o.recoverPrimary()
		o.requirePut(o.process, o.machines[0], o.findKeyOfFirstShard(paddingPrefix))
		o.process.sleep(2 * time.Second)
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestEvacuationOutlastsRecovery(t *testing.T) {
	runOutageScript(t, Options{rereplicationDelay: 2 * time.Second}, func(o standbyOutage) {
		allowRefills := o.holdRefills()
		o.crashUntilPrimaryLoss(o.failed)
		o.process.sleep(o.drawDuration(time.Second, 8*time.Second))
		o.recoverPrimary()
		allowRefills()
		o.waitForEvacuation(o.failed)
		o.waitForCatchUp()
		o.requireMovingCut()
	})
}

// The primary's checkpoints have passed the restored disk, so its replicas need refills.
func TestWritesOutlastRestoredStandbyDisk(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		backup := o.failed.disk.clone()
		for range 4 {
			o.requirePut(o.process, o.machines[0], o.findKeyOfFirstShard(paddingPrefix))
			o.skipped += 6 * time.Minute
			o.process.sleep(2 * time.Second)
		}
		defer o.holdRefills()()
		if startFromBackups([]*machine{o.failed}, diskRestored, []*disk{backup}); o.options.Seed%2 == 0 {
			restartAfter(o.process, 0, o.listMachines(east)...)
		}
		if o.requireCommitsForLagLimits(); len(o.getState().OutageLogs) == 0 {
			o.fail("setup", "the restored node has caught up without a refill")
		}
	})
}

// The isolated node gets the fenced state, and the site's later ones, without the last cut of its timeline.
func TestReplicaWithOutdatedCutReadsOutageLogsBeforeItsMode(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		var states []*wire.SiteState
		o.faults.undos = append(o.faults.undos, o.isolateFromSite(o.failed), o.dropMessages(func(_, _ *machine, _ wire.Message) bool {
			state := o.getState()
			if len(states) < 2 && state.Mode.Version > 1 && (len(states) == 0 || state.Mode.Timeline != states[0].Mode.Timeline) {
				states = append(states, state)
			}
			return false
		}))
		o.process.sleep(4 * time.Second)
		o.recoverPrimary()
		o.waitForCondition(o.process, "the standby's fork", func() bool { return len(states) == 2 })
		for _, state := range states {
			o.failed.instance.deliver(o.getHolder().settings.ID, &wire.SiteUpdate{State: state})
			o.process.sleep(time.Second)
		}
		o.requirePromotionWithoutPrimary(o.process)
	})
}
