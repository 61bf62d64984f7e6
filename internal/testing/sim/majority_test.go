package sim

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// runOnLargePrimaries runs script on deployments whose primary has 5 to 7 nodes.
func runOnLargePrimaries(t *testing.T, options Options, script func(*simulation, *process)) {
	runOnLargePrimarySeeds(t, 8, options, script)
}

func runOnLargePrimarySeeds(t *testing.T, seedCount uint64, options Options, script func(*simulation, *process)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := options
			options.Seed, options.hasLargePrimary = seed, true
			result := runScript(options, func(s *simulation, p *process) {
				p.sleep(3 * time.Second)
				script(s, p)
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
		})
	}
}

// requireResolution follows a fault. Within the time of P3, every shard must resolve a later timestamp and report that to observer.
func (s *simulation) requireResolution(p *process, observer *machine) {
	p.sleep(maxInDoubtTime - time.Second)
	issued := s.monitor.timelineOrder[0].epochs
	p.sleep(time.Second)
	epoch, watermark := issued[len(issued)-1].epoch, kv.Timestamp(observer.instance.node.Agent.GetProgress().Watermark)
	if watermark.Epoch() <= epoch {
		s.fail("P3 in doubt", "the watermark is %v, expected one after epoch %d; the status is {%v}", watermark, epoch, observer.getStatus())
	}
}

func (s *simulation) cutNodeLink(left, right uint32) (heal func()) {
	return s.dropMessages(func(from, to *machine, _ wire.Message) bool {
		ends := []uint32{uint32(from.settings.ID), uint32(to.settings.ID)}
		return slices.Contains(ends, left) && slices.Contains(ends, right)
	})
}

func TestFiveReplicasSurviveTwoFailures(t *testing.T) {
	runOnLargePrimaries(t, Options{}, func(s *simulation, p *process) {
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: 5}
		if procedure := s.runRequest(p, s.machines[0], request); procedure.GetState() != pb.Procedure_SUCCEEDED {
			s.fail("procedure", "the procedure ended as {%v}", procedure)
		}
		for _, m := range s.machines[:2] {
			m.crash(true)
			defer m.start()
		}
		s.requireResolution(p, s.machines[2])
	})
}

func TestWithdrawnLeaderHandsOverToDrainingNode(t *testing.T) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		p.sleep(3 * time.Second)
		for _, m := range s.listMachines(east)[2:] {
			m.extraDiskLatency = 100 * time.Millisecond
			defer func() { m.extraDiskLatency = 0 }()
		}
		p.sleep(4 * time.Second)
		defer s.dropMessages(isForwarded)()
		defer s.cutNodeLink(1, 2)()
		s.requireResolution(p, s.machines[2])
	})
}

// The leader of a shard loses one follower, and the other follower has withdrawn from another link.
func TestTwoCutLinksLeaveEveryShardReachable(t *testing.T) {
	var hasSuchShard atomic.Bool
	t.Cleanup(func() {
		if !hasSuchShard.Load() {
			t.Error("no deployment has a shard whose leader would withdraw")
		}
	})
	runOnLargePrimaries(t, Options{}, func(s *simulation, p *process) {
		for _, shard := range s.monitor.siteStates[east].Shards {
			// Of two nodes, the one with the higher ID withdraws.
			leader, remaining, withdrawing := shard.Nodes[0], slices.Min(shard.Nodes[1:]), slices.Max(shard.Nodes[1:])
			if leader < remaining || remaining == 1 {
				continue
			}
			hasSuchShard.Store(true)
			defer s.dropMessages(isForwarded)()
			defer s.cutNodeLink(1, withdrawing)()
			p.sleep(2 * time.Second)
			defer s.cutNodeLink(leader, remaining)()
			s.requireResolution(p, s.machines[remaining-1])
			return
		}
	})
}

func TestRemovalFinishesAfterAnotherNodeHasDied(t *testing.T) {
	runOnLargePrimaries(t, Options{rereplicationDelay: 3 * time.Second}, func(s *simulation, p *process) {
		dead := s.machines[2]
		dead.crash(true)
		defer dead.start()
		s.faults.hasChangedMembers[east] = true
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: s.machines[3].describe()}
		if procedure := s.runRequest(p, s.machines[0], request); procedure.GetState() != pb.Procedure_SUCCEEDED {
			s.fail("procedure", "the removal ended as {%v}", procedure)
		}
	})
}
