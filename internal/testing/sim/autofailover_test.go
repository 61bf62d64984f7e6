package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const autoFailoverDelay = 5 * time.Second

func TestSeedsWithAutoFailover(t *testing.T) {
	options := Options{hasWitness: true, standbyShapes: leaseShapes, autoFailoverDelay: timing.MinAutoFailoverDelay}
	runSeeds(t, options, (*simulation).injectSiteLosses, 24, autoFailoverCountName)
}

// runArmedScript runs script without clients, once west would promote itself.
func runArmedScript(t *testing.T, name string, shape siteShape, script func(*simulation, *process)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		options := Options{Seed: uint64(len(name)), hasWitness: true, standbyShapes: []siteShape{shape}, autoFailoverDelay: autoFailoverDelay}
		require.NoError(t, checkScriptAlone(options, func(s *simulation, p *process) {
			s.faults.hasChangedRoles = true
			s.waitUntilArmed(p, west)
			script(s, p)
		}))
	})
}

func (s *simulation) waitUntilArmed(p *process, site string) {
	s.waitForCondition(p, "an armed automatic failover", func() bool { return s.listMachines(site)[0].getStatus().AutoFailover.GetArmed() })
}

// requireNoFailover waits for longer than an automatic failover takes.
func (s *simulation) requireNoFailover(p *process) {
	p.sleep(autoFailoverDelay + 3*time.Second)
	if state := s.monitor.siteStates[west]; state.Mode.Role != wire.Role_ROLE_STANDBY || len(state.Timelines) > 1 {
		s.fail("automatic failover", "the standby has promoted itself: {%v}", state.SiteProcedure)
	}
}

func (s *simulation) requireObstacle(expected string) {
	if status := s.listMachines(west)[0].getStatus().AutoFailover; status.GetArmed() || !strings.Contains(status.GetObstacle(), expected) {
		s.fail("status", "the automatic failover is {%v}, expected the obstacle %q", status, expected)
	}
}

func TestAutoFailoverWritesWithinSevenSecondsAndOldPrimaryRejoins(t *testing.T) {
	for _, shape := range leaseShapes {
		runArmedScript(t, fmt.Sprint(shape), shape, func(s *simulation, p *process) {
			for _, loss := range []struct {
				site   string
				inject func(string) func()
			}{{east, s.isolateSite}, {west, s.stopWholeSite}} {
				heal, lossTime := loss.inject(loss.site), s.now
				if s.requireService(p, getOtherSite(loss.site)); s.now-lossTime > 7*time.Second {
					s.fail("availability", "the first write came %v after the loss of site %s", s.now-lossTime, loss.site)
				}
				heal()
				s.waitUntilArmed(p, loss.site)
			}
		})
	}
}

// Each of the 64 subsets of the six directions is cut in turn.
func TestOnlyLossOfBothLinksOfPrimaryStartsAutoFailover(t *testing.T) {
	routes := [][2]string{{east, west}, {east, witnessLocation}, {west, witnessLocation}, {witnessLocation, west}, {west, east}, {witnessLocation, east}}
	for subset := range 1 << len(routes) {
		var cutRoutes [][2]string
		for index, route := range routes {
			if subset>>index&1 == 1 {
				cutRoutes = append(cutRoutes, route)
			}
		}
		runArmedScript(t, fmt.Sprint(cutRoutes), siteShape{1, 1}, func(s *simulation, p *process) {
			heal := s.network.addRule(newRouteCut(cutRoutes))
			if isPrimaryLost := subset&0b1111 == 0b0011; isPrimaryLost {
				s.requireService(p, west)
				s.requireNoService(p, east)
				return
			}
			s.requireNoFailover(p)
			heal()
			s.requireService(p, east)
		})
	}
}

func TestPrimaryThatIsHeardIsNotReplaced(t *testing.T) {
	for name, inject := range map[string]func(*simulation, *process){
		"rolling restart": func(s *simulation, p *process) { restartWithSettings(p, s.listBothSites(), func(*startSettings) {}) },
		"one survivor that only the standby hears": func(s *simulation, _ *process) {
			s.cutLocations(east, witnessLocation)
			for _, m := range s.listMachines(east)[1:] {
				m.crash(true)
			}
		},
		"one survivor that only the witness hears": func(s *simulation, _ *process) {
			s.cutLocations(east, west)
			for _, m := range s.listMachines(east)[1:] {
				m.crash(true)
			}
		},
		"only the standby's control leader loses the primary": func(s *simulation, _ *process) {
			// No node gets replies to its own probes, so the leader does not drain.
			s.network.addRule(newRouteCut([][2]string{{east, witnessLocation}, {west, east}}))
			leader := s.findControlLeader(west)
			s.dropMessages(func(from, to *machine, _ wire.Message) bool { return from.settings.Site == east && to == leader })
		},
		"the witness returns to the standby first": func(s *simulation, p *process) {
			s.cutLocations(east, west)
			s.schedule(2*autoFailoverDelay, s.cutLocations(west, witnessLocation))
			s.schedule(2*autoFailoverDelay+2*time.Second, s.cutLocations(east, witnessLocation))
			p.sleep(2 * autoFailoverDelay)
		},
	} {
		runArmedScript(t, name, siteShape{3, 3}, func(s *simulation, p *process) {
			inject(s, p)
			s.requireNoFailover(p)
		})
	}
}

func TestStandbyWithObstacleIsNotPromotedAutomatically(t *testing.T) {
	for obstacle, prepare := range map[string]func(*simulation, *process){
		"would have no bound": func(s *simulation, p *process) {
			s.cutLocations(east, west)
			s.requireDecision(p, east, newSuspension())
		},
		"not known to be in force": func(s *simulation, _ *process) {
			s.cutLocations(east, west)
			s.stopWholeSite(west)()
		},
		"no witness votes": func(s *simulation, _ *process) {
			s.cutLocations(east, west)
			s.witness.crash(true)
			s.witness.start()
		},
		"allow_fewer_replicas": func(s *simulation, p *process) {
			restartWithSettings(p, s.listMachines(east)[:1], func(settings *startSettings) { settings.allowsFewerReplicas = false })
		},
		"auto_failover_delay": func(s *simulation, p *process) {
			restartWithSettings(p, s.listMachines(east)[:1], func(settings *startSettings) { settings.autoFailoverDelay = 0 })
		},
	} {
		runArmedScript(t, obstacle, siteShape{2, 1}, func(s *simulation, p *process) {
			prepare(s, p)
			s.stopWholeSite(east)
			s.requireNoFailover(p)
			s.requireObstacle(obstacle)
		})
	}
}

// The primary reaches the witness again while the standby's claim is in flight, and its suspension is accepted first.
func TestAutoFailoverYieldsToSuspension(t *testing.T) {
	runArmedScript(t, "race", siteShape{1, 1}, func(s *simulation, p *process) {
		setAutoSuspendDelay(p, autoSuspendDelay, s.listBothSites()...)
		s.waitUntilArmed(p, west)
		s.cutLocations(east, west)
		healEast := s.cutLocations(east, witnessLocation)
		s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			request, _ := message.(*wire.ArbiterRequest)
			return request.GetVote().GetProposal().GetPrimarySite() == west && !request.Vote.Record.IsLimitLifted
		})
		s.waitForCondition(p, "the claim", func() bool { return s.monitor.siteStates[west].Arbitration.GetProposal() != nil })
		healEast()
		s.requireNoFailover(p)
		s.requireService(p, east)
	})
}

func TestNoSecondAutoFailoverBeforeCatchUp(t *testing.T) {
	runArmedScript(t, "rejoining", siteShape{3, 3}, func(s *simulation, p *process) {
		restartEast := s.stopWholeSite(east)
		s.requireService(p, west)
		restartEast()
		s.waitForCondition(p, "the rollback", func() bool { return s.monitor.siteStates[east].Mode.Role == wire.Role_ROLE_STANDBY })
		s.stopWholeSite(west)
		if p.sleep(3 * autoFailoverDelay); s.counts[autoFailoverCountName] != 1 {
			s.fail("automatic failover", "a site that has not caught up has promoted itself")
		}
	})
}

// The witness has accepted the claim, and its replies are lost until the promotion has failed.
func TestAutoFailoverIsRepeatedAfterLostReply(t *testing.T) {
	runArmedScript(t, "lost reply", siteShape{1, 1}, func(s *simulation, p *process) {
		s.stopWholeSite(east)
		s.waitForCondition(p, "the claim", func() bool { return s.monitor.siteStates[west].Arbitration.GetProposal() != nil })
		heal := s.network.addRule(newRouteCut([][2]string{{witnessLocation, west}}))
		s.waitForFailedPromotion(p)
		heal()
		s.requireService(p, west)
	})
}

// The link delivers a heartbeat from before the primary's stop, after the standby has agreed to that site's detachment.
func TestOnlyRunningSiteEndsConsentToItsDetachment(t *testing.T) {
	runArmedScript(t, "late heartbeat", siteShape{1, 1}, func(s *simulation, p *process) {
		var lateHeartbeat *wire.CrossSiteHeartbeat
		heal := s.dropMessages(func(from, to *machine, message wire.Message) bool {
			if heartbeat, _ := message.(*wire.CrossSiteHeartbeat); heartbeat.GetSite() == east {
				lateHeartbeat = heartbeat
			}
			return isBetweenSites(from, to, message)
		})
		p.sleep(300 * time.Millisecond)
		restartEast := s.stopWholeSite(east)
		s.requireDecision(p, west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RECORD_OTHER_SITE_DETACHED})
		loop := s.listMachines(west)[0].instance.loops[actor.Agent]
		loop.Post(func() { loop.actor.Receive(s.machines[0].settings.ID, lateHeartbeat) })
		s.requireNoFailover(p)
		s.requireObstacle("has been detached")
		heal()
		// The nodes that the command was told are lost start again.
		s.witness.crash(true)
		s.witness.start()
		for _, m := range s.listMachines(east)[1:] {
			m.start()
		}
		p.sleep(3 * time.Second)
		s.requireNoService(p, east)
		restartEast()
		s.waitUntilArmed(p, west)
	})
}
