package sim

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// runWithSmallerStandby runs script on deployments whose primary has three replicas, and whose operator does not accept fewer.
func runWithSmallerStandby(t *testing.T, options Options, shape siteShape, script func(*simulation, *process)) {
	t.Helper()
	options.standbyShapes, options.waitsForReplicas = []siteShape{shape}, true
	for options.Seed = range uint64(2) {
		require.NoError(t, checkScript(options, func(s *simulation, p *process) {
			p.sleep(2 * time.Second)
			script(s, p)
		}), "seed %d", options.Seed)
	}
}

// startPromotionWithoutLink returns when the standby has become the primary.
func (s *simulation) startPromotionWithoutLink(p *process) {
	defer s.dropMessages(isBetweenSites)()
	s.faults.hasChangedRoles = true
	s.repeatProcedure(p, west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}, func(state *wire.SiteState) bool {
		return state.Mode.Role == wire.Role_ROLE_PRIMARY
	})
}

// requireWrites fails the run unless west commits a write within 10 s, or commits none, as isExpected says.
func (s *simulation) requireWrites(p *process, isExpected bool) {
	c, hasCommitted := &client{sim: s, process: p, knowsMembers: true}, false
	for deadline := s.now + 10*time.Second; s.now < deadline && !hasCommitted; p.sleep(pollInterval) {
		c.primarySite = west
		hasCommitted = c.commit(&pb.CommitRequest{Mutations: []*pb.Mutation{newPut(formatKey(flagPrefix, 0), nil)}})
	}
	if hasCommitted != isExpected {
		s.fail("writes", "hasCommitted is %t, and site %s has the state {%v}", hasCommitted, west, s.monitor.siteStates[west])
	}
}

func TestPromotedSiteGrowsAndSurvivesDiskLoss(t *testing.T) {
	for lostIndex := range 3 {
		t.Run(fmt.Sprint("disk ", lostIndex), func(t *testing.T) {
			t.Parallel()
			runWithSmallerStandby(t, Options{}, siteShape{3, 1}, func(s *simulation, p *process) {
				s.promoteWithoutLink(p)
				s.requireWrites(p, true)
				s.wipeDisks(s.listMachines(west)[lostIndex])
			})
		})
	}
}

func TestGrowingSiteRefusesWritesUntilThirdVoter(t *testing.T) {
	t.Parallel()
	runWithSmallerStandby(t, Options{}, siteShape{3, 1}, func(s *simulation, p *process) {
		allowCopies := s.blockNewReplicasOn(s.listMachines(west)[2])
		s.startPromotionWithoutLink(p)
		s.requireWrites(p, false)
		allowCopies()
		s.requireWrites(p, true)
	})
}

// blockNewReplicasOn keeps m from joining shards, until the returned function is called.
func (s *simulation) blockNewReplicasOn(m *machine) (allowCopies func()) {
	return s.dropMessages(func(from, _ *machine, message wire.Message) bool {
		request, isJoinRequest := message.(*wire.JoinRequest)
		return isJoinRequest && from == m && int(request.Shard) < s.scenario.deployment.ShardCount
	})
}

// The node without a shard dies before or while it gets its replicas. The others must not wait for their turn behind it.
func TestGrowthAfterPromotionPassesDeadNode(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			runWithSmallerStandby(t, Options{}, siteShape{2, 1}, func(s *simulation, p *process) {
				s.startPromotionWithoutLink(p)
				added := s.machines[len(s.machines)-1]
				defer s.blockNewReplicasOn(added)()
				s.faults.hasChangedMembers[west] = true
				added.start()
				s.repeatProcedure(p, west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_NODES, Nodes: added.describe()}, func(state *wire.SiteState) bool {
					return state.MembershipTarget != nil
				})
				p.sleep(delay)
				added.crash(true)
				defer added.start()
				s.requireWrites(p, true)
			})
		})
	}
}

func TestSiteThatCannotGrowRefusesWritesUntilOperatorDecides(t *testing.T) {
	for name, decide := range map[string]func(*simulation, *process){
		"allow fewer replicas": func(s *simulation, p *process) {
			s.runRequest(p, s.listMachines(west)[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: true})
		},
		"set replicas": func(s *simulation, p *process) {
			s.faults.hasChangedMembers[west] = true
			s.runRequest(p, s.listMachines(west)[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: 2})
		},
		"add a node": func(s *simulation, p *process) { s.growStandby(p) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithSmallerStandby(t, Options{}, siteShape{2, 1}, func(s *simulation, p *process) {
				first := s.listMachines(west)[0]
				if wait := first.getStatus().RedundancyWait; !strings.Contains(wait, "--allow-fewer-replicas") {
					s.fail("status", "the standby reports the wait %q", wait)
				}
				s.startPromotionWithoutLink(p)
				// The wait is replicated.
				for _, m := range s.listMachines(west) {
					m.crash(true)
					m.start()
				}
				s.runRequest(p, first, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, DryRun: true, AllowFewerReplicas: true})
				s.requireWrites(p, false)
				if procedure := first.getStatus().SiteProcedure; !procedure.AwaitsOperator || !strings.Contains(procedure.Message, "may be lost") {
					s.fail("status", "the procedure is {%v}", procedure)
				}
				decide(s, p)
				s.requireWrites(p, true)
			})
		})
	}
}

// Two replicas put each commit on two disks, but the loss of either stops the shard.
func TestTwoReplicasDoNotReplaceThree(t *testing.T) {
	t.Parallel()
	runWithSmallerStandby(t, Options{}, siteShape{2, 2}, func(s *simulation, p *process) {
		s.startPromotionWithoutLink(p)
		s.requireWrites(p, false)
	})
}

func TestOldPrimaryRejoinsAndTakesOverDuringWait(t *testing.T) {
	t.Parallel()
	runWithSmallerStandby(t, Options{}, siteShape{2, 1}, func(s *simulation, p *process) {
		s.startPromotionWithoutLink(p)
		p.sleep(2 * time.Second)
		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_REJOIN)
		if !s.machines[0].getStatus().PrimaryAwaitsRedundancy {
			s.fail("status", "the rejoined site does not report the wait of its primary")
		}
		s.requireProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_SWITCHOVER)
	})
}

func TestEmptiedStandbyKeepsCountThatItWasGrowingTo(t *testing.T) {
	t.Parallel()
	runWithSmallerStandby(t, Options{}, siteShape{3, 1}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		allowCopies := s.blockNewReplicasOn(machines[2])
		s.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: 3})
		p.sleep(2 * time.Second)
		s.wipeDisks(machines...)
		allowCopies()
		p.sleep(10 * time.Second)
		if status := machines[0].getStatus(); status.Role != pb.SiteRole_STANDBY || status.ReplicaCount != 3 {
			s.fail("replica count", "the emptied standby has the status {%v}", status)
		}
	})
}

func TestSeedsWithGrowthAfterPromotion(t *testing.T) {
	options := Options{standbyShapes: []siteShape{{3, 1}, {3, 1}, {4, 1}, {2, 1}, {3, 2}}, waitsForReplicas: true}
	runSeeds(t, options, func(s *simulation, p *process) {
		p.sleep(time.Second)
		s.forceFailover()
		s.injectFaults(p)
	}, min(24, 4*runtime.GOMAXPROCS(0)))
}

// promoteBesideRestartingNode promotes a standby that has two voters, while the node of the third crashes and stays down for downtime, again and again.
func (s *simulation) promoteBesideRestartingNode(p *process, downtime time.Duration) {
	p.sleep(2 * time.Second)
	defer s.recoverQuorumsWithTwoVoters(p)()
	restarting := s.listMachines(west)[2]
	defer restarting.start()
	defer s.startProcess(func(p *process) {
		for {
			restarting.crash(true)
			p.sleep(downtime)
			restarting.start()
			p.sleep(2 * time.Second)
		}
	}).stop()
	defer s.dropMessages(isBetweenSites)()
	if procedure := s.runProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_PROMOTE); procedure.GetState() != pb.Procedure_SUCCEEDED {
		s.fail("promotion", "after %v, the procedure is {%v}", recoveryTimeout, procedure)
	}
}

func TestPromotionDoesNotWaitForRestartingNode(t *testing.T) {
	t.Parallel()
	checkPromotion := func(downtime time.Duration) error {
		return checkScript(Options{standbyShapes: []siteShape{{3, 3}}}, func(s *simulation, p *process) { s.promoteBesideRestartingNode(p, downtime) })
	}
	require.NoError(t, checkPromotion(10*time.Second))
	require.NoError(t, checkPromotion(2*time.Second))
}
