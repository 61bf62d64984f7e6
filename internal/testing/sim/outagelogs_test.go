package sim

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

var outageShapes = []siteShape{{3, 1}, {3, 1}, {4, 1}, {5, 1}}

// outageFaultKinds last long enough for outage logs.
var outageFaultKinds = []faultKind{
	{"standby node crash", func(s *simulation) bool {
		m := s.drawMachine(west)
		m.crash(s.drawChance(0.5))
		s.scheduleUndoAfter(s.drawOutageTime(), m.start)
		return true
	}},
	{"standby node isolation", func(s *simulation) bool {
		s.scheduleUndoAfter(s.drawOutageTime(), s.isolateFromSite(s.drawMachine(west)))
		return true
	}},
}

func (s *simulation) drawOutageTime() time.Duration {
	return s.drawDuration(time.Second/2, 6*time.Second)
}

// isolateFromSite leaves m connected to the other site.
func (s *simulation) isolateFromSite(m *machine) (heal func()) {
	return s.dropMessages(func(from, to *machine, _ wire.Message) bool {
		return (from == m || to == m) && from.settings.Site == to.settings.Site
	})
}

func (s *simulation) injectFaultsAmidOutages(p *process, candidates []faultKind) {
	kinds := s.drawFaultKinds(candidates)
	s.scenario.faultTime += 4 * time.Second
	p.sleep(2 * time.Second)
	s.injectFault(drawElement(s, outageFaultKinds...))
	s.injectFaultsOf(p, append(kinds, drawElement(s, outageFaultKinds...)))
}

func TestStandbyOutages(t *testing.T) {
	script := func(s *simulation, p *process) { s.injectFaultsAmidOutages(p, faultKinds) }
	runSeeds(t, Options{standbyShapes: outageShapes, watchesFeed: true}, script, min(40, 4*runtime.GOMAXPROCS(0)), loggedCutCountName, outagePageCountName)
}

func TestStandbyEvacuations(t *testing.T) {
	script := func(s *simulation, p *process) { s.injectFaultsAmidOutages(p, transientFaultKinds) }
	runSeeds(t, Options{standbyShapes: outageShapes, rereplicationDelay: time.Second}, script, 16, loggedCutCountName, "re-replication")
}

// standbyOutage is a script's view of the standby node that has shard 0.
type standbyOutage struct {
	*simulation
	process *process
	failed  *machine
	// initialRefusalCount is countRefusals before the fault.
	initialRefusalCount uint64
}

// runOutageScript starts script in a healthy deployment.
func runOutageScript(t *testing.T, options Options, script func(standbyOutage)) {
	t.Parallel()
	if options.standbyShapes == nil {
		options.standbyShapes = []siteShape{{3, 1}}
	}
	runSeeds(t, options, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		script(s.newStandbyOutage(p))
	}, 3)
}

func (s *simulation) newStandbyOutage(p *process) standbyOutage {
	o := standbyOutage{simulation: s, process: p}
	o.failed, o.initialRefusalCount = s.findMachineByID(kv.NodeID(o.getState().Shards[0].Nodes[0])), o.countRefusals()
	return o
}

func (o standbyOutage) getState() *wire.SiteState { return o.monitor.siteStates[west] }

func (o standbyOutage) getHolder() *machine {
	o.waitForCondition(o.process, "an outage log", func() bool { return o.getState().FindOpenOutageLog(0) != nil })
	return o.findMachineByID(kv.NodeID(o.getState().FindOpenOutageLog(0).Holder))
}

func (o standbyOutage) countRefusals() (count uint64) {
	for _, m := range o.listMachines(east) {
		stats := m.instance.node.Gateway.GetStats()
		count += stats.LagRefusalCount.Load() + stats.BacklogRefusalCount.Load()
	}
	return count
}

// requireNoRefusals applies to the default lag limit. The detection of a silent control leader and the election can exceed a lower one.
func (o standbyOutage) requireNoRefusals() {
	if count := o.countRefusals() - o.initialRefusalCount; count > 0 && o.scenario.deployment.LagLimit.Duration >= 10*time.Second {
		o.fail("refused writes", "the primary has refused %d writes for the standby's lag", count)
	}
	o.requireMovingCut()
}

func (o standbyOutage) requireMovingCut() {
	t := o.monitor.timelineOrder[len(o.monitor.timelineOrder)-1]
	visibleCut := t.visibleCut
	o.waitForCondition(o.process, "a later visible cut", func() bool { return t.visibleCut > visibleCut })
}

func (o standbyOutage) sleepPastLagLimit() {
	o.process.sleep(o.scenario.deployment.LagLimit.Duration + 2*time.Second)
}

func (o standbyOutage) waitForCatchUp() {
	o.waitForCondition(o.process, "the deletion of the outage logs", func() bool {
		hasLog := func(m *machine) bool { return m.instance != nil && m.measureOutageLogs() > 0 }
		return len(o.getState().OutageLogs) == 0 && !slices.ContainsFunc(o.listMachines(west), hasLog)
	})
}

func (o standbyOutage) crashPrimary() {
	for _, m := range o.listMachines(east) {
		m.crash(false)
		o.faults.undos = append(o.faults.undos, m.start)
	}
}

func (o standbyOutage) requireRefusal(m *machine, kind pb.ProcedureKind) {
	if procedure := o.runProcedure(o.process, m, kind); procedure.GetState() == pb.Procedure_SUCCEEDED || procedure.GetId() != 0 {
		o.fail("procedure", "%v has started with outage logs: {%v}", kind, procedure)
	}
}

const refillCountName = "row diff response between sites"

func TestReturningStandbyNodeReadsOutageLogs(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.failed.crash(false)
		o.sleepPastLagLimit()
		o.failed.start()
		o.waitForCatchUp()
		if o.requireNoRefusals(); o.counts[refillCountName] > 0 {
			o.fail("P9 catch-up", "the node has fetched rows from the primary")
		}
	})
}

func TestIsolatedStandbyNodeLosesItsStreams(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		heal := o.isolateFromSite(o.failed)
		o.process.sleep(3 * time.Second)
		removeCheck := o.dropMessages(func(_, to *machine, message wire.Message) bool {
			if batch, _ := message.(*wire.ChangeBatch); to == o.failed && batch.GetUpTo() > batch.GetAfter() {
				o.fail("fencing", "the isolated node gets a batch of shard %d", batch.Shard)
			}
			return false
		})
		o.sleepPastLagLimit()
		removeCheck()
		heal()
		o.waitForCatchUp()
		o.requireNoRefusals()
	})
}

func TestWipedStandbyNodeRefillsBesideOutageLogs(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		allowRefills := o.dropMessages(func(_, _ *machine, message wire.Message) bool { return isMessageOfType[*wire.DiffResponse](message) })
		diskLoss{machine: o.failed, kind: diskWiped}.replaceDisk()
		o.process.sleep(2 * time.Second)
		o.failed.start()
		o.sleepPastLagLimit()
		allowRefills()
		o.waitForCatchUp()
		o.requireNoRefusals()
	})
}

func TestEvacuatedStandbyIsPromoted(t *testing.T) {
	runOutageScript(t, Options{rereplicationDelay: 3 * time.Second}, func(o standbyOutage) {
		o.failed.crash(false)
		survivor := o.getHolder()
		o.sleepPastLagLimit()
		o.waitForCatchUp()
		o.requireNoRefusals()
		o.crashPrimary()
		o.requireProcedure(o.process, survivor, pb.ProcedureKind_PROMOTE)
		o.failed.start()
	})
}

func TestEvacuatedNodeReturnsFromIsolation(t *testing.T) {
	runOutageScript(t, Options{rereplicationDelay: 3 * time.Second}, func(o standbyOutage) {
		heal := o.isolateFromSite(o.failed)
		o.sleepPastLagLimit()
		o.waitForCatchUp()
		heal()
		o.sleepPastLagLimit()
		o.requireNoRefusals()
	})
}

func TestReturningDiskMakesStandbyPromotableWithoutPrimary(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.failed.crash(false)
		survivor := o.getHolder()
		o.process.sleep(3 * time.Second)
		o.requireRefusal(o.listMachines(east)[0], pb.ProcedureKind_SWITCHOVER)
		o.crashPrimary()
		allowPages := o.dropMessages(func(_, _ *machine, message wire.Message) bool { return isMessageOfType[*wire.OutageLogPage](message) })
		o.failed.start()
		o.process.sleep(5 * time.Second)
		o.requireRefusal(survivor, pb.ProcedureKind_PROMOTE)
		allowPages()
		o.waitForCatchUp()
		o.requireProcedure(o.process, survivor, pb.ProcedureKind_PROMOTE)
	})
}

func (m *machine) deleteOutageLogs() {
	segments, _ := m.disk.engine.ListOutageSegments()
	for _, segment := range segments {
		_ = m.disk.engine.DeleteOutageSegment(segment.OutageSegmentID)
	}
}

func isOutageLogStart(_, _ *machine, message wire.Message) bool {
	ack, _ := message.(*wire.StreamAck)
	return ack.GetStartsOutageLog()
}

// The isolated replica regains the stream while the holder is down, and passes the cut with batches that no log can confirm.
func TestReplicaAboveCutRefillsAfterLostOutageLog(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		heal := o.isolateFromSite(o.failed)
		holder := o.getHolder()
		o.process.sleep(time.Second)
		holder.crash(true)
		holder.deleteOutageLogs()
		allowStart := o.dropMessages(isOutageLogStart)
		o.process.sleep(3 * time.Second)
		holder.start()
		heal()
		o.waitForCatchUp()
		allowStart()
		o.requireMovingCut()
	})
}

func TestOutageLogOutlastsItsHolder(t *testing.T) {
	for name, isWiped := range map[string]bool{"restarted": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			runOutageScript(t, Options{}, func(o standbyOutage) {
				o.failed.crash(true)
				holder := o.getHolder()
				o.process.sleep(2 * time.Second)
				if holder.crash(true); isWiped {
					holder.deleteOutageLogs()
				}
				holder.start()
				o.sleepPastLagLimit()
				if logs := o.getState().ListOutageLogs(0); len(logs) > 1 != isWiped {
					o.fail(outageLogCheck, "shard 0 has the logs %v", logs)
				}
				o.failed.start()
				o.waitForCatchUp()
				o.requireNoRefusals()
			})
		})
	}
}

func TestOutageLogBudgetRefusesWrites(t *testing.T) {
	for name, budgetBytes := range map[string]uint64{"zero": 0, "small": 4 << 10} {
		t.Run(name, func(t *testing.T) {
			runOutageScript(t, Options{outageLogBytes: &budgetBytes}, func(o standbyOutage) {
				o.failed.crash(true)
				o.process.sleep(3 * time.Second)
				o.sleepPastLagLimit()
				if o.countRefusals() == o.initialRefusalCount || len(o.getState().OutageLogs) > 0 != (budgetBytes > 0) {
					o.fail("budget", "%d writes were refused, and the logs are %v", o.countRefusals()-o.initialRefusalCount, o.getState().OutageLogs)
				}
				o.failed.start()
				o.waitForCatchUp()
			})
		})
	}
}

// Only the dead node has batches of the history that the primary has lost, so the cut continues with the resumed one.
func TestReturningReplicaRollsBackBatchesOfLostHistory(t *testing.T) {
	runMemoryResume(t, func(s *simulation, p *process) {
		s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			batch, _ := message.(*wire.ChangeBatch)
			return batch.GetShard() != 0
		})
		p.sleep(lostDuration)
	}, func(s, original *simulation, p *process) {
		s.findFirstLostCommit(original, s.writesShard0)
		o, hasExported := s.newStandbyOutage(p), false
		p.sleep(overtakingDuration)
		for _, m := range s.listMachines(west) {
			if m != o.failed {
				m.start()
			}
		}
		o.getHolder()
		p.sleep(3 * time.Second)
		// The replica learns the cut before the state.
		stateTime := s.now + 2*time.Second
		s.dropMessages(func(_, to *machine, message wire.Message) bool {
			result, _ := message.(*wire.FetchLostResult)
			hasExported = hasExported || len(result.GetLost()) > 0
			update, _ := message.(*wire.SiteUpdate)
			entries, _ := message.(*wire.Raft)
			return to == o.failed && s.now < stateTime && (update.GetState() != nil || len(entries.GetEntries()) > 0 || isMessageOfType[*wire.ControlSnapshot](message))
		})
		o.failed.start()
		o.waitForCatchUp()
		o.requireMovingCut()
		s.waitForCondition(p, "the export of the lost batches", func() bool { return hasExported })
	})
}

// With one shard, only the dead node could tell that the primary has lost confirmed commits.
func TestRolledBackPrimaryStartsNoOutageLog(t *testing.T) {
	runOutageScript(t, Options{shardCount: 1}, func(o standbyOutage) {
		backups := o.copyDisks(o.process, o.listMachines(east), false)
		o.requirePut(o.process, o.machines[0], o.findKeyOfFirstShard(paddingPrefix))
		o.process.sleep(time.Second)
		allowStart := o.dropMessages(isOutageLogStart)
		o.failed.crash(true)
		holder := o.getHolder()
		o.faults.clientsPausedUntil = math.MaxInt64
		o.recordHistoryLoss(&historyLoss{survivor: west})
		startFromBackups(o.listMachines(east), diskRolledBack, backups)
		// The primary first closes the timestamps that it has lost.
		o.process.sleep(3 * time.Second)
		allowStart()
		if o.process.sleep(5 * time.Second); holder.measureOutageLogs() > 0 {
			o.fail("H3 challenge", "the primary ships shard 0, although it lacks commits of the dead node")
		}
		o.failed.start()
		o.waitForEast(o.process, "the fence", func(state *wire.SiteState) bool { return state.Fence.GetCause() == wire.Fence_LOST_HISTORY })
		panic(endOfScript)
	})
}

// The disks match the cut, but they may be copies, and the dead node may have later commits that they lack.
func TestUncheckedPrimaryStartsNoOutageLog(t *testing.T) {
	runOutageScript(t, Options{shardCount: 1}, func(o standbyOutage) {
		allowStart := o.dropMessages(isOutageLogStart)
		o.failed.crash(true)
		holder := o.getHolder()
		o.crashPrimary()
		kind := []string{diskRestored, diskRolledBack}[o.options.Seed%2]
		startFromBackups(o.listMachines(east), kind, o.copyDisks(o.process, o.listMachines(east), false))
		allowStart()
		if o.process.sleep(8 * time.Second); holder.measureOutageLogs() > 0 {
			o.fail("H3 challenge", "the primary ships shard 0 from disks that are %s, although the dead node has not checked it", kind)
		}
		o.failed.start()
		o.waitForCatchUp()
	})
}

func TestReplicaThatFallsBehindItsOutageLogThrottlesWrites(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.failed.crash(true)
		o.process.sleep(3 * time.Second)
		// Each request is answered with one batch, and only every fourth one.
		requestCount := 0
		heal := o.dropMessages(func(from, to *machine, message wire.Message) bool {
			page, isPage := message.(*wire.OutageLogPage)
			if isPage && page.Shard == 0 {
				if requestCount++; requestCount%4 == 1 {
					page = page.CloneVT()
					page.Batches = page.Batches[:1]
					to.instance.deliver(from.settings.ID, page)
				}
			}
			return isPage && page.Shard == 0
		})
		o.failed.start()
		refusalCount := o.countRefusals()
		o.process.sleep(20 * time.Second)
		if o.sleepPastLagLimit(); o.countRefusals() == refusalCount {
			o.fail("P6 lag", "the primary has refused no write, although a running replica falls ever further behind")
		}
		heal()
		o.waitForCatchUp()
	})
}

func TestDetachmentExportsOutageLogs(t *testing.T) {
	for _, name := range []string{"short outage", "long outage", "lost disk"} {
		t.Run(name, func(t *testing.T) {
			runOutageScript(t, Options{}, func(o standbyOutage) {
				o.failed.crash(true)
				if o.process.sleep(3 * time.Second); name == "long outage" {
					o.runWithCheckpoints(o.process)
				}
				cut, disks := o.monitor.timelineOrder[0].cut, []*disk(nil)
				for _, m := range o.listMachines(west) {
					if m != o.failed || name != "lost disk" {
						disks = append(disks, m.disk.clone())
					}
				}
				start := kv.Timestamp(o.getState().FindOpenOutageLog(0).Start)
				o.checkDetachment(disks, func(t *transaction) bool { return start < t.commitTimestamp && t.commitTimestamp <= cut })
				panic(endOfScript)
			})
		})
	}
}

func TestEvacuatedReplicaDoesNotFollowPromotion(t *testing.T) {
	runOutageScript(t, Options{rereplicationDelay: 3 * time.Second}, func(o standbyOutage) {
		heal := o.dropMessages(func(from, to *machine, _ wire.Message) bool { return from == o.failed || to == o.failed })
		survivor := o.getHolder()
		o.sleepPastLagLimit()
		o.waitForCatchUp()
		o.requireProcedure(o.process, survivor, pb.ProcedureKind_PROMOTE)
		// The shard's new replica does not answer.
		allowReports := o.dropMessages(func(from, to *machine, message wire.Message) bool {
			if leaders, _ := message.(*wire.Leaders); from == o.failed && o.haveWorkersPrimaryState(from) && slices.Contains(leaders.GetShards(), 0) {
				o.fail("P10 second group", "the evacuated node leads shard 0 of the promoted site")
			}
			return to == o.failed && wire.GetShard(message) == 0 && isMessageOfType[*wire.LogReport](message)
		})
		heal()
		o.process.sleep(5 * time.Second)
		allowReports()
	})
}

// haveWorkersPrimaryState is false while a worker of m can still be handling an event that precedes the agent's state.
func (s *simulation) haveWorkersPrimaryState(m *machine) bool {
	isState := func(event loopEvent) bool { return isMessageOfType[*wire.SiteState](event.message) }
	return s.monitor.nodeStates[m.settings.ID].Mode.Role.IsPrimary() && !slices.ContainsFunc(m.instance.loops[actor.FirstWorker:], func(l *loop) bool {
		return slices.ContainsFunc(l.mailbox, isState) || slices.ContainsFunc(l.spare, isState)
	})
}
