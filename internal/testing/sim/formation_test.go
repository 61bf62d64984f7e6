package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// With 7 shards, the second node leads the control group after the first, and another one gets shard 0. Only messages between nodes can be dropped.
var evacuationOptions = Options{rereplicationDelay: 2 * time.Second, standbyShapes: []siteShape{{5, 1}}, shardCount: 7}

// crashUntilPrimaryLoss stops m until requirePromotionWithoutPrimary or the end of the script.
func (o standbyOutage) crashUntilPrimaryLoss(m *machine) {
	m.crash(false)
	o.faults.undos = append(o.faults.undos, m.start)
}

func (o standbyOutage) getHost() *machine {
	return o.findMachineByID(kv.NodeID(o.getState().Shards[0].Nodes[0]))
}

func (o standbyOutage) waitForEvacuation(m *machine) {
	o.waitForCondition(o.process, "the end of an evacuation", func() bool {
		state := o.getState()
		isOnMachine := func(group *wire.Placement) bool { return slices.Contains(group.Nodes, uint32(m.settings.ID)) }
		return state.MembershipTarget == nil && len(state.OutageLogs) == 0 && !slices.ContainsFunc(state.Shards, isOnMachine)
	})
}

// holdFormationRequest returns once shard 0 has staged rows. No request of it arrives until allow, except by deliver, which passes the first to every node.
func (o standbyOutage) holdFormationRequest() (deliver, allow func()) {
	var held *wire.FormationRequest
	allow = o.dropMessages(func(_, _ *machine, message wire.Message) bool {
		request, _ := message.(*wire.FormationRequest)
		if held == nil && request != nil && request.Formation.Shard == 0 {
			held = request
		}
		return request != nil && request.Formation.Shard == 0
	})
	o.waitForCondition(o.process, "a request for a formation", func() bool { return held != nil })
	return func() {
		for _, m := range o.listMachines(west) {
			if m.instance != nil {
				m.instance.deliver(kv.NodeOfReplica(held.Formation.Founder), held)
			}
		}
	}, allow
}

func (m *machine) restartWithoutOutageLogs() {
	m.crash(true)
	m.deleteOutageLogs()
	m.start()
}

func (o standbyOutage) getOutageLogStatus() *pb.OutageLogStatus {
	return o.getHolder().instance.node.Agent.GetStatus().GetStandby().GetOutageLogs()
}

// The first node returns while the shard's current replica is down, and leads its old group.
func TestEvacuatedNodeReturnsDuringSecondOutage(t *testing.T) {
	runOutageScript(t, evacuationOptions, func(o standbyOutage) {
		o.failed.crash(false)
		o.waitForEvacuation(o.failed)
		current := o.getHost()
		o.crashUntilPrimaryLoss(current)
		o.failed.start()
		o.waitForEvacuation(current)
		o.requireMovingCut()
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestSecondEvacuationDoesNotAwaitFirstNode(t *testing.T) {
	runOutageScript(t, evacuationOptions, func(o standbyOutage) {
		o.crashUntilPrimaryLoss(o.failed)
		o.waitForEvacuation(o.failed)
		current := o.getHost()
		o.crashUntilPrimaryLoss(current)
		o.waitForEvacuation(current)
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestNodeReturnsAsItsShardIsReformed(t *testing.T) {
	for name, crashesFounder := range map[string]bool{"running founder": false, "crashed founder": true} {
		t.Run(name, func(t *testing.T) {
			runOutageScript(t, evacuationOptions, func(o standbyOutage) {
				o.faults.undos = append(o.faults.undos, o.isolateFromSite(o.failed))
				_, allow := o.holdFormationRequest()
				o.process.sleep(time.Second)
				allow()
				o.waitForCondition(o.process, "the record of a formation", func() bool { return o.getState().FindFormation(0) != nil })
				if crashesFounder {
					o.crashUntilPrimaryLoss(o.getHost())
				}
				o.requirePromotionWithoutPrimary(o.process)
			})
		})
	}
}

func TestFormationRequestEndsWithItsState(t *testing.T) {
	runOutageScript(t, evacuationOptions, func(o standbyOutage) {
		o.failed.crash(false)
		deliver, _ := o.holdFormationRequest()
		o.failed.start()
		o.waitForCatchUp()
		// The request is not older than a log that is open now.
		o.crashUntilPrimaryLoss(o.failed)
		o.getHolder()
		deliver()
		o.process.sleep(200 * time.Millisecond)
		o.requirePromotionWithoutPrimary(o.process)
	})
}

// The evacuated node counts as dead, but follows the cut and reads the outage log beyond the staged rows.
func TestOldReplicaReleasesNoLogDuringEvacuation(t *testing.T) {
	runOutageScript(t, evacuationOptions, func(o standbyOutage) {
		o.scenario.paddingBytes = 4 << 10
		o.faults.undos = append(o.faults.undos, o.dropMessages(func(from, to *machine, message wire.Message) bool {
			return from == o.failed && to != from && !isMessageOfType[*wire.OutageLogRequest](message)
		}))
		_, allow := o.holdFormationRequest()
		o.process.sleep(4 * time.Second)
		allow()
		o.waitForCondition(o.process, "the record of a formation", func() bool { return o.getState().FindFormation(0) != nil })
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestRemovalAwaitsOutageLog(t *testing.T) {
	runOutageScript(t, Options{standbyShapes: []siteShape{{5, 1}}}, func(o standbyOutage) {
		o.crashUntilPrimaryLoss(o.failed)
		holder := o.getHolder()
		for o.getState().MembershipTarget == nil {
			o.startRemoval(holder)
			o.process.sleep(100 * time.Millisecond)
		}
		o.process.sleep(8 * time.Second)
		o.requirePromotionWithoutPrimary(o.process)
	})
}

// stallOutageLogs leaves the failed node down, and a primary that has none of the commits that follow the cut.
func (o standbyOutage) stallOutageLogs() {
	allowRefills := o.dropMessages(func(_, _ *machine, message wire.Message) bool { return isMessageOfType[*wire.DiffRequest](message) })
	o.checkpointAboveCut(o.process, func() {
		o.crashUntilPrimaryLoss(o.failed)
		o.getHolder()
		o.process.sleep(time.Second)
	})
	allowRefills()
}

func TestEvacuationKeepsStalledCut(t *testing.T) {
	runOutageScript(t, Options{rereplicationDelay: 2 * time.Second, shardCount: 2}, func(o standbyOutage) {
		o.stallOutageLogs()
		for deadline := o.now + 8*time.Second; o.now < deadline && o.getState().FindFormation(0) == nil; {
			o.process.sleep(time.Millisecond)
		}
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestForcedRemovalEndsStalledEvacuation(t *testing.T) {
	runOutageScript(t, Options{rereplicationDelay: 2 * time.Second, shardCount: 2}, func(o standbyOutage) {
		o.stallOutageLogs()
		o.process.sleep(8 * time.Second)
		failedID := uint32(o.failed.settings.ID)
		if status := o.getOutageLogStatus(); !status.GetStalled() || !slices.Equal(status.DeadNodes, []uint32{failedID}) {
			o.fail("status", "the outage logs are {%v}, expected a stall that names node %d", status, failedID)
		}
		o.runRequest(o.process, o.getHolder(), &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Force: true, Nodes: []*pb.NodeDescription{{Id: failedID}}})
		o.waitForEvacuation(o.failed)
		o.requireMovingCut()
	})
}

func TestSilentHolderKeepsStalledCut(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.stallOutageLogs()
		o.faults.undos = append(o.faults.undos, o.dropMessages(func(_, _ *machine, message wire.Message) bool { return isMessageOfType[*wire.OutageLogPage](message) }))
		o.failed.start()
		o.waitForCondition(o.process, "a refill", func() bool { return o.counts[refillCountName] > 0 })
		o.process.sleep(400 * time.Millisecond)
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestLostOutageLogBelowStalledCutIsRefilled(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.stallOutageLogs()
		o.getHolder().restartWithoutOutageLogs()
		o.failed.start()
		o.waitForCatchUp()
		o.requireMovingCut()
	})
}

func TestDamagedOutageLogIsNamed(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.failed.crash(false)
		holder := o.getHolder()
		o.process.sleep(2 * time.Second)
		o.crashPrimary()
		o.process.sleep(time.Second)
		holder.restartWithoutOutageLogs()
		o.failed.start()
		o.waitForCondition(o.process, "the status of a damaged log", func() bool { return slices.Contains(o.getOutageLogStatus().GetDamagedShards(), 0) })
		if procedure := o.runProcedure(o.process, holder, pb.ProcedureKind_PROMOTE); !strings.Contains(procedure.GetMessage(), "damaged") {
			o.fail("procedure", "the promotion has ended as {%v}, expected a refusal that names the damage", procedure)
		}
	})
}

func TestEvacuationAwaitsVersion5(t *testing.T) {
	options := evacuationOptions
	options.initialBinaryVersion = version.V4
	runOutageScript(t, options, func(o standbyOutage) {
		o.crashUntilPrimaryLoss(o.failed)
		if o.process.sleep(8 * time.Second); o.getHost() != o.failed {
			o.fail("version", "shard 0 has moved to node %d without a recorded formation", o.getHost().settings.ID)
		}
	})
}

// The only host of a re-formed shard gets the disk back that it had before the formation. Its replica must continue the shard.
func TestRevertedOnlyHostReplacesLostFormation(t *testing.T) {
	runOutageScript(t, evacuationOptions, func(o standbyOutage) {
		o.failed.crash(true)
		oldDisk := o.failed.disk.clone()
		diskLoss{machine: o.failed, kind: diskWiped}.replaceDisk()
		o.failed.start()
		o.waitForCondition(o.process, "a formation", func() bool { return o.getState().FindFormation(0).GetTerm() != 0 })
		o.process.sleep(3 * time.Second)
		lostTerm := o.getState().FindFormation(0).Term
		diskLoss{machine: o.failed, kind: diskRolledBack, backup: oldDisk}.replaceDisk()
		o.failed.start()
		o.waitForCondition(o.process, "the next formation", func() bool { return o.getState().FindFormation(0).Term > lostTerm })
		o.waitForCatchUp()
		o.requireMovingCut()
	})
}

var noOutageLogOptions = Options{outageLogBytes: new(uint64(0)), shardCount: 3}

// startRemovalOfFailedNode returns once the standby has accepted the request.
func (o standbyOutage) startRemovalOfFailedNode(isForced bool) {
	for deadline := o.now + recoveryTimeout; ; o.process.sleep(time.Second) {
		if target := o.getState().MembershipTarget; len(target.GetLost()) > 0 && target.RequiresStagedRefills != isForced || o.getState().IsRemoved(o.failed.settings.ID) {
			return
		}
		if o.now > deadline {
			o.fail("removal", "the removal of node %d has not started", o.failed.settings.ID)
		}
		o.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Force: isForced, Nodes: o.failed.describe()})
	}
}

// startRemovalAboveCut removes the dead node while the primary has only rows above the cut.
func (o standbyOutage) startRemovalAboveCut() {
	o.checkpointAboveCut(o.process, func() { o.crashUntilPrimaryLoss(o.failed) })
	o.startRemovalOfFailedNode(false)
}

func TestRemovalWithoutOutageLogsKeepsStalledCut(t *testing.T) {
	runOutageScript(t, noOutageLogOptions, func(o standbyOutage) {
		o.startRemovalAboveCut()
		for deadline := o.now + 8*time.Second; o.now < deadline && o.getState().FindFormation(0) == nil; {
			o.process.sleep(time.Millisecond)
		}
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestForcedRemovalWithoutOutageLogsGivesUpStalledCut(t *testing.T) {
	runOutageScript(t, noOutageLogOptions, func(o standbyOutage) {
		o.startRemovalAboveCut()
		o.process.sleep(5 * time.Second)
		o.startRemovalOfFailedNode(true)
		o.waitForEvacuation(o.failed)
		o.requireMovingCut()
	})
}

func TestRemovalWithoutOutageLogsRefillsAtCut(t *testing.T) {
	runOutageScript(t, noOutageLogOptions, func(o standbyOutage) {
		o.runRequest(o.process, o.listMachines(east)[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY})
		o.crashUntilPrimaryLoss(o.failed)
		o.startRemovalOfFailedNode(false)
		o.waitForEvacuation(o.failed)
		o.requireMovingCut()
	})
}

var twoNodeStandbyOptions = Options{standbyShapes: []siteShape{{2, 1}}, shardCount: 2}

// requirePromotionAfterControlRecovery starts a removal, which re-forms the control group of two nodes, and then loses the primary.
func (o standbyOutage) requirePromotionAfterControlRecovery() {
	o.process.sleep(2 * time.Second)
	o.orderRecovery(o.listMachines(west), &pb.ReformGroupsRequest{LostNodes: []uint32{uint32(o.failed.settings.ID)}, PrecedesRemoval: true})
	o.process.sleep(3 * time.Second)
	o.startRemovalOfFailedNode(false)
	o.process.sleep(5 * time.Second)
	o.requirePromotionWithoutPrimary(o.process)
}

func TestRemovalFromTwoNodesKeepsStalledCut(t *testing.T) {
	runOutageScript(t, twoNodeStandbyOptions, func(o standbyOutage) {
		o.checkpointAboveCut(o.process, func() { o.crashUntilPrimaryLoss(o.failed) })
		o.requirePromotionAfterControlRecovery()
	})
}

func TestRemovalFromTwoNodesAfterPrimaryRestartKeepsStalledCut(t *testing.T) {
	runOutageScript(t, twoNodeStandbyOptions, func(o standbyOutage) {
		o.checkpointAboveCut(o.process, func() { o.crashUntilPrimaryLoss(o.failed) })
		restartAfter(o.process, time.Second, o.listMachines(east)...)
		o.process.sleep(3 * time.Second)
		o.requirePromotionAfterControlRecovery()
	})
}

// requireRefusalThatKeepsCut sends the order of an unforced removal of the dead nodes, and then loses the primary.
func (o standbyOutage) requireRefusalThatKeepsCut(deadMachines ...*machine) {
	order, isRefused := &pb.ReformGroupsRequest{PrecedesRemoval: true, AllowUnreportedLoss: true}, false
	for _, m := range deadMachines {
		order.LostNodes = append(order.LostNodes, uint32(m.settings.ID))
	}
	// The command repeats its order. The first may only end the survivors' wait for their observers.
	for range 2 {
		o.process.sleep(5 * time.Second)
		o.sendRecoveryOrder(o.listMachines(west), order, func(_ *machine, err error) { isRefused = strings.Contains(err.Error(), "--force") })
	}
	o.process.sleep(8 * time.Second)
	if o.requirePromotionWithoutPrimary(o.process); !isRefused {
		o.fail("removal", "the order was accepted, expected a refusal that names --force")
	}
}

func TestRemovalFromTwoNodesAfterSurvivorRestartKeepsStalledCut(t *testing.T) {
	runOutageScript(t, twoNodeStandbyOptions, func(o standbyOutage) {
		o.checkpointAboveCut(o.process, func() { o.crashUntilPrimaryLoss(o.failed) })
		restartAfter(o.process, time.Second, slices.DeleteFunc(o.listMachines(west), func(m *machine) bool { return m == o.failed })...)
		o.requireRefusalThatKeepsCut(o.failed)
	})
}

// The order arrives just before the link counts as silent.
func TestRemovalFromTwoNodesAtPrimaryLossKeepsCut(t *testing.T) {
	runOutageScript(t, twoNodeStandbyOptions, func(o standbyOutage) {
		o.crashUntilPrimaryLoss(o.failed)
		o.process.sleep(3 * time.Second)
		o.faults.undos = append(o.faults.undos, o.dropMessages(isBetweenSites))
		o.process.sleep(timing.LinkTimeout - o.drawDuration(100*time.Millisecond, 400*time.Millisecond))
		order := &pb.ReformGroupsRequest{LostNodes: []uint32{uint32(o.failed.settings.ID)}, PrecedesRemoval: true, AllowUnreportedLoss: true}
		o.sendRecoveryOrder(o.listMachines(west), order, func(*machine, error) {})
		o.process.sleep(5 * time.Second)
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestRemovalOfControlMajorityKeepsStalledCut(t *testing.T) {
	runOutageScript(t, Options{standbyShapes: []siteShape{{3, 1}}, shardCount: 3}, func(o standbyOutage) {
		deadMachines := o.listMachines(west)[:2]
		o.checkpointAboveCut(o.process, func() {
			for _, m := range deadMachines {
				o.crashUntilPrimaryLoss(m)
			}
		})
		o.requireRefusalThatKeepsCut(deadMachines...)
	})
}

func TestRemovalOfAllControlNodesAfterRestartKeepsCut(t *testing.T) {
	runOutageScript(t, Options{standbyShapes: []siteShape{{5, 1}}, shardCount: 5}, func(o standbyOutage) {
		isControlNode := func(m *machine) bool { return slices.Contains(o.getState().Control.Nodes, uint32(m.settings.ID)) }
		survivors := slices.DeleteFunc(o.listMachines(west), isControlNode)
		deadMachines := slices.DeleteFunc(o.listMachines(west), func(m *machine) bool { return !isControlNode(m) })
		for _, m := range deadMachines {
			o.crashUntilPrimaryLoss(m)
		}
		restartAfter(o.process, time.Second, survivors...)
		o.requireRefusalThatKeepsCut(deadMachines...)
	})
}

// Each node is given up in turn. The primary restarts in between, and forgets the cuts that the first survivor has confirmed.
func TestSurvivorOfTwoNodesRequiresCutOfTheOther(t *testing.T) {
	runOutageScript(t, twoNodeStandbyOptions, func(o standbyOutage) {
		first, second := o.listMachines(west)[0], o.listMachines(west)[1]
		giveUp := func(lost, survivor *machine) {
			o.process.sleep(3 * time.Second)
			o.orderRecovery([]*machine{survivor}, &pb.ReformGroupsRequest{LostNodes: []uint32{uint32(lost.settings.ID)}, PrecedesRemoval: survivor == first})
			o.process.sleep(3 * time.Second)
		}
		heal := o.dropMessages(func(from, to *machine, _ wire.Message) bool { return from == second || to == second })
		giveUp(second, first)
		first.crash(true)
		restartAfter(o.process, time.Second, o.listMachines(east)...)
		heal()
		formerVersion := o.monitor.nodeStates[second.settings.ID].Version
		giveUp(first, second)
		if state := o.monitor.nodeStates[second.settings.ID]; state.Version == formerVersion {
			o.fail("setup", "node %d has not re-formed the control group", second.settings.ID)
		} else if !state.HasRecoveredControlGroup && state.RequiredCut == 0 {
			o.fail(promotableCutCheck, "node %d trusts its own cut", second.settings.ID)
		}
		panic(endOfScript)
	})
}
