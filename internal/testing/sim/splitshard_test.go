package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// The lost history moves shard 0 off two of its nodes, so a rollback that their observers miss leaves it with two majorities.
func TestShardThatMovedInALostHistoryKeepsBothMajorities(t *testing.T) {
	options := Options{hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{}}}
	runSeeds(t, options, (*simulation).splitShard, 4)
}

func (s *simulation) splitShard(p *process) {
	majority, backups, replicaIDs := s.moveShardOffMajority(p)
	// Without a control group, the rolled-back replicas log a second history but commit no transaction.
	reconnect := s.dropMessages(func(from, to *machine, message wire.Message) bool {
		raft, _ := message.(*wire.Raft)
		isRolledBack := slices.Contains(majority, from)
		return isRolledBack != slices.Contains(majority, to) || isRolledBack && kv.ShardID(raft.GetShard()) == kv.ControlGroup
	})
	s.recordHistoryLoss(newFormerMajorityLoss(majority))
	startFromBackups(majority, diskRolledBack, backups)
	p.sleep(3 * time.Second)
	reconnect()
	s.waitForEast(p, "the fence", func(state *wire.SiteState) bool { return slices.Contains(state.Fence.GetSplitShards(), 0) })
	p.sleep(5 * time.Second)
	for index, m := range majority {
		if group, _ := m.disk.GetGroup(0); group.ReplicaID != replicaIDs[index] {
			s.fail("lost history", "node %d has deleted its replica of shard 0", m.settings.ID)
		}
	}
	s.finishWithDetachment(p, s.listMembersExcept(majority))
}

// moveShardOffMajority crashes two nodes of shard 0 in turn, and waits for the moves. It returns them with their earlier disks and replica IDs.
func (s *simulation) moveShardOffMajority(p *process) (majority []*machine, backups []*disk, replicaIDs []uint64) {
	return s.moveShardOffReplicas(p, 1, 2)
}

// moveShardOffReplicas is moveShardOffMajority for the nodes at placementIndexes of shard 0.
func (s *simulation) moveShardOffReplicas(p *process, placementIndexes ...int) (majority []*machine, backups []*disk, replicaIDs []uint64) {
	p.sleep(3 * time.Second)
	s.waitForEast(p, "the placement", func(state *wire.SiteState) bool { return state.MembershipTarget == nil && s.checkReplicas(east) == nil })
	for _, index := range placementIndexes {
		majority = append(majority, s.machines[s.monitor.siteStates[east].Shards[0].Nodes[index]-1])
	}
	backups = s.copyDisks(p, majority, false)
	for _, m := range majority {
		group, _ := m.disk.GetGroup(0)
		replicaIDs = append(replicaIDs, group.ReplicaID)
		m.crash(true)
		s.waitForEast(p, "the move of the shard", func(state *wire.SiteState) bool {
			return state.MembershipTarget == nil && !slices.Contains(state.Shards[0].Nodes, uint32(m.settings.ID))
		})
	}
	return majority, backups, replicaIDs
}

// giveUpMajority wipes majority, promotes the standby, and rejoins it.
func (s *simulation) giveUpMajority(p *process, majority []*machine) {
	startFromBackups(majority, diskWiped, make([]*disk, len(majority)))
	s.recordHistoryLoss(s.faults.historyLoss)
	p.sleep(3 * time.Second)
	s.faults.historyLoss.survivor = west
	s.promoteSurvivor(p)
	s.orderRecovery(s.listMembers(east), &pb.ReformGroupsRequest{})
	s.repeatProcedure(p, east, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN}, func(state *wire.SiteState) bool { return state.Fence == nil })
}

func (s *simulation) waitForEast(p *process, event string, hasHappened func(*wire.SiteState) bool) {
	s.faults.healTime = s.now
	defer func() { s.faults.healTime = 0 }()
	s.waitUntil(p, "progress of "+event, func() error {
		if state := s.monitor.siteStates[east]; !hasHappened(state) {
			return errors.New(state.String())
		}
		return nil
	})
}

// checkReadOfSplitShard writes to the moved shard, and reads it through an intact node before the fence.
// Until then only the messages between gateways, shard leaders and the sequencer pass between the majorities.
func checkReadOfSplitShard(diskKind string) error {
	options := Options{hasLargePrimary: true, rereplicationDelay: time.Second, standbyShapes: []siteShape{{}}}
	return checkScriptAlone(options, func(s *simulation, p *process) {
		majority, backups, _ := s.moveShardOffMajority(p)
		gateway, key := s.machines[s.monitor.siteStates[east].Shards[0].Nodes[0]-1], s.findKeyOfFirstShard(paddingPrefix)
		s.requirePut(p, gateway, key)
		isReconnecting := false
		s.dropMessages(func(from, to *machine, message wire.Message) bool {
			isRolledBack := slices.Contains(majority, from)
			switch message := message.(type) {
			case *wire.Raft:
				if isRolledBack && kv.ShardID(message.Shard) == kv.ControlGroup {
					return true
				}
			case *wire.Leaders, *wire.EpochRequest, *wire.EpochResponse, *wire.Read, *wire.ReadResult:
				if isReconnecting {
					return false
				}
			}
			return isRolledBack != slices.Contains(majority, to)
		})
		startFromBackups(majority, diskKind, backups)
		p.sleep(3 * time.Second)
		isReconnecting = true
		p.sleep(2 * time.Second)
		response := s.callUnrecorded(p, gateway, &pb.Request{Get: &pb.GetRequest{Keys: [][]byte{key}}})
		if values := response.GetGet().GetValues(); len(values) > 0 && values[0].Version == 0 {
			s.fail("P4 stale read", "node %d has not returned an acknowledged row", gateway.settings.ID)
		} else if len(values) == 0 {
			s.fail("setup", "node %d answered {%v}", gateway.settings.ID, response)
		}
	})
}

// A leader of the rolled-back majority has the higher term. Reverted nodes wait for their observers, and elect none.
func TestSplitShardServesNoStaleRead(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkReadOfSplitShard(diskReverted))
	require.NoError(t, checkReadOfSplitShard(diskRolledBack))
}
