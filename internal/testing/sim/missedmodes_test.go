package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// recoverAfterLoggedCommit recovers the primary once the cut has passed a commit that only an outage log has.
func (o standbyOutage) recoverAfterLoggedCommit() {
	o.getHolder()
	o.requirePut(o.process, o.machines[0], o.findKeyOfFirstShard(paddingPrefix))
	// An earlier order would count as the same one.
	o.process.sleep(timing.QuorumRecoveryOrderLifetime)
	o.requireMovingCut()
	o.recoverPrimary()
	o.process.sleep(2 * time.Second)
}

func TestReplicaReadsOutageLogsBetweenTwoRecoveries(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.crashUntilPrimaryLoss(o.failed)
		o.process.sleep(4 * time.Second)
		o.recoverPrimary()
		o.recoverAfterLoggedCommit()
		o.requirePromotionWithoutPrimary(o.process)
	})
}

// The other replicas' reports are lost, so the standby stays in the fence of the second recovery.
func TestReplicaReadsOutageLogsDuringSecondFence(t *testing.T) {
	runOutageScript(t, Options{standbyShapes: []siteShape{{3, 1}}, shardCount: 3}, func(o standbyOutage) {
		o.crashUntilPrimaryLoss(o.failed)
		o.process.sleep(4 * time.Second)
		o.recoverPrimary()
		isFenced := func() bool { return o.getState().Mode.Role == wire.Role_ROLE_FENCED_STANDBY }
		o.waitForCondition(o.process, "the standby's fork", func() bool { return len(o.getState().Timelines) == 2 })
		o.faults.undos = append(o.faults.undos, o.dropMessages(func(from, _ *machine, message wire.Message) bool {
			return from.settings.Site == west && isFenced() && isMessageOfType[*wire.NodeReports](message)
		}))
		if o.recoverAfterLoggedCommit(); !isFenced() {
			o.fail("setup", "the standby has left its fence")
		}
		o.faults.undos = append(o.faults.undos, o.dropMessages(isBetweenSites))
		o.failed.start()
		o.process.sleep(3 * time.Second)
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestReplicaReadsOutageLogsOfThreeTimelines(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.crashUntilPrimaryLoss(o.failed)
		o.recoverAfterLoggedCommit()
		o.recoverAfterLoggedCommit()
		o.requirePut(o.process, o.machines[0], o.findKeyOfFirstShard(paddingPrefix))
		o.requireMovingCut()
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestReplicaReadsOutageLogsBetweenSwitchoverAndRecovery(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.requireProcedure(o.process, o.machines[0], pb.ProcedureKind_SWITCHOVER)
		o.process.sleep(2 * time.Second)
		o.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER})
		o.waitForCondition(o.process, "the takeover", func() bool { return o.monitor.siteStates[east].Mode.Role == wire.Role_ROLE_PRIMARY })
		o.crashUntilPrimaryLoss(o.failed)
		o.recoverAfterLoggedCommit()
		o.requirePromotionWithoutPrimary(o.process)
	})
}

// The replica dies with the fenced Mode of a switchover, which then fails.
func TestFencedReplicaReadsLaterOutageLogs(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		isFenced := func() bool { return o.getState().Mode.Role == wire.Role_ROLE_FENCED_STANDBY }
		allowReports := o.dropMessages(func(from, to *machine, _ wire.Message) bool { return from == o.failed && to != from && isFenced() })
		o.startProcess(func(p *process) { o.runProcedure(p, o.machines[0], pb.ProcedureKind_SWITCHOVER) })
		o.waitForCondition(o.process, "the standby's fence", isFenced)
		o.process.sleep(300 * time.Millisecond)
		o.crashUntilPrimaryLoss(o.failed)
		allowReports()
		o.waitForCondition(o.process, "the end of the fence", func() bool { return o.getState().Mode.Role == wire.Role_ROLE_STANDBY })
		o.recoverAfterLoggedCommit()
		o.requirePromotionWithoutPrimary(o.process)
	})
}

func TestWritesOutlastStandbyFaultBeforeTwoRecoveries(t *testing.T) {
	runToleratedFaults(t, toleratedFaults[:3], func(o standbyOutage, inject func()) {
		inject()
		o.process.sleep(4 * time.Second)
		o.recoverPrimary()
		o.recoverAfterLoggedCommit()
	})
}
