package sim

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func isDiffWithinStandby(from, to *machine, message wire.Message) bool {
	_, isDiff := message.(*wire.DiffResponse)
	return isDiff && from.settings.Site == west && to.settings.Site == west
}

// promoteWithOneCopy promotes a standby whose followers cannot copy a base until
// allowCopies has run, and requires that it acknowledges nothing before that.
func (s *simulation) promoteWithOneCopy(p *process, allowCopies func()) {
	const copyDelay, maxCopyTime = 3 * time.Second, 15 * time.Second
	p.sleep(6 * time.Second)
	defer s.dropMessages(isBetweenSites)()
	s.schedule(copyDelay, func() {
		for _, t := range s.history.transactionOrder {
			if t.isAcknowledged && len(t.timeline.lineage) > 1 {
				s.fail("P1 durability", "transaction %v was acknowledged while each shard had one valid base", t.id)
			}
		}
		allowCopies()
	})
	startTime := s.now
	s.requireProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_PROMOTE)
	if duration := s.now - startTime; duration < copyDelay || duration > copyDelay+maxCopyTime {
		s.fail("promotion time", "the promotion took %v, and copies were possible after %v", duration, copyDelay)
	}
}

// forceRefill makes the primary checkpoint commits that the standby lacks. The refill starts when it returns.
func (s *simulation) forceRefill(p *process) {
	s.requireProcedure(p, s.machines[0], pb.ProcedureKind_SUSPEND_STANDBY)
	defer s.dropMessages(isBetweenSites)()
	// A worker may start only one checkpoint per skip.
	for range 3 + s.scenario.deployment.ShardCount {
		p.sleep(2 * time.Second)
		s.skipped += 6 * time.Minute
	}
	p.sleep(2 * time.Second)
	if !s.network.proofs.getTimeline(s.monitor.siteStates[east].Mode.Timeline).needsRefill() {
		s.fail("setup", "no checkpoint of a primary's leader has passed its standby")
	}
}

func TestPromotionAwaitsMajorityAfterRefill(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		s.forceRefill(p)
		allowCopies := s.dropMessages(isDiffWithinStandby)
		s.promoteWithOneCopy(p, allowCopies)
		leader := s.machines[s.listMachines(west)[0].getStatus().Shards[0].Leader-1]
		s.wipeDisks(leader)
	})
}

func TestPromotionAwaitsMajorityAfterQuorumRecovery(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		allowCopies := s.dropMessages(isDiffWithinStandby)
		s.wipeDisks(s.listMachines(west)...)
		p.sleep(3 * time.Second)
		s.promoteWithOneCopy(p, allowCopies)
	})
}

func TestPromotionWithOneStandbyNodeDownDoesNotWait(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		defer s.dropMessages(isBetweenSites)()
		p.sleep(timing.ComputeMaxLeaseWait(s.scenario.deployment.LagLimit.Duration) + time.Second)
		// The node has been down for less than timing.NodeFailureTimeout, which would end a wait for it.
		machines[2].crash(true)
		defer machines[2].start()
		p.sleep(time.Second)
		startTime := s.now
		s.requireProcedure(p, machines[0], pb.ProcedureKind_PROMOTE)
		if duration := s.now - startTime; duration > 500*time.Millisecond {
			s.fail("promotion time", "the promotion took %v", duration)
		}
	})
}

// A standby recovers its quorums from a node that has missed the cut from which the primary measures its lag.
// Its shards restart from the primary's checkpoints, and it is promoted before it has regained that cut.
func TestStandbyThatHasLostItsCutIsNotPromoted(t *testing.T) {
	runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		machines[2].crash(true)
		// A large commit that another one follows ends a change batch, so every shard has one below lastTimestamp.
		c := &client{sim: s, process: p, primarySite: east, knowsMembers: true}
		for _, valueBytes := range []int{256 << 10, 0} {
			request, shardCount := &pb.CommitRequest{}, s.scenario.deployment.ShardCount
			for tag := 0; len(request.Mutations) < shardCount; tag++ {
				if key := formatKey(paddingPrefix, tag); int(kv.ShardOfKey(key, shardCount)) == len(request.Mutations) {
					request.Mutations = append(request.Mutations, newPut(key, make([]byte, valueBytes)))
				}
			}
			for !c.commit(request.CloneVT()) {
				p.sleep(pollInterval)
			}
		}
		p.sleep(time.Second)
		lastTimestamp := machines[0].getStatus().Standby.Cut
		// The refill must end within 5 s of those commits, before a checkpoint can pass them.
		p.sleep(500 * time.Millisecond)
		defer s.dropMessages(func(_, _ *machine, message wire.Message) bool {
			batch, isBatch := message.(*wire.ChangeBatch)
			return isBatch && batch.UpTo > lastTimestamp
		})()
		// A message that is still in flight would tell the restarted nodes the cut.
		machines[0].crash(true)
		machines[1].crash(true)
		p.sleep(pollInterval)
		s.wipeDisks(machines[:2]...)
		machines[2].start()
		for deadline := s.now + 5*time.Second; machines[0].getStatus().Standby.VisibleCut == 0 && s.now < deadline; {
			p.sleep(pollInterval)
		}
		defer s.dropMessages(isBetweenSites)()
		s.requireDetachAdvice(p, machines[0])
	})
}

func TestLossWindowCoversCutThatWasLostByRestore(t *testing.T) {
	for _, kind := range []string{diskRestored, diskRolledBack} {
		runTwoSiteScript(t, siteShape{3, 3}, func(s *simulation, p *process) {
			p.sleep(time.Second)
			var losses []diskLoss
			for _, m := range s.listMachines(west) {
				losses = append(losses, diskLoss{m, kind, m.disk.clone()})
			}
			p.sleep(s.scenario.deployment.LagLimit.Duration + 2*time.Second)
			c := &client{sim: s, process: p, primarySite: east, knowsMembers: true}
			for !c.commit(&pb.CommitRequest{Mutations: []*pb.Mutation{newPut(formatKey(paddingPrefix, 0), nil)}}) {
				p.sleep(pollInterval)
			}
			defer s.dropMessages(isBetweenSites)()
			for _, loss := range losses {
				loss.replaceDisk()
			}
			// A message that is still in flight would tell the restarted nodes the cut.
			p.sleep(time.Second)
			for _, loss := range losses {
				loss.machine.start()
			}
			if p.sleep(3 * time.Second); kind == diskRestored {
				s.requireDetachAdvice(p, losses[0].machine)
				return
			}
			s.faults.hasUndetectableStandbyRevert = true
			s.promoteWithoutLink(p)
		})
	}
}
