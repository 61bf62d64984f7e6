package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const repairPromotionCountName = "promotion during a repair"

// checkConfirmedCut checks the fork. The old primary then rejoins, and the history is replayed.
func TestPromotionDuringStandbyRepairKeepsConfirmedCut(t *testing.T) {
	options := Options{standbyShapes: []siteShape{{3, 3}, {3, 3}, {4, 3}, {1, 1}, {2, 1}, {3, 1}, {3, 1}}}
	runSeeds(t, options, (*simulation).promoteDuringStandbyRepair, 16, repairPromotionCountName)
}

// promoteDuringStandbyRepair replaces disks of the standby while a restart erases the primary's confirmed cut.
// It promotes the standby without the primary as soon as a dry run succeeds.
func (s *simulation) promoteDuringStandbyRepair(p *process) {
	p.sleep(2 * time.Second)
	backups, standby := standbyBackups{}, s.listMembers(west)
	s.random.Shuffle(len(standby), func(left, right int) { standby[left], standby[right] = standby[right], standby[left] })
	s.faults.mayExceedLagLimit, s.faults.hasLostStandbyData = true, true
	s.saveStandbyDisks(backups)
	// The first node falls behind the cut. With one replica per shard, outage logs stand for it.
	standby[0].crash(true)
	p.sleep(s.drawDuration(time.Second, drawElement(s, 4*time.Second, 20*time.Second)))
	for _, m := range s.listMembers(east) {
		m.crash(true)
	}
	for _, m := range standby {
		m.crash(true)
	}
	for _, m := range standby[min(drawElement(s, 0, 1, 1, 1, 2), len(standby)-1):] {
		loss, hasBackup := s.drawRestore(backups, m)
		if !hasBackup || loss.kind == diskRolledBack || s.drawChance(0.4) {
			loss = diskLoss{machine: m, kind: drawElement(s, diskWiped, diskWiped, diskLogLost)}
		}
		loss.replaceDisk()
	}
	line := s.monitor.timelineOrder[0]
	// A slow link delivers the last confirmed commits late.
	confirmedCut := uint64(line.cut)
	resumeBatches := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		batch, isBatch := message.(*wire.ChangeBatch)
		return isBatch && batch.UpTo >= confirmedCut
	})
	for _, m := range append(s.listMembers(east), standby...) {
		m.start()
	}
	dryRun := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true, AllowUnreportedLoss: true, DryRun: true}
	resumeTime := s.now + s.drawDuration(0, 12*time.Second)
	for {
		procedure := s.runExactRequest(p, standby[0], dryRun)
		if procedure.GetState() == pb.Procedure_PLANNED {
			break
		}
		if s.now >= resumeTime {
			resumeBatches()
		}
		if s.now >= resumeTime+recoveryTimeout {
			s.fail("progress of the standby", "the dry run of a promotion ends as {%v}", procedure)
		}
		p.sleep(10 * time.Millisecond)
	}
	defer resumeBatches()
	defer s.isolateSite(east)()
	defer s.stopWholeSite(east)()
	s.faults.hasChangedRoles = true
	promotion := dryRun.CloneVT()
	promotion.DryRun = false
	if s.runExactRequest(p, standby[0], promotion).GetState() == pb.Procedure_SUCCEEDED {
		s.counts[repairPromotionCountName]++
	}
}
