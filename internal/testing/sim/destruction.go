package sim

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// destroyShards is a first phase in which the primary, at one replica per shard, loses
// a disk. An operator promotes the standby and runs `rejoin --lost`, amid other faults.
func (s *simulation) destroyShards(p *process) {
	if p.sleep(2 * time.Second); !s.hasStandby() {
		return
	}
	s.faults.hasChangedRoles, s.faults.hasChangedMembers[east] = true, true
	s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: 1}, func(state *wire.SiteState) bool {
		return state.MembershipProcedure.GetState() == pb.Procedure_SUCCEEDED
	})
	s.scenario.faultTime += s.now
	faults := s.startProcess(func(p *process) { s.injectFaultsOf(p, s.drawFaultKinds(transientFaultKinds)) })
	defer faults.stop()
	p.sleep(s.drawDuration(0, 2*time.Second))

	// These leave the primary with commits that the standby lacks, and with undecided prepares.
	for _, inject := range []func(*simulation) bool{(*simulation).cutLink, (*simulation).blockDecisions} {
		if s.drawChance(0.6) {
			inject(s)
		}
	}
	p.sleep(s.drawDuration(0, time.Second))
	lost := s.machines[drawElement(s, s.monitor.siteStates[east].Shards...).Nodes[0]-1]
	s.destroyDisk(lost)
	s.scheduleUndo(lost.start)
	s.failOverFrom(p, lost)
}

// destroyDisk wipes the disk of a node of a primary that has one replica per shard, and leaves the node down.
func (s *simulation) destroyDisk(lost *machine) {
	for shard, placement := range s.monitor.siteStates[lost.settings.Site].Shards {
		if placement.Nodes[0] == uint32(lost.settings.ID) {
			s.faults.destroyedShards = append(s.faults.destroyedShards, uint32(shard))
			s.counts["destroyed shard"]++
		}
	}
	diskLoss{machine: lost, kind: diskWiped}.replaceDisk()
}

// failOverFrom promotes the other site, and rejoins the site of lost without that node's shards.
func (s *simulation) failOverFrom(p *process, lost *machine) {
	s.repeatProcedure(p, getOtherSite(lost.settings.Site), &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}, func(state *wire.SiteState) bool {
		return state.Mode.Role.IsPrimary()
	})
	s.repeatProcedure(p, lost.settings.Site, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN, Nodes: lost.describe()}, func(state *wire.SiteState) bool {
		return state.Mode.Role.IsStandby()
	})
}

// repeatProcedure requests a procedure until isDone holds for the newest state of site.
func (s *simulation) repeatProcedure(p *process, site string, request *pb.ProcedureRequest, isDone func(*wire.SiteState) bool) {
	for deadline := s.now + recoveryTimeout; !isDone(s.monitor.siteStates[site]); p.sleep(5 * pollInterval) {
		state := s.monitor.siteStates[site]
		if s.now > deadline {
			s.logStatuses()
			s.fail(fmt.Sprint("progress of ", request.Kind), "site %s has the state {%v}", site, state)
		}
		if state.MembershipTarget == nil {
			s.startProcedure(site, request.CloneVT())
		}
	}
}

func (s *simulation) isOnDestroyedShard(key []byte) bool {
	return s.isDestroyed(uint32(kv.ShardOfKey(key, s.scenario.deployment.ShardCount)))
}

func (s *simulation) isDestroyed(shard uint32) bool {
	return slices.Contains(s.faults.destroyedShards, shard)
}
