package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The only replicas of a standby node return from when their site was the primary, with undecided prepares.
func TestStandbyCatchesUpFromOldPrimaryDiskWithPrepares(t *testing.T) {
	runOnDeployments(t, 6, siteShape{2, 1}, func(s *simulation, p *process) {
		switchOver := func(site string) {
			request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true}
			if procedure := s.runRequest(p, s.listMachines(site)[0], request); procedure.GetState() != pb.Procedure_SUCCEEDED {
				s.fail("procedure", "the switchover from site %s ended as {%v}", site, procedure)
			}
			p.sleep(3 * time.Second)
		}
		s.faults.hasChangedRoles = true
		switchOver(east)
		m, hasPrepare := s.listMachines(west)[1], false
		allowDecisions := s.dropMessages(func(_, to *machine, message wire.Message) bool {
			_, isVote := message.(*wire.Vote)
			decision, isDecision := message.(*wire.Decide)
			hasPrepare = hasPrepare || to == m && decision.GetCommitTimestamp() != 0
			return to == m && (isDecision || isVote)
		})
		for deadline := s.now + recoveryTimeout; !hasPrepare; p.sleep(time.Millisecond) {
			if s.now > deadline {
				s.fail("setup", "node %d has got no commit decision", m.settings.ID)
			}
		}
		loss := diskLoss{m, diskRolledBack, m.disk.clone()}
		allowDecisions()
		p.sleep(2 * time.Second)
		switchOver(west)
		s.faults.oldPrimaryDisk = m
		loss.replaceDisk()
		m.start()
		line := s.monitor.timelineOrder[len(s.monitor.timelineOrder)-1]
		restartEpoch := line.epochs[len(line.epochs)-1].epoch
		for deadline := s.now + recoveryTimeout; line.visibleCut.Epoch() <= restartEpoch; p.sleep(time.Millisecond) {
			if s.now > deadline {
				s.fail("catch-up", "the visible cut is %v, expected one after epoch %d", line.visibleCut, restartEpoch)
			}
		}
		// Every shard follows the primary again, so a further mismatch is a false divergence.
		s.faults.oldPrimaryDisk = nil
		p.sleep(time.Second)
	})
}
