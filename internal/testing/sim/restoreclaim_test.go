package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/placement"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// copyStoppedSite stops site. restore starts it from copies that lack no commit, and whose originals it cannot tell from running ones.
func (s *simulation) copyStoppedSite(p *process, site string) (restore func()) {
	s.monitor.arbitration.isAdmissionBlocked = true
	s.stopWholeSite(site)
	p.sleep(time.Second)
	return saveDisks(s.listMembers(site)...)
}

// requireServiceAfterLease returns once east serves under a new claim, and requires that it serves nothing for lease after west has adopted that.
func (s *simulation) requireServiceAfterLease(p *process, originalClaimID uint64, lease time.Duration) {
	s.waitForCondition(p, "the claim of the copies", func() bool { return s.monitor.siteStates[west].GetArbiterRecord().ClaimId != originalClaimID })
	claimTime := s.now
	s.waitForCondition(p, "a read", func() bool { return s.callOnce(p, s.listMachines(east)[0], newFreshRead()).GetGet() != nil })
	if s.now-claimTime < lease {
		s.fail("P4 stale read", "the copies answer a read %v after their claim, and their originals may have a lease of %v", s.now-claimTime, lease)
	}
	s.requireService(p, east)
}

func TestRestoredPrimaryWaitsOutLeaseOfOriginals(t *testing.T) {
	runArbiterScript(t, false, func(s *simulation, p *process) {
		claimID := s.monitor.siteStates[east].Arbitration.ClaimId
		s.copyStoppedSite(p, east)()
		s.requireServiceAfterLease(p, claimID, s.scenario.deployment.LagLimit.Duration)
	})
}

func TestRestoredPrimaryAwaitsWitness(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		claimID := s.monitor.siteStates[east].Arbitration.ClaimId
		healEast, _ := s.cutLocations(east, witnessLocation), s.cutLocations(west, witnessLocation)
		s.copyStoppedSite(p, east)()
		p.sleep(s.getLeaseExpiryTime() + 5*time.Second)
		s.requireNoService(p, east)
		s.requireOverrideRefusal(p, east, newSuspension())
		for _, kind := range []pb.ProcedureKind{pb.ProcedureKind_SWITCHOVER, pb.ProcedureKind_REMOVE_WITNESS} {
			if procedure := s.runExactRequest(p, s.listMachines(east)[0], &pb.ProcedureRequest{Kind: kind, Force: true}); procedure.GetState() != pb.Procedure_FAILED {
				s.fail("arbiter's consent", "the copies have run {%v}, expected a refusal", procedure)
			}
		}
		if s.monitor.siteStates[west].GetArbiterRecord().ClaimId != claimID {
			s.fail("availability", "copies that cannot serve have deposed their originals")
		}
		healEast()
		s.requireServiceAfterLease(p, claimID, min(timing.WitnessLeaseDuration, s.scenario.deployment.LagLimit.Duration))
	})
}

// separateControlMajority removes a control node of east, and returns two of the new ones that share no shard.
func (s *simulation) separateControlMajority(p *process) []*machine {
	leaving := s.findMachineByID(kv.NodeID(s.monitor.siteStates[east].Control.Nodes[1]))
	s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: leaving.describe()})
	state := s.monitor.siteStates[east]
	for _, excluded := range state.Control.Nodes {
		pair := placement.Subtract(state.Control.Nodes, []uint32{excluded})
		if !slices.ContainsFunc(state.Shards, func(shard *wire.Placement) bool { return len(placement.Subtract(pair, shard.Nodes)) == 0 }) {
			return []*machine{s.findMachineByID(kv.NodeID(pair[0])), s.findMachineByID(kv.NodeID(pair[1]))}
		}
	}
	s.fail("setup", "every two of the control nodes %v share one of the shards %v", state.Control.Nodes, state.Shards)
	return nil
}

func TestRestoredControlGroupAloneAwaitsWitness(t *testing.T) {
	t.Parallel()
	options := Options{hasWitness: true, hasLargePrimary: true, shardCount: 2, standbyShapes: []siteShape{{1, 1}}}
	require.NoError(t, checkScriptAlone(options, func(s *simulation, p *process) {
		copied, claimID := s.separateControlMajority(p), s.monitor.siteStates[east].Arbitration.ClaimId
		s.monitor.arbitration.isAdmissionBlocked = true
		heal, _ := s.cutLocations(east, witnessLocation), s.cutLocations(west, witnessLocation)
		saveDisks(copied...)()
		p.sleep(s.getLeaseExpiryTime() + 5*time.Second)
		s.requireNoService(p, east)
		s.requireOverrideRefusal(p, east, newSuspension())
		heal()
		s.requireServiceAfterLease(p, claimID, min(timing.WitnessLeaseDuration, s.scenario.deployment.LagLimit.Duration))
	}))
}

// In each case, the originals may serve without any arbiter that the copies reach.
func TestRestoredPrimaryNeedsOverrideWithoutEveryArbiter(t *testing.T) {
	for name, test := range map[string]struct {
		hasWitness bool
		// prepare runs before east stops, and inject before its copies start.
		prepare, inject func(*simulation, *process)
	}{
		"lifted limit":                      {prepare: func(s *simulation, p *process) { s.requireDecision(p, east, newSuspension()) }},
		"restarted standby":                 {inject: func(s *simulation, _ *process) { s.stopWholeSite(west)() }},
		"restored standby":                  {inject: func(s *simulation, p *process) { s.copyStoppedSite(p, west)() }},
		"restored standby beside a witness": {hasWitness: true, inject: func(s *simulation, p *process) { s.copyStoppedSite(p, west)() }},
		"replaced witness": {hasWitness: true, inject: func(s *simulation, _ *process) {
			s.witness.replaceDisk(nil)
			s.witness.start()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runArbiterScript(t, test.hasWitness, func(s *simulation, p *process) {
				if test.prepare != nil {
					test.prepare(s, p)
				}
				restore := s.copyStoppedSite(p, east)
				if test.inject != nil {
					test.inject(s, p)
				}
				restore()
				p.sleep(s.getLeaseExpiryTime() + 10*time.Second)
				s.requireNoService(p, east)
				s.requireOverrideRefusal(p, east, newSuspension())
				s.requireDecision(p, east, addOverride(newSuspension()))
				s.requireService(p, east)
				s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
				s.waitForEast(p, "the lag limit", (*wire.SiteState).IsLimitEnforced)
				p.sleep(s.getLeaseExpiryTime())
				s.requireService(p, east)
			})
		})
	}
}

// The first copies have stopped during their wait, so the second ones, which know only the originals' claim, lack no commit.
func TestSecondCopyOfPrimaryDeposesFirst(t *testing.T) {
	runArbiterScript(t, false, func(s *simulation, p *process) {
		restoreFirst, restoreSecond := s.copyStoppedSite(p, east), saveDisks(s.listMembers(east)...)
		restoreFirst()
		s.waitForEast(p, "the first claim", func(state *wire.SiteState) bool { return state.GetArbiterRecord().OriginalClaimId != 0 })
		claimID := s.monitor.siteStates[east].Arbitration.ClaimId
		s.recordHistoryLoss(&historyLoss{survivor: east})
		restoreSecond()
		s.requireServiceAfterLease(p, claimID, s.scenario.deployment.LagLimit.Duration)
	})
}

// The first two control nodes are restored. With one replica, their originals cannot be promoted without the third.
func TestRestoredStandbyIsAdmittedOnlyBesideNeededNode(t *testing.T) {
	for _, shape := range []siteShape{{3, 3}, {3, 1}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			err := checkScriptAlone(Options{standbyShapes: []siteShape{shape}}, func(s *simulation, p *process) {
				s.monitor.arbitration.isAdmissionBlocked, s.faults.hasLostStandbyData = true, true
				instanceID := s.monitor.siteStates[west].InstanceId
				saveDisks(s.listMembers(west)[:2]...)()
				if p.sleep(s.getLeaseExpiryTime() + 5*time.Second); shape == (siteShape{3, 3}) {
					s.requireNoService(p, east)
					return
				}
				if s.requireService(p, east); s.monitor.siteStates[east].GetArbiterRecord().StandbyInstanceId == instanceID {
					s.fail("A8 new instance", "the record still names the instance %x, whose control group may be granting leases", instanceID)
				}
			})
			if shape.replicaCount == 1 {
				knownissue.RequireFailure(t, awaitedAdmissionPattern, err)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

// The witness or the override admits a new instance of a standby with one replica, whose third node has kept its disk.
func TestNewInstanceOfOneReplicaStandbyIsAdmitted(t *testing.T) {
	for name, replaceDisks := range map[string]func(*simulation){
		"restored":  func(s *simulation) { saveDisks(s.listMembers(west)[:2]...)() },
		"re-formed": func(s *simulation) { s.wipeDisks(s.listMembers(west)[1:]...) },
	} {
		for _, hasWitness := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " witness=", hasWitness), func(t *testing.T) {
				t.Parallel()
				require.NoError(t, checkScriptAlone(Options{hasWitness: hasWitness, standbyShapes: []siteShape{{3, 1}}}, func(s *simulation, p *process) {
					s.monitor.arbitration.isAdmissionBlocked, s.faults.hasLostStandbyData = true, true
					instanceID := s.monitor.siteStates[west].InstanceId
					replaceDisks(s)
					if p.sleep(s.getLeaseExpiryTime() + 5*time.Second); !hasWitness {
						s.requireDecision(p, east, addOverride(newSuspension()))
						s.requireDecision(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
					}
					s.waitForEast(p, "the lag limit, under a record that names the new instance", func(state *wire.SiteState) bool {
						admittedID := state.GetArbiterRecord().StandbyInstanceId
						return admittedID != instanceID && admittedID == s.monitor.siteStates[west].InstanceId && state.IsLimitEnforced()
					})
					// Only the new instance can grant leases from here on.
					s.cutLocations(east, witnessLocation)
					p.sleep(s.getLeaseExpiryTime())
					s.requireService(p, east)
				}))
			})
		}
	}
}

// The copies learn of deployment version 5 only from the standby.
func TestCopyFromVersion4AwaitsWitness(t *testing.T) {
	t.Parallel()
	options := Options{hasWitness: true, initialBinaryVersion: version.V4, standbyShapes: []siteShape{{1, 1}}}
	require.NoError(t, checkScriptAlone(options, func(s *simulation, p *process) {
		for _, m := range s.listBothSites() {
			m.installLatestBinary()
			p.sleep(2 * time.Second)
		}
		restore := s.copyStoppedSite(p, east)
		s.requireDecision(p, west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_FINALIZE_UPGRADE, Force: true})
		s.cutLocations(east, witnessLocation)
		restore()
		p.sleep(s.getLeaseExpiryTime() + 5*time.Second)
		s.requireNoService(p, east)
		s.requireDecision(p, east, addOverride(newSuspension()))
		s.requireService(p, east)
	}))
}
