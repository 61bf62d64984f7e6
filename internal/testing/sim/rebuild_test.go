package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// heldLearner is a replica that receives its leader's entries and is not promoted.
type heldLearner struct {
	shard           uint32
	machine, leader *machine
	allowPromotion  func()
}

// holdLearner adds the primary's spare node, and keeps the first of its shard replicas that catches up a learner.
func (s *simulation) holdLearner(p *process) *heldLearner {
	isSpare := func(m *machine) bool { return m.settings.Site == east && m.settings.JoinsLater }
	held := &heldLearner{machine: s.machines[slices.IndexFunc(s.machines, isSpare)]}
	held.allowPromotion = s.dropMessages(func(from, to *machine, message wire.Message) bool {
		raft, isRaft := message.(*wire.Raft)
		if !isRaft || from != held.machine || kv.ShardID(raft.Shard) == kv.ControlGroup {
			return false
		}
		if held.leader == nil && raftpb.MessageType(raft.Type) == raftpb.MsgAppResp && !raft.Reject {
			held.shard, held.leader = raft.Shard, to
		}
		return held.leader != nil && raft.Shard == held.shard && raftpb.MessageType(raft.Type) == raftpb.MsgHeartbeatResp
	})
	s.faults.hasChangedMembers[east] = true
	s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_ADD_NODES, Nodes: held.machine.describe()})
	held.machine.start()
	if p.sleep(3 * time.Second); held.leader == nil {
		// With few shards, a new node gets a replica only from a node that leaves.
		leaving := s.machines[s.monitor.siteStates[east].Shards[0].Nodes[1]-1]
		s.startProcedure(east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: leaving.describe()})
	}
	s.waitUntil(p, "progress of the learner", func() error {
		if held.leader == nil {
			return errors.New("it has acknowledged no entry")
		}
		return nil
	})
	return held
}

// A paused learner handles the appends of two leaders in one batch, and the first leader does not know of the second.
func TestAppendsOfTwoTermsInOneBatchRebuildNoReplica(t *testing.T) {
	runScriptOnSeeds(t, func(s *simulation, p *process) {
		p.sleep(2 * time.Second)
		held := s.holdLearner(p)
		defer held.allowPromotion()
		p.sleep(200 * time.Millisecond)
		held.machine.instance.pauseCount++
		defer s.dropMessages(func(from, to *machine, message wire.Message) bool {
			if removal, _ := message.(*wire.Removal); removal.GetDiverged() {
				s.fail("P10 rebuild", "node %d ordered a rebuild on node %d, although no majority was lost", from.settings.ID, to.settings.ID)
			}
			raft, isRaft := message.(*wire.Raft)
			return isRaft && raft.Shard == held.shard && (from == held.leader || to == held.leader) && from != held.machine && to != held.machine
		})()
		p.sleep(2500 * time.Millisecond)
		held.machine.instance.pauseCount--
		p.sleep(time.Second)
	})
}

// A disk that was saved before its node had a state publishes the initial one, which the monitor may never have seen.
func TestMonitorIgnoresOldStateOfRestoredDisk(t *testing.T) {
	runScriptOnSeed(t, 0, func(s *simulation, p *process) {
		p.sleep(2 * time.Second)
		m, expected := s.listMachines(east)[0], s.monitor.siteStates[east]
		clear(s.monitor.seenVersions)
		s.observeSiteState(m, m.initialState)
		if actual := s.monitor.siteStates[east]; actual != expected {
			s.fail("monitor", "the site's state has version %d, expected %d", actual.Version, expected.Version)
		}
		s.observeSiteState(m, expected)
	})
}
