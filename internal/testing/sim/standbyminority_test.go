package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// loseStandbyMajority cuts the primary off, and empties two of the standby's three disks. Just before that, the survivor
// gets no entry of one shard, and so falls behind the cut, by more than minLag. After delay, an operator runs `node recover`.
func (s *simulation) loseStandbyMajority(p *process, minLag, delay time.Duration) (survivor *machine, healLink func()) {
	machines := s.listMachines(west)
	survivor = machines[0]
	shard := slices.IndexFunc(survivor.getStatus().Shards, func(shard *pb.ShardStatus) bool { return shard.Leader != uint32(survivor.settings.ID) })
	resumeEntries := s.dropMessages(func(_, to *machine, message wire.Message) bool {
		raft, isRaft := message.(*wire.Raft)
		return isRaft && to == survivor && int(raft.Shard) == shard
	})
	// The watermark follows the shard's resolved timestamp with a delay.
	p.sleep(pollInterval + minLag)
	resolved := s.machines[0].getStatus().Watermark
	for survivor.getStatus().Standby.Cut <= resolved {
		p.sleep(10 * time.Millisecond)
	}
	healLink = s.dropMessages(isBetweenSites)
	s.faults.mayExceedLagLimit, s.faults.hasLostStandbyData = true, true
	s.wipeDisks(machines[1:]...)
	p.sleep(time.Second)
	resumeEntries()
	p.sleep(delay)
	for range 3 {
		s.orderRecovery(machines, &pb.ReformGroupsRequest{})
		p.sleep(time.Second)
	}
	return survivor, healLink
}

func TestStandbyMinorityBehindTheCutIsNotPromoted(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		survivor, healLink := s.loseStandbyMajority(p, 0, 0)
		defer healLink()
		s.requireDetachAdvice(p, survivor)
	})
}

// requireDetachAdvice requires that m refuses the promotion of its standby site, even with the override.
func (s *simulation) requireDetachAdvice(p *process, m *machine) {
	procedure := s.requestPromotion(p, m, true)
	if message := procedure.GetMessage(); !strings.Contains(message, "has no complete cut") || !strings.Contains(message, failover.DetachAdvice) {
		s.fail("promotion", "got {%v}, expected a refusal that names `site detach`", procedure)
	}
}

// The survivor has been down, so neither its control replica nor its shards know the cut.
func TestStandbyMinorityThatMissedTheCutIsNotPromoted(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		reconnect := s.isolateMachine(machines[0])
		p.sleep(2 * time.Second)
		defer s.dropMessages(isBetweenSites)()
		s.faults.hasLostStandbyData = true
		s.wipeDisks(machines[1:]...)
		p.sleep(time.Second)
		reconnect()
		p.sleep(time.Second)
		for range 4 {
			s.orderRecovery(machines, &pb.ReformGroupsRequest{})
			p.sleep(time.Second)
		}
		s.requireDetachAdvice(p, machines[0])
	})
}

// The other shards' tables have passed the end of the survivor's log, so no timestamp is common to all shards.
// A checkpoint ends at a mark, so the lag must span one at every phase of timing.MarkInterval.
func TestStandbyMinorityBehindCheckpointIsNotPromoted(t *testing.T) {
	runOnDeployments(t, 4, siteShape{3, 3}, func(s *simulation, p *process) {
		survivor, healLink := s.loseStandbyMajority(p, 2*timing.MarkInterval, 70*time.Second)
		defer healLink()
		if procedure := s.runProcedure(p, survivor, pb.ProcedureKind_PROMOTE); !strings.Contains(procedure.GetMessage(), "has no complete cut") {
			s.fail("promotion", "got {%v}, expected a refusal", procedure)
		}
	})
}

func TestStandbyMinorityBehindCheckpointCanBePromoted(t *testing.T) {
	t.Parallel()
	knownissue.RequireFailure(t, `^promotion at .*has no complete cut`, checkScript(Options{standbyShapes: []siteShape{{3, 3}}}, func(s *simulation, p *process) {
		p.sleep(2 * time.Second)
		survivor, healLink := s.loseStandbyMajority(p, 2*timing.MarkInterval, 70*time.Second)
		defer healLink()
		if procedure := s.runProcedure(p, survivor, pb.ProcedureKind_PROMOTE); procedure.GetState() != pb.Procedure_SUCCEEDED {
			s.fail("promotion", "got {%v}, expected a new timeline", procedure)
		}
	}))
}
