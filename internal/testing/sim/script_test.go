package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
)

// runScriptOnSeed runs script as the first phase of a deployment, which then gets all usual checks.
func runScriptOnSeed(t *testing.T, seed uint64, script func(*simulation, *process)) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		options := Options{Seed: seed}
		if *tracesScripts {
			options.Log, options.LogsMessages = os.Stdout, *messages
		}
		if violation := runScript(options, script).Violation; violation != nil {
			t.Fatal(violation)
		}
	})
}

func runScriptOnSeeds(t *testing.T, script func(*simulation, *process)) {
	for seed := range uint64(6) {
		runScriptOnSeed(t, seed, script)
	}
}

// runTwoSiteScript runs script on the first deployments whose standby starts with shape.
func runTwoSiteScript(t *testing.T, shape siteShape, script func(*simulation, *process)) {
	runOnDeployments(t, 3, shape, script)
}

// runOnDeployments is runTwoSiteScript for a long script that needs fewer deployments.
func runOnDeployments(t *testing.T, deploymentCount int, shape siteShape, script func(*simulation, *process)) {
	for seed, count := uint64(0), 0; count < deploymentCount; seed++ {
		s := newSimulation(Options{Seed: seed})
		s.createDeployment()
		if site, err := s.scenario.deployment.FindSite(west); err == nil && shape == (siteShape{len(s.listMachines(west)), site.ReplicaCount}) {
			runScriptOnSeed(t, seed, func(s *simulation, p *process) {
				p.sleep(2 * time.Second)
				script(s, p)
			})
			count++
		}
	}
}

// runProcedure requests a procedure of kind from m, and returns it once it has finished.
func (s *simulation) runProcedure(p *process, m *machine, kind pb.ProcedureKind) *pb.Procedure {
	s.faults.hasChangedRoles = true
	return s.runRequest(p, m, &pb.ProcedureRequest{Kind: kind, Force: true})
}

// runRequest is runExactRequest for an operator who adds the override if a standby's promotion needs it.
func (s *simulation) runRequest(p *process, m *machine, request *pb.ProcedureRequest) *pb.Procedure {
	procedure := s.runExactRequest(p, m, request)
	if s.isStandbyPromotionRefused(m.settings.Site, procedure) {
		s.checkOverrideDemand(m, procedure)
		if !s.mayPromotionNeedOverride(m.settings.Site) {
			s.fail("procedure", "the promotion {%v} needs the override, although the limit is enforced and no arbiter has restarted since the last contact", procedure)
		}
		return s.runExactRequest(p, m, addOverride(request))
	}
	return procedure
}

// mayPromotionNeedOverride reports whether the run has a documented cause for which the standby site cannot take over without it.
func (s *simulation) mayPromotionNeedOverride(site string) bool {
	if s.witness != nil {
		return s.witness.instance == nil || s.witness.startCount > 1
	}
	hasRestarted := slices.ContainsFunc(s.listMachines(site), func(m *machine) bool { return m.startCount > 1 })
	hasDoubt := s.monitor.siteContact.doubt != "" || !s.monitor.siteContact.sites[site].leader.isRunning()
	return hasDoubt && (hasRestarted || s.monitor.siteStates[site].GetArbiterRecord().GetIsLimitLifted())
}

// runExactRequest sends request to m, and returns its procedure once that has finished, or nil after a refusal.
func (s *simulation) runExactRequest(p *process, m *machine, request *pb.ProcedureRequest) *pb.Procedure {
	s.observeRequest(m.settings.Site, request)
	i := m.instance
	s.maybeAllowFewerReplicas(m.settings.Site, request)
	checkPromotion := s.newPromotionCheck(m.settings.Site)
	procedure := awaitResult(p, recoveryTimeout, func(complete func(*pb.Procedure)) {
		i.loops[actor.Agent].Post(func() {
			i.node.Agent.StartProcedure(request, func(procedure *pb.Procedure, _ error) { complete(procedure) })
		})
	})
	for deadline := s.now + recoveryTimeout; procedure.GetState() == pb.Procedure_RUNNING && s.now < deadline; {
		p.sleep(10 * time.Millisecond)
		procedure, _ = i.node.Agent.GetProcedure(procedure)
	}
	checkPromotion(procedure)
	return procedure
}

func (s *simulation) requireProcedure(p *process, m *machine, kind pb.ProcedureKind) {
	if procedure := s.runProcedure(p, m, kind); procedure.GetState() != pb.Procedure_SUCCEEDED {
		s.fail("procedure", "%v on node %d ended as {%v}", kind, m.settings.ID, procedure)
	}
}
