package sim

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// One node still hears the other site, and all other connections work.
func TestNodeThatCannotSendToOtherSiteHandsOver(t *testing.T) {
	for _, site := range []string{east, west} {
		runOnDeployments(t, 1, siteShape{3, 3}, func(s *simulation, p *process) {
			for _, faulty := range s.listMachines(site) {
				heal := s.dropMessages(func(from, to *machine, message wire.Message) bool {
					return from == faulty && isBetweenSites(from, to, message)
				})
				p.sleep(s.scenario.deployment.LagLimit.Duration + 5*time.Second)
				m := s.listMachines(east)[0]
				if response := s.callOnce(p, m, newFreshRead()); response.GetGet() == nil {
					s.fail("ND9", "while node %d cannot send to the other site, a read got {%v}", faulty.settings.ID, response)
				}
				if !s.tryPut(p, m, formatKey(paddingPrefix, 0)) {
					s.fail("ND9", "while node %d cannot send to the other site, a write fails", faulty.settings.ID)
				}
				heal()
				p.sleep(5 * time.Second)
			}
		})
	}
}

func TestWritesSurviveAnyFailedConnectionBetweenSites(t *testing.T) {
	runOnDeployments(t, 1, siteShape{3, 3}, func(s *simulation, p *process) {
		for _, sender := range s.listMachines(east) {
			for _, receiver := range s.listMachines(west) {
				heal := s.dropMessages(func(from, to *machine, _ wire.Message) bool { return from == sender && to == receiver })
				p.sleep(s.scenario.deployment.LagLimit.Duration + 5*time.Second)
				if !s.tryPut(p, sender, formatKey(paddingPrefix, 0)) {
					s.fail("ND9", "while node %d cannot send to node %d, a write fails", sender.settings.ID, receiver.settings.ID)
				}
				heal()
				p.sleep(5 * time.Second)
			}
		}
	})
}

// Each node of the primary loses a different node of the standby, so one of those hears the control leader only through a route.
func TestStandbyBehindRoutesNeedsNoOutageLog(t *testing.T) {
	t.Parallel()
	runSeeds(t, Options{standbyShapes: []siteShape{{3, 1}}}, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		o := s.newStandbyOutage(p)
		getIndex := func(m *machine) int { return slices.Index(o.listMachines(m.settings.Site), m) % 3 }
		o.faults.undos = append(o.faults.undos, o.dropMessages(func(from, to *machine, message wire.Message) bool {
			return isBetweenSites(from, to, message) && getIndex(from) == getIndex(to)
		}))
		if o.process.sleep(10 * time.Second); len(o.getState().OutageLogs) > 0 {
			o.fail(promotableCutCheck, "the standby has the outage logs %v, expected none beside working routes", o.getState().OutageLogs)
		}
		o.requireProcedure(o.process, o.listMachines(east)[0], pb.ProcedureKind_SWITCHOVER)
	}, 10)
}

// One pair of nodes passes only control messages, as across an MTU black hole. The sender gets the kernel's timeouts.
func TestWritesOutlastDataStallBetweenSites(t *testing.T) {
	runOutageScript(t, Options{standbyShapes: []siteShape{{3, 1}, {2, 1}, {3, 3}}}, func(o standbyOutage) {
		var sender, receiver *machine
		isTimeoutPending := false
		o.faults.undos = append(o.faults.undos, o.dropMessages(func(from, to *machine, message wire.Message) bool {
			if sender == nil && isBetweenSites(from, to, message) && isMessageOfType[*wire.ChangeBatch](message) && message.(*wire.ChangeBatch).UpTo != 0 {
				sender, receiver = from, to
			}
			isDropped := from == sender && to == receiver && wire.GetLane(message) == wire.DataLane
			if isDropped && !isTimeoutPending {
				isTimeoutPending = true
				o.startProcess(func(p *process) {
					if p.sleep(timing.CrossSiteAckTimeout); sender.instance != nil {
						sender.instance.deliver(sender.settings.ID, &wire.ConnectionLost{Node: uint32(receiver.settings.ID), IsDataStall: true})
					}
					isTimeoutPending = false
				})
			}
			return isDropped
		}))
		o.process.sleep(timing.CrossSiteAckTimeout)
		o.requireCommitsForLagLimits()
	})
}
