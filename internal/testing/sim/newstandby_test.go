package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/arbiter"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// wipeStandby returns once east has attached a new instance of west. East cannot tell whether the old one is destroyed or cut off.
func (s *simulation) wipeStandby(p *process) {
	s.monitor.arbitration.isAdmissionBlocked, s.faults.hasLostStandbyData = true, true
	instanceID := s.monitor.siteStates[west].InstanceId
	for _, m := range s.listMembers(west) {
		diskLoss{machine: m, kind: diskWiped}.replaceDisk()
	}
	for _, m := range s.listMembers(west) {
		m.start()
	}
	s.waitForCondition(p, "the new instance", func() bool { return s.monitor.siteStates[east].Attachment.InstanceId != instanceID })
	p.sleep(s.getLeaseExpiryTime())
}

func TestNewStandbyInstanceNeedsOverride(t *testing.T) {
	for _, hasWitness := range []bool{false, true} {
		t.Run(fmt.Sprint("witness=", hasWitness), func(t *testing.T) {
			runArbiterScript(t, hasWitness, func(s *simulation, p *process) {
				if hasWitness {
					s.cutLocations(east, witnessLocation)
				}
				s.wipeStandby(p)
				s.requireNoService(p, east)
				if status := s.findControlLeader(east).instance.node.Agent.GetStatus(); !status.Standby.LacksVote {
					s.fail("A8 new instance", "site east has the status {%v}, expected lacks_vote", status.Standby)
				}
				s.requireOverrideRefusal(p, west, newPromotion())
				s.requireOverrideRefusal(p, east, newSuspension())
				s.requireNoService(p, east)
				s.requireDecision(p, east, addOverride(newSuspension()))
				s.requireService(p, east)
				s.waitForCondition(p, "the new record", func() bool { return arbiter.AreSitesArbiters(s.monitor.siteStates[east]) })
			})
		})
	}
}

func TestWitnessAdmitsNewStandbyInstance(t *testing.T) {
	runArbiterScript(t, true, func(s *simulation, p *process) {
		s.wipeStandby(p)
		s.cutLocations(east, witnessLocation)
		p.sleep(s.getLeaseExpiryTime())
		s.requireService(p, east)
	})
}

// awaitedAdmissionPattern is the failure beside a new instance of a standby with one replica.
// Its predecessor cannot be promoted, but east waits for the witness or the override all the same.
const awaitedAdmissionPattern = "availability at .*: site east does not serve"

// East cannot tell whether the two nodes that empty ones have replaced are destroyed, or are cut off and promoted.
// With one replica, no promotion can do without the third node.
func TestReformedStandbyKeepsOnlyVoteThatLostNodesCannotUse(t *testing.T) {
	for _, shape := range []siteShape{{3, 3}, {3, 1}} {
		for _, hasWitness := range []bool{false, true} {
			t.Run(fmt.Sprint(shape, " witness=", hasWitness), func(t *testing.T) {
				t.Parallel()
				err := checkScriptAlone(Options{hasWitness: hasWitness, standbyShapes: []siteShape{shape}}, func(s *simulation, p *process) {
					s.monitor.arbitration.isAdmissionBlocked, s.faults.hasLostStandbyData = true, true
					healWitness := s.cutLocations(east, witnessLocation)
					instanceID := s.monitor.siteStates[west].InstanceId
					s.wipeDisks(s.listMembers(west)[1:]...)
					if p.sleep(s.getLeaseExpiryTime() + 5*time.Second); shape == (siteShape{3, 3}) {
						s.requireNoService(p, east)
						if healWitness(); !hasWitness {
							s.requireOverrideRefusal(p, east, newSuspension())
							s.requireDecision(p, east, addOverride(newSuspension()))
						}
					}
					s.requireService(p, east)
					s.waitForEast(p, "a record without the lost nodes, which may be granting leases", func(state *wire.SiteState) bool {
						return state.GetArbiterRecord().StandbyInstanceId != instanceID
					})
				})
				if shape.replicaCount == 1 {
					knownissue.RequireFailure(t, awaitedAdmissionPattern, err)
				} else {
					require.NoError(t, err)
				}
			})
		}
	}
}

// reinitializePrimary returns once west has attached a new instance of east, which is stopped.
func (s *simulation) reinitializePrimary(p *process) {
	s.reinitializeSite(p, s.listMembers(east), nil)
	s.waitForNewPrimaryInstance(p)
}

func (s *simulation) waitForNewPrimaryInstance(p *process) {
	s.waitForCondition(p, "the new instance", func() bool {
		return s.monitor.siteStates[west].Remote.LimitState == wire.LimitState_LIMIT_AWAITING_STANDBY
	})
	p.sleep(3 * time.Second)
}

// The old instance of east may have continued with the witness, or alone under its lifted limit.
func TestInitializedPrimaryHasNoVote(t *testing.T) {
	for _, hasWitness := range []bool{false, true} {
		t.Run(fmt.Sprint("witness=", hasWitness), func(t *testing.T) {
			runArbiterScript(t, hasWitness, func(s *simulation, p *process) {
				if hasWitness {
					s.cutLocations(west, witnessLocation)
				} else {
					s.requireDecision(p, east, newSuspension())
				}
				s.stopPrimary(p, false)
				s.reinitializePrimary(p)
				s.requireOverrideRefusal(p, west, newPromotion())
				s.requireDecision(p, west, addOverride(newPromotion()))
			})
		})
	}
}

// West's record keeps the limit, because east has lifted it out of west's reach. That instance of east may only be cut off.
func TestInitializedPrimaryHasNoVoteAfterUnseenSuspension(t *testing.T) {
	for name, suspend := range map[string]func(*simulation, *process){
		"override": func(s *simulation, p *process) {
			restartWest := s.stopWholeSite(west)
			s.requireDecision(p, east, addOverride(newSuspension()))
			s.stopPrimary(p, false)
			restartWest()
		},
		"relayed vote": func(s *simulation, p *process) {
			defer s.cutLocations(east, west)()
			if !s.suspendWithRelayedVote(p) {
				s.fail("setup", "west has not recorded the suspension")
			}
			s.stopPrimary(p, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			script := func(s *simulation, p *process) {
				suspend(s, p)
				heal := s.cutLocations(east, west)
				s.reinitializeSite(p, s.listMembers(east), nil)
				if s.suspendWithRelayedVote(p) {
					s.fail("arbiter's consent", "west has recorded the suspension of a new instance of east")
				}
				heal()
				s.waitForNewPrimaryInstance(p)
				s.requireOverrideRefusal(p, west, newPromotion())
				s.requireDecision(p, west, addOverride(newPromotion()))
			}
			// A random claim ID decides whether the new instance's first record outranks that of west.
			for seed := range uint64(12) {
				require.NoError(t, checkScriptAlone(Options{Seed: seed, standbyShapes: leaseShapes}, script), "seed %d", seed)
			}
		})
	}
}

// suspendWithRelayedVote reports whether west has recorded east's suspension, which then must succeed.
func (s *simulation) suspendWithRelayedVote(p *process) bool {
	request := newSuspension()
	refusal := s.runExactRequest(p, s.listMachines(east)[0], request)
	if refusal.GetAnnouncementId() == 0 {
		s.fail("setup", "the suspension has ended as {%v}, expected an announcement", refusal)
	}
	record := adminclient.NewSuspensionRecord(s.listMachines(east)[0].getStatus(), refusal)
	standby := s.listMachines(west)[0]
	if record.Add(standby.getStatus(), s.runExactRequest(p, standby, record.NewRequest(false)), nil); record.Check() != nil {
		return false
	}
	record.AddProof(request)
	s.requireDecision(p, east, request)
	return true
}
