package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestPromotionWaitsForElections(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		for _, m := range s.listMachines(east) {
			m.crash(false)
			defer m.start()
		}
		allowElections := s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			_, isRaft := message.(*wire.Raft)
			return isRaft && wire.GetShard(message) != kv.ControlGroup
		})
		leader := s.machines[s.monitor.siteStates[west].Shards[0].Nodes[0]-1]
		leader.crash(true)
		leader.start()
		p.sleep(3 * time.Second)
		s.schedule(2*time.Second, allowElections)
		s.requireProcedure(p, leader, pb.ProcedureKind_PROMOTE)
	})
}

func TestRejoinWaitsForTheLink(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		heal := s.dropMessages(isBetweenSites)
		s.requireProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_PROMOTE)
		heal()
		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_REJOIN)
	})
}
