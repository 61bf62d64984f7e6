package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// checkCutsReachWatermark requires, at many instants, that a detachment of all disks of the primary would keep the
// commits up to its watermark live. A feed delivers those if the site has no standby, or its lag limit is lifted.
func (s *simulation) checkCutsReachWatermark(p *process) {
	const sampleCount = 20
	for range sampleCount {
		p.sleep(s.drawDuration(0, 100*time.Millisecond))
		var watermark kv.Timestamp
		for _, m := range s.listMachines(east) {
			if m.instance != nil {
				watermark = max(watermark, kv.Timestamp(m.instance.node.Agent.GetProgress().GetWatermark()))
			}
		}
		if plan := s.planDetachment(s.copyDisks(p, s.listMachines(east), false)); plan.Cut < watermark || plan.CutObstacle != "" {
			s.fail("P11 feed", "the watermark is %v, and a detachment has the cut %v: %+v", watermark, plan.Cut, plan)
		}
	}
}

func TestDetachmentKeepsCommitsUpToWatermark(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]func(*simulation, *process){
		"amid faults": func(s *simulation, p *process) {
			s.scenario.faultTime += s.now
			s.startProcess(func(p *process) { s.injectFaultsOf(p, s.drawFaultKinds(transientFaultKinds)) })
			s.checkCutsReachWatermark(p)
		},
		"single replicas": func(s *simulation, p *process) {
			s.runRequest(p, s.machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: 1})
			s.checkCutsReachWatermark(p)
		},
		"second detachment": func(s *simulation, p *process) {
			d := s.detachDisks(s.copyDisks(p, s.listMachines(east), false))
			d.runProcess(d.checkCutsReachWatermark)
		},
	} {
		for seed := range uint64(*detachSeedCount / 4) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				endOfScript := &Violation{}
				require.ErrorIs(t, checkScript(Options{Seed: seed}, func(s *simulation, p *process) {
					p.sleep(2 * time.Second)
					script(s, p)
					panic(endOfScript)
				}), endOfScript)
			})
		}
	}
}
