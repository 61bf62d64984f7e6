package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/control"
)

// north is the third site, which replaces west.
const north = "north"

// startThirdSite starts north with one node, and returns the request that attaches it to east.
func (s *simulation) startThirdSite() *pb.ProcedureRequest {
	deployment := *s.scenario.deployment
	deployment.Sites, deployment.Nodes = slices.Clone(deployment.Sites), slices.Clone(deployment.Nodes)
	addSite(&deployment, north, config.Standby, siteShape{1, 1})
	settings := deployment.Nodes[len(s.machines)]
	deployment.Sites = slices.DeleteFunc(deployment.Sites, func(site config.Site) bool { return site.Name == west })
	deployment.Nodes = slices.DeleteFunc(deployment.Nodes, func(node config.Node) bool { return node.Site == west })

	m := newMachine(s, settings, control.NewInitialState(&deployment, north))
	s.machines = append(s.machines, m)
	arrivalTimes := newNetwork(len(s.machines)).arrivalTimes
	for index, previous := range s.network.arrivalTimes {
		copy(arrivalTimes[index], previous)
	}
	s.network.arrivalTimes = arrivalTimes
	m.start()
	return &pb.ProcedureRequest{Kind: pb.ProcedureKind_ATTACH_STANDBY, Nodes: m.describe()}
}

// runAttachScript runs script as soon as north has replaced west, which gets no detachment before deliverDetachments is called.
// The heartbeats from before that also arrive up to 3 s late, so that west counts east as heard.
func runAttachScript(t *testing.T, seedCount uint64, script func(s *simulation, p *process, deliverDetachments func())) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, checkScriptAlone(Options{Seed: seed, hasWitness: true, standbyShapes: leaseShapes}, func(s *simulation, p *process) {
				attachment := s.startThirdSite()
				s.requireDecision(p, east, newSuspension())
				p.sleep(time.Second)
				deliverDetachments := s.dropMessages(func(_, to *machine, message wire.Message) bool {
					heartbeat, _ := message.(*wire.CrossSiteHeartbeat)
					return to.settings.Site == west && heartbeat.GetSummary().GetDetachment() != nil
				})
				s.network.addRule(&networkRule{duplicateChance: 1, maxDelay: 3 * time.Second, matches: func(_, to *machine, message wire.Message) bool {
					heartbeat, _ := message.(*wire.CrossSiteHeartbeat)
					return to.settings.Site == west && heartbeat != nil
				}})
				s.requireDecision(p, east, attachment)
				script(s, p, deliverDetachments)
			}))
		})
	}
}

// requireRefusedPromotion requires that west has no running promotion and no timeline of its own, and that east serves.
func (s *simulation) requireRefusedPromotion(p *process) {
	p.sleep(10 * time.Second)
	if state := s.monitor.siteStates[west]; len(state.Timelines) > 1 || wire.IsRunning(state.SiteProcedure) {
		s.fail("A7 replaced standby", "site west has the procedure {%v}, expected a refusal", state.SiteProcedure)
	}
	s.requireService(p, east)
}

// A partition separates east and north from west and the witness, while west still counts east as heard.
func TestWitnessRefusesClaimOfReplacedStandby(t *testing.T) {
	runAttachScript(t, 12, func(s *simulation, p *process, _ func()) {
		for _, site := range []string{east, north} {
			s.cutLocations(site, west)
			s.cutLocations(site, witnessLocation)
		}
		p.sleep(s.drawDuration(0, 100*time.Millisecond))
		s.startProcedure(west, newPromotion())
		s.requireRefusedPromotion(p)
	})
}

// East answers each heartbeat of west with a detachment, so the link never becomes silent.
func TestPromotionFailsOnceStandbyLearnsOfItsReplacement(t *testing.T) {
	runAttachScript(t, 3, func(s *simulation, p *process, deliverDetachments func()) {
		s.startProcedure(west, newPromotion())
		s.waitForCondition(p, "the promotion", func() bool { return wire.IsRunning(s.monitor.siteStates[west].SiteProcedure) })
		deliverDetachments()
		s.requireRefusedPromotion(p)
	})
}

// West gets no detachment, so only the witness's record shows its replacement.
func TestStandbyLearnsOfItsReplacementFromWitness(t *testing.T) {
	runAttachScript(t, 3, func(s *simulation, p *process, _ func()) {
		s.cutLocations(east, west)
		p.sleep(5 * time.Second)
		request := newFreshRead()
		request.Get.ReadPoint.Standby = true
		for _, m := range s.listMachines(west) {
			if response := s.callOnce(p, m, request.CloneVT()); response.GetError().GetCode() != pb.Error_WRONG_SITE {
				s.fail("A7 replaced standby", "node %d has answered {%v}, expected WRONG_SITE", m.settings.ID, response)
			}
		}
	})
}
