package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A primary that returns refills whatever the standby has lost. These scripts therefore promote the standby first.

const promotableCutCheck = "P7 promotable cut"

// standbyNodeFaultKinds last long enough for evacuations, and destroy no disk.
var standbyNodeFaultKinds = []faultKind{
	{"standby node crash", func(s *simulation) bool {
		m := s.drawMachine(west)
		m.crash(s.drawChance(0.5))
		s.scheduleUndoAfter(s.drawEvacuationTime(), m.start)
		return true
	}},
	{"standby node isolation", func(s *simulation) bool {
		s.scheduleUndoAfter(s.drawEvacuationTime(), s.isolateFromSite(s.drawMachine(west)))
		return true
	}},
	{"standby node pause", func(s *simulation) bool {
		i := s.drawMachine(west).instance
		if i != nil {
			i.pauseCount++
			s.scheduleUndoAfter(s.drawEvacuationTime(), func() { i.pauseCount-- })
		}
		return i != nil
	}},
}

// backgroundFaultKinds are the transient ones that schedule no further fault.
var backgroundFaultKinds = []faultKind{
	{"site crash", (*simulation).crashSite},
	{"partition", (*simulation).partitionNodes},
	{"unreliable network", (*simulation).degradeNetwork},
	{"link cut", (*simulation).cutLink},
	{"slow disk", (*simulation).slowDisk},
}

func (s *simulation) drawEvacuationTime() time.Duration {
	return s.drawDuration(time.Second, drawElement(s, 5*time.Second, 15*time.Second))
}

// startRemoval does not wait for the result, because a removal may have to outlast the script.
func (s *simulation) startRemoval(m *machine) {
	s.startProcedure(west, &pb.ProcedureRequest{
		Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: uint32(m.settings.ID)}}, RunningNodes: []uint32{uint32(m.settings.ID)},
	})
}

// checkpointAboveCut lifts the lag limit, injects fault, and cuts the link until the primary has discarded the commits that follow the cut.
func (s *simulation) checkpointAboveCut(p *process, fault func()) {
	s.runRequest(p, s.listMachines(east)[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY})
	fault()
	defer s.dropMessages(isBetweenSites)()
	for range 4 {
		p.sleep(time.Second)
		s.skipped += 6 * time.Minute
	}
	p.sleep(time.Second)
}

// requirePromotionWithoutPrimary destroys the primary and the standby's former members, and ends all other faults.
func (s *simulation) requirePromotionWithoutPrimary(p *process) {
	s.logger.Info("losing the primary")
	s.dropMessages(func(from, to *machine, _ wire.Message) bool {
		return s.faults.healTime == 0 && slices.ContainsFunc([]*machine{from, to}, func(m *machine) bool {
			return m.settings.Site == east || s.monitor.siteStates[west].IsRemoved(m.settings.ID)
		})
	})
	for _, undo := range s.faults.undos {
		undo()
	}
	for _, m := range s.listMachines(east) {
		m.crash(false)
		s.faults.undos = append(s.faults.undos, m.start)
	}
	var procedure *pb.Procedure
	for deadline := s.now + recoveryTimeout; s.monitor.siteStates[west].Mode.Role != wire.Role_ROLE_PRIMARY; {
		if p.sleep(s.drawDuration(time.Second, 5*time.Second)); s.now > deadline {
			s.logStatuses()
			s.fail(promotableCutCheck, "the standby has all of its disks and the cut %v, and its promotion ends as {%v}", s.monitor.timelineOrder[0].cut, procedure)
		}
		s.faults.hasChangedRoles = true
		procedure = s.runExactRequest(p, drawElement(s, s.listMembers(west)...), addOverride(&pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}))
	}
	// checkConfirmedCut has compared the fork with every cut.
	s.waitForCondition(p, "valid rows in every shard of the promoted site", func() bool {
		return s.monitor.siteStates[west].SiteProcedure.State == pb.Procedure_SUCCEEDED
	})
}

// waitForTermGrant returns once a standby replica may re-form its shard, or after timeout.
func (s *simulation) waitForTermGrant(p *process, timeout time.Duration) {
	isGranted := false
	defer s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		grant, isGrant := message.(*wire.QuorumRecoveryTerm)
		isGranted = isGranted || isGrant && kv.ShardID(grant.Shard) != kv.ControlGroup
		return false
	})()
	for deadline := s.now + timeout; !isGranted && s.now < deadline; {
		p.sleep(time.Millisecond)
	}
}

func TestPrimaryLossAmidEvacuations(t *testing.T) {
	script := func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		injectFault := func() {
			s.injectFault(drawElement(s, standbyNodeFaultKinds...))
			p.sleep(s.drawDuration(0, 2*time.Second))
		}
		if s.drawChance(0.3) {
			s.checkpointAboveCut(p, injectFault)
		}
		mayRemove := len(s.listMachines(west)) > 3 && s.drawChance(0.4)
		for range drawElement(s, 1, 2, 4) {
			if injectFault(); mayRemove && s.drawChance(0.5) {
				mayRemove = false
				s.startRemoval(s.drawMachine(west))
			}
			s.waitForTermGrant(p, s.drawDuration(0, 8*time.Second))
			if s.drawChance(0.4) {
				s.injectFault(drawElement(s, backgroundFaultKinds...))
			}
			p.sleep(s.drawDuration(0, drawElement(s, 300*time.Millisecond, 1500*time.Millisecond, 4*time.Second)))
		}
		s.requirePromotionWithoutPrimary(p)
	}
	runSeeds(t, Options{standbyShapes: outageShapes, rereplicationDelay: time.Second}, script, min(32, 4*runtime.GOMAXPROCS(0)), loggedCutCountName, "re-replication")
}
