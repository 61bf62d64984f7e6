package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStandbyDiskLosses(t *testing.T) {
	options := Options{standbyShapes: []siteShape{{3, 3}, {3, 3}, {3, 3}, {4, 3}, {1, 1}, {2, 1}, {3, 1}}}
	runSeeds(t, options, (*simulation).loseStandbyDisks, min(40, 4*runtime.GOMAXPROCS(0)))
}

// standbyBackups has every copy that was taken of each standby machine's disk.
type standbyBackups map[*machine][]*disk

// loseStandbyDisks is a first phase that wipes, saves and restores the standby's disks without waiting
// for any repair. The standby must then converge and take over by a switchover. Only a new instance of it gets an operator's help.
func (s *simulation) loseStandbyDisks(p *process) {
	backups := standbyBackups{}
	p.sleep(s.drawDuration(0, 2*time.Second))
	if s.drawChance(0.25) {
		// Some backups are of an earlier timeline.
		s.saveStandbyDisks(backups)
		s.switchOverAndBack(p)
	}
	var otherKinds []faultKind
	if s.drawChance(0.5) {
		otherKinds = append(s.drawFaultKinds(transientFaultKinds), faultKind{"wall clock jump", (*simulation).jumpWallClock})
	}
	for range 4 + s.random.IntN(20) {
		s.saveStandbyDisks(backups)
		switch machines := s.drawStandbyMachines(); drawElement(s, "none", "none", "empty", "empty", "restore", "restore", "restore", "crash", "other") {
		case "empty":
			for _, m := range machines {
				diskLoss{machine: m, kind: drawElement(s, diskWiped, diskWiped, diskLogLost)}.replaceDisk()
			}
			s.restartMachines(machines)
		case "restore":
			for _, m := range machines {
				if loss, exists := s.drawRestore(backups, m); exists {
					loss.replaceDisk()
				}
			}
			s.restartMachines(machines)
		case "crash":
			for _, m := range machines {
				m.crash(s.drawChance(0.5))
			}
			s.restartMachines(machines)
		case "other":
			if len(otherKinds) > 0 {
				s.injectFault(drawElement(s, otherKinds...))
			}
		}
		s.waitForRepairStep(p)
	}
	s.healFaults()
	// A status from before the last fault must not pass for its repair.
	p.sleep(reportExpiryTime)
	s.waitUntil(p, "progress of the standby", func() error { return s.checkReplicas(west) })
	s.requireProcedure(p, s.drawMachine(east), pb.ProcedureKind_SWITCHOVER)
	if loss, exists := s.drawRestore(backups, s.drawMachine(west)); exists {
		s.deferDiskLoss(loss)
	}
	p.sleep(time.Second)
}

func (s *simulation) switchOverAndBack(p *process) {
	for _, site := range []string{east, west} {
		s.requireProcedure(p, s.drawMachine(site), pb.ProcedureKind_SWITCHOVER)
		s.waitForRoles(p)
	}
}

func (s *simulation) saveStandbyDisks(backups standbyBackups) {
	for _, m := range s.listMachines(west) {
		if s.drawChance(0.5) {
			m.logger.Info("saving the disk", "backup_index", len(backups[m]))
			backups[m] = append(backups[m], m.disk.clone())
		}
	}
}

// drawStandbyMachines returns one machine, or a random subset that may be the whole site.
func (s *simulation) drawStandbyMachines() []*machine {
	machines := s.listMachines(west)
	s.random.Shuffle(len(machines), func(left, right int) { machines[left], machines[right] = machines[right], machines[left] })
	return machines[:drawElement(s, 1, 1+s.random.IntN(len(machines)), 1+s.random.IntN(len(machines)))]
}

// drawRestore selects any of the backups of m, which may have been restored before.
func (s *simulation) drawRestore(backups standbyBackups, m *machine) (loss diskLoss, exists bool) {
	if len(backups[m]) == 0 {
		return diskLoss{}, false
	}
	index := s.random.IntN(len(backups[m]))
	m.logger.Info("selecting a backup", "backup_index", index)
	kind := diskRestored
	if s.drawChance(0.3) {
		kind = drawElement(s, diskReverted, diskRolledBack)
	}
	return diskLoss{m, kind, backups[m][index].clone()}, true
}

// restartMachines starts each machine at once or later.
func (s *simulation) restartMachines(machines []*machine) {
	for _, m := range machines {
		if s.drawChance(0.5) {
			m.start()
		} else {
			s.scheduleUndo(m.start)
		}
	}
}

// repairSteps select the messages that mark the steps of a standby's repair. The last selects none.
var repairSteps = []func(wire.Message) bool{
	isMessageOfType[*wire.QuorumRecoveryTerm], isMessageOfType[*wire.DiffResponse], isMessageOfType[*wire.Removal], isMessageOfType[*wire.ControlSnapshot],
	isVoteRequest, isMembershipChange, isMembershipChange, isMembershipChange,
	func(wire.Message) bool { return false },
}

func isMessageOfType[Message wire.Message](message wire.Message) bool {
	_, matches := message.(Message)
	return matches
}

func isVoteRequest(message wire.Message) bool {
	raft, isRaft := message.(*wire.Raft)
	return isRaft && raftpb.MessageType(raft.Type) == raftpb.MsgVote
}

func isMembershipChange(message wire.Message) bool {
	raft, _ := message.(*wire.Raft)
	return slices.ContainsFunc(raft.GetEntries(), func(entry *wire.RaftEntry) bool { return raftpb.EntryType(entry.Type) == raftpb.EntryConfChange })
}

// waitForRepairStep returns shortly after a random step of the repair, which a random delay would rarely hit, or after a timeout.
func (s *simulation) waitForRepairStep(p *process) {
	isStep := drawElement(s, repairSteps...)
	var removeRule func()
	awaitResult(p, s.drawDuration(0, drawElement(s, 300*time.Millisecond, 2*time.Second, 5*time.Second)), func(complete func(bool)) {
		removeRule = s.network.addRule(&networkRule{matches: func(_, to *machine, message wire.Message) bool {
			if to.settings.Site == west && isStep(message) {
				complete(true)
			}
			return false
		}})
	})
	removeRule()
	p.sleep(s.drawDuration(0, drawElement(s, 20*time.Millisecond, 200*time.Millisecond, time.Second)))
}
