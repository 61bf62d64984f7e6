package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// A group with two voters has no leader after the loss of either disk. These scripts delay
// the third voter, and most empty a disk as soon as a procedure has reported success.

// thirdVoterDelay is longer than a promotion needs for the second voter.
const thirdVoterDelay = 12 * time.Second

// blockCopiesTo keeps the shard replicas of m from getting a base within the standby, until the returned function is called.
func (s *simulation) blockCopiesTo(m *machine) (allowCopies func()) {
	return s.dropMessages(func(from, to *machine, message wire.Message) bool {
		return to == m && isDiffWithinStandby(from, to, message)
	})
}

// recoverQuorumsWithTwoVoters recovers the standby's groups. Its last node gets no base until the returned function is called.
func (s *simulation) recoverQuorumsWithTwoVoters(p *process) (allowCopies func()) {
	machines := s.listMachines(west)
	allowCopies = s.blockCopiesTo(machines[2])
	s.wipeDisks(machines[1:]...)
	p.sleep(9 * time.Second)
	return allowCopies
}

// promoteWithoutLink returns the duration of the promotion.
func (s *simulation) promoteWithoutLink(p *process) time.Duration {
	defer s.dropMessages(isBetweenSites)()
	startTime := s.now
	s.requireProcedure(p, s.listMachines(west)[0], pb.ProcedureKind_PROMOTE)
	return s.now - startTime
}

// growStandby adds nodes to a standby that has one, and returns the request for three replicas.
func (s *simulation) growStandby(p *process) *pb.ProcedureRequest {
	s.faults.hasChangedMembers[west] = true
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_NODES}
	for _, m := range s.machines {
		if m.settings.Site == west && m.settings.JoinsLater {
			request.Nodes = append(request.Nodes, m.describe()...)
			m.start()
		}
	}
	s.runRequest(p, s.listMachines(west)[0], request)
	return &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: 3}
}

func TestPromotedSiteSurvivesDiskLossAfterQuorumRecovery(t *testing.T) {
	for lostIndex := range 2 {
		t.Run(fmt.Sprint("disk ", lostIndex), func(t *testing.T) {
			runOnDeployments(t, 1, siteShape{3, 3}, func(s *simulation, p *process) {
				s.schedule(thirdVoterDelay, s.recoverQuorumsWithTwoVoters(p))
				s.promoteWithoutLink(p)
				s.wipeDisks(s.listMachines(west)[lostIndex])
			})
		})
	}
}

func TestPromotedSiteSurvivesDiskLossAfterQuorumRecoveryOfControlGroup(t *testing.T) {
	runOnDeployments(t, 1, siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		allowJoin := s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			request, isJoinRequest := message.(*wire.JoinRequest)
			return isJoinRequest && from == machines[2] && kv.ShardID(request.Shard) == kv.ControlGroup
		})
		s.wipeDisks(machines[1:]...)
		p.sleep(9 * time.Second)
		s.schedule(thirdVoterDelay, allowJoin)
		s.promoteWithoutLink(p)
		s.wipeDisks(machines[0])
	})
}

// After a refill, all three replicas are voters. The one without a base still votes and stores the log.
func TestPromotionDoesNotWaitForBaseOfThirdVoter(t *testing.T) {
	runOnDeployments(t, 1, siteShape{3, 3}, func(s *simulation, p *process) {
		machines := s.listMachines(west)
		s.forceRefill(p)
		defer s.blockCopiesTo(machines[2])()
		p.sleep(6 * time.Second)
		s.promoteWithoutLink(p)
		s.wipeDisks(machines[0])
	})
}

func TestPromotionDoesNotWaitForVoterOnFailedNode(t *testing.T) {
	for name, injectFault := range map[string]func(*machine){
		"dead": func(m *machine) { m.crash(true) },
		"stalled disk": func(m *machine) {
			// The next sync takes at least half of this time.
			m.extraDiskLatency = 2 * thirdVoterDelay
			m.sim.schedule(time.Second, func() { m.extraDiskLatency = 0 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnDeployments(t, 1, siteShape{3, 3}, func(s *simulation, p *process) {
				defer s.recoverQuorumsWithTwoVoters(p)()
				failed := s.listMachines(west)[2]
				injectFault(failed)
				defer failed.start()
				if duration := s.promoteWithoutLink(p); duration > thirdVoterDelay {
					s.fail("promotion time", "the promotion took %v", duration)
				}
			})
		})
	}
}

// A membership change must not lower the number of voters that a promotion waits for.
func TestPromotedSiteSurvivesDiskLossDuringMembershipChange(t *testing.T) {
	runOnDeployments(t, 1, siteShape{3, 3}, func(s *simulation, p *process) {
		allowCopies := s.recoverQuorumsWithTwoVoters(p)
		s.schedule(thirdVoterDelay, allowCopies)
		s.startProcedure(west, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SET_REPLICA_COUNT, ReplicaCount: 3})
		s.promoteWithoutLink(p)
		s.wipeDisks(s.listMachines(west)[0])
	})
}

func TestSwitchoverIsRefusedWithoutThirdVoter(t *testing.T) {
	requireRefusal := func(s *simulation, p *process) {
		s.faults.hasChangedRoles = true
		procedure := s.runRequest(p, s.machines[0], &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER})
		if mode := s.monitor.siteStates[east].Mode; mode.Version != 1 {
			s.fail("refusal", "got {%v} and the mode {%v}", procedure, mode)
		}
	}
	t.Run("recovered", func(t *testing.T) {
		runOnDeployments(t, 1, siteShape{3, 3}, func(s *simulation, p *process) {
			defer s.recoverQuorumsWithTwoVoters(p)()
			p.sleep(thirdVoterDelay)
			requireRefusal(s, p)
		})
	})
	t.Run("set-replicas", func(t *testing.T) {
		runOnDeployments(t, 1, siteShape{1, 1}, func(s *simulation, p *process) {
			request := s.growStandby(p)
			defer s.dropMessages(func(_, to *machine, message wire.Message) bool {
				raft, isRaft := message.(*wire.Raft)
				if !isRaft || to.settings.Site != west || kv.ShardID(raft.Shard) == kv.ControlGroup {
					return false
				}
				// Only the third replica of a shard loses its appends.
				shard := s.listMachines(west)[0].getStatus().Shards[raft.Shard]
				return raftpb.MessageType(raft.Type) == raftpb.MsgApp && len(shard.Voters) == 2 && slices.Contains(shard.Learners, uint32(to.settings.ID))
			})()
			s.startProcedure(west, request)
			p.sleep(thirdVoterDelay)
			requireRefusal(s, p)
		})
	})
}

// delayCommitOfThirdVoter keeps the followers of shard 0 from learning for duration
// that the entry which adds its third voter has committed.
func (s *simulation) delayCommitOfThirdVoter(duration time.Duration) (heal func()) {
	var additionIndex uint64
	var endTime time.Duration
	return s.dropMessages(func(from, _ *machine, message wire.Message) bool {
		raft, isRaft := message.(*wire.Raft)
		if !isRaft || raft.Shard != 0 || from.settings.Site != west {
			return false
		}
		for offset, entry := range raft.Entries {
			change, index := &raftpb.ConfChange{}, raft.Index+1+uint64(offset)
			isChange := raftpb.EntryType(entry.Type) == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, change) == nil
			if isChange && change.GetType() == raftpb.ConfChangeAddNode && index > raft.Commit && len(s.monitor.siteStates[west].Shards[0].Nodes) == 3 {
				additionIndex, endTime = index, s.now+duration
			}
		}
		return raft.Commit >= additionIndex && s.now < endTime
	})
}

// A follower applies a membership change only when it learns that the entry has committed.
func TestSiteSurvivesDiskLossAfterSetReplicas(t *testing.T) {
	runTwoSiteScript(t, siteShape{1, 1}, func(s *simulation, p *process) {
		request := s.growStandby(p)
		s.requireProcedure(p, s.machines[0], pb.ProcedureKind_SWITCHOVER)
		first := s.listMachines(west)[0]
		defer s.delayCommitOfThirdVoter(time.Second)()
		s.runRequest(p, first, request)
		s.wipeDisks(s.machines[first.getStatus().Shards[0].Leader-1])
	})
}
