package sim

import (
	"fmt"
	"os"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

// runWitnessScript is runTwoSiteScript for deployments with a witness.
func runWitnessScript(t *testing.T, shape siteShape, script func(*simulation, *process)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, hasWitness: true, standbyShapes: []siteShape{shape}}
			if *tracesScripts {
				options.Log, options.LogsMessages = os.Stdout, *messages
			}
			result := runScript(options, func(s *simulation, p *process) {
				p.sleep(2 * time.Second)
				script(s, p)
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
		})
	}
}

// requireWitnessStatus checks the status of every node of site, after the time that a change needs to show.
func (s *simulation) requireWitnessStatus(p *process, site string, isExpected func(*pb.WitnessStatus) bool) {
	p.sleep(timing.WitnessSilenceTimeout + timing.WitnessProbeInterval)
	for _, m := range s.listMachines(site) {
		if status := m.instance.node.Agent.GetStatus().Witness; status == nil || !isExpected(status) {
			s.fail("witness status", "node %d reports {%v}", m.settings.ID, status)
		}
	}
}

func TestStatusFollowsTheWitness(t *testing.T) {
	runWitnessScript(t, siteShape{1, 1}, func(s *simulation, p *process) {
		isUnreachable := func(status *pb.WitnessStatus) bool { return !status.Reachable }
		isWaiting := func(status *pb.WitnessStatus) bool { return status.Reachable && !status.Enrolled }

		heal := s.cutLocations(west, witnessLocation)
		s.requireWitnessStatus(p, west, isUnreachable)
		s.requireWitnessStatus(p, east, health.IsWitnessVoting)
		heal()

		resume := s.witness.pause()
		s.requireWitnessStatus(p, east, isUnreachable)
		resume()
		s.witness.crash(true)
		s.witness.start()
		s.requireWitnessStatus(p, west, health.IsWitnessVoting)

		heal = s.cutLocations(east, west)
		s.witness.replaceDisk(nil)
		s.witness.start()
		s.requireWitnessStatus(p, east, isWaiting)
		heal()
		s.requireWitnessStatus(p, east, health.IsWitnessVoting)
	})
}
