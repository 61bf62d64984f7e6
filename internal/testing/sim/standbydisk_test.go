package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func (s *simulation) setStandbyDiskSpaceLow(isLow bool) {
	for _, m := range s.listMachines(west) {
		m.disk.Stats.LowSpace = isLow
	}
}

// requireLimitLiftedUntilSpaceIsFree restarts each primary node, because new leaders have no acknowledgment of the standby yet.
func (s *simulation) requireLimitLiftedUntilSpaceIsFree(p *process) {
	for _, m := range s.listMachines(east) {
		m.crash(true)
		m.start()
		for range 300 {
			p.sleep(10 * time.Millisecond)
			s.requireLimitLifted(true, "while the standby is low on disk space")
		}
	}
	s.requireService(p, east)
	s.setStandbyDiskSpaceLow(false)
	p.sleep(5 * time.Second)
	s.requireLimitLifted(false, "after the standby has regained disk space")
	s.requireService(p, east)
}

func TestLowStandbyDiskStartsAutoSuspension(t *testing.T) {
	runWitnessScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		setAutoSuspendDelay(p, autoSuspendDelay, s.listBothSites()...)
		s.setStandbyDiskSpaceLow(true)
		p.sleep(autoSuspendDelay * 9 / 10)
		s.requireLimitLifted(false, "before auto_suspend_delay has passed")
		p.sleep(2 * time.Second)
		s.requireLimitLifted(true, "after auto_suspend_delay has passed")
		s.requireLimitLiftedUntilSpaceIsFree(p)
	})
}

func TestSuspensionOutlastsLowStandbyDisk(t *testing.T) {
	runWitnessScript(t, siteShape{2, 1}, func(s *simulation, p *process) {
		s.setStandbyDiskSpaceLow(true)
		p.sleep(5 * time.Second)
		s.requireLimitLifted(false, "without auto_suspend_delay")
		s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY})
		s.cutLinkPastLagLimit(p)()
		p.sleep(5 * time.Second)
		s.requireLimitLifted(true, "after an outage of the link")
		s.requireLimitLiftedUntilSpaceIsFree(p)
	})
}

func TestWritesOutlastReturnedNodeWithoutSpace(t *testing.T) {
	runOutageScript(t, Options{}, func(o standbyOutage) {
		o.failed.crash(false)
		o.waitForOutageLogs()
		stats := &o.failed.disk.Stats
		stats.LowSpace, stats.CriticalSpace = true, true
		o.failed.start()
		o.process.sleep(timing.SnapshotLifetime + timing.CheckpointInterval)
		o.requireCommitsForLagLimits()
		stats.LowSpace, stats.CriticalSpace = false, false
		o.waitForCatchUp()
	})
}
