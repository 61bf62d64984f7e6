package sim

import (
	"fmt"
	"os"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// standbyRemoval is a running `node remove` of a dead standby node with the only replica of some shards.
type standbyRemoval struct {
	removed, survivor *machine
	request           *pb.ProcedureRequest
	// cut is the standby's when the node was removed.
	cut uint64
	// allowRefills ends the loss of the requests for the primary's rows.
	allowRefills func()
}

// runStandbyRemoval runs script 5 s after the start of a removal whose refills are lost.
func runStandbyRemoval(t *testing.T, script func(*simulation, *process, standbyRemoval)) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, standbyShapes: []siteShape{{3, 1}}}
			if *tracesScripts {
				options.Log, options.LogsMessages = os.Stdout, *messages
			}
			if violation := runScript(options, func(s *simulation, p *process) { script(s, p, s.startStandbyRemoval(p)) }).Violation; violation != nil {
				t.Fatal(violation)
			}
		})
	}
}

func (s *simulation) startStandbyRemoval(p *process) standbyRemoval {
	p.sleep(3 * time.Second)
	machines := s.listMachines(west)
	removal := standbyRemoval{removed: machines[0], survivor: machines[1]}
	removal.removed.crash(true)
	p.sleep(7 * time.Second)
	removal.allowRefills = s.dropMessages(func(_, _ *machine, message wire.Message) bool {
		request, _ := message.(*wire.DiffRequest)
		batch, _ := message.(*wire.ChangeBatch)
		return request.GetTimeline() != 0 || batch.GetUpTo() > batch.GetAfter()
	})
	removal.cut = removal.survivor.instance.node.Agent.GetProgress().Cut
	removal.request = &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: uint32(removal.removed.settings.ID)}}}
	s.startProcess(func(p *process) { s.runRequest(p, removal.survivor, removal.request.CloneVT()) })
	p.sleep(5 * time.Second)
	return removal
}

func (s *simulation) waitForRemoval(p *process) {
	for deadline := s.now + 10*time.Second; s.monitor.siteStates[west].MembershipProcedure.GetState() != pb.Procedure_SUCCEEDED; p.sleep(time.Millisecond) {
		if s.now >= deadline {
			s.fail("removal", "the removal has not finished: {%v}", s.monitor.siteStates[west].MembershipProcedure)
		}
	}
}

// requirePromotionAtCut cuts the link for good, and promotes the standby after delay.
func (s *simulation) requirePromotionAtCut(p *process, removal standbyRemoval, delay time.Duration) {
	defer s.dropMessages(isBetweenSites)()
	p.sleep(delay)
	procedure := s.runProcedure(p, removal.survivor, pb.ProcedureKind_PROMOTE)
	if procedure.GetState() != pb.Procedure_SUCCEEDED || procedure.ForkTimestamp < removal.cut {
		s.fail("removal", "the promotion ended as {%v}, expected a fork at or above the cut %d", procedure, removal.cut)
	}
}

func TestRemovedNodeThatReturnsBeforeTheRefillSuppliesTheCut(t *testing.T) {
	runStandbyRemoval(t, func(s *simulation, p *process, removal standbyRemoval) {
		defer removal.allowRefills()
		removal.removed.start()
		s.requirePromotionAtCut(p, removal, 8*time.Second)
	})
}

func TestFinishedRemovalLeavesTheCutWithoutThePrimary(t *testing.T) {
	runStandbyRemoval(t, func(s *simulation, p *process, removal standbyRemoval) {
		removal.allowRefills()
		s.waitForRemoval(p)
		s.requirePromotionAtCut(p, removal, 3*time.Second)
	})
}

func TestRemovalGetsItsRefillFromARestartedPrimary(t *testing.T) {
	runStandbyRemoval(t, func(s *simulation, p *process, removal standbyRemoval) {
		restartAfter(p, time.Second, s.listMachines(east)...)
		removal.allowRefills()
		p.sleep(5 * time.Second)
		s.waitForRemoval(p)
	})
}

func TestForcedRemovalWaitsForNoRefill(t *testing.T) {
	runStandbyRemoval(t, func(s *simulation, p *process, removal standbyRemoval) {
		defer removal.allowRefills()
		if procedure := s.monitor.siteStates[west].MembershipProcedure; procedure.GetState() != pb.Procedure_RUNNING {
			s.fail("removal", "without its refill, the removal is {%v}", procedure)
		}
		removal.request.Force = true
		s.runRequest(p, removal.survivor, removal.request)
		s.waitForRemoval(p)
	})
}
