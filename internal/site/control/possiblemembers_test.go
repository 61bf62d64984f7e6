package control

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/membership"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/site/sequencer"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

// newGrownSite returns a site of the nodes 1 to 3, whose configuration file has joins_later for 2 and 3. All are paused.
func newGrownSite(t *testing.T, role config.Role) *testSite {
	s := newSite(t, role, 3)
	s.initial, s.configuredNodes = s.initial.CloneVT(), []kv.NodeID{1, 2, 3}
	s.initial.Members = []*wire.Member{s.initial.FindMember(1), s.initial.FindMember(100)}
	s.initial.ReplicaCount = 1
	membership.PlaceGroups(s.initial, testShardCount)
	for _, n := range s.nodes {
		n.isPaused = true
	}
	return s
}

// offerRestart plays a primary that has record, and grants a term to any node that asks.
func (s *testSite) offerRestart(record *wire.SiteRecord) {
	for range 50 {
		for _, n := range s.nodes {
			if n.isPaused {
				continue
			}
			n.agent.Receive(100, &wire.CrossSiteHeartbeat{
				Site: "remote", Sender: &wire.Member{Id: 100}, Summary: &wire.SiteSummary{Version: 5, Role: wire.Role_ROLE_PRIMARY, Timelines: s.initial.Timelines},
				Details: &wire.CrossSiteDetails{Members: s.initial.ListMembers(false), ReceiverRecord: record},
			})
			for _, sent := range n.env.Sent {
				if request, isRequest := sent.Message.(*wire.QuorumRecoveryTermRequest); isRequest {
					s.route(100, n.id, &wire.QuorumRecoveryTerm{Shard: request.Shard, Nonce: request.Nonce, Term: sequencer.MinGrantedTerm})
				}
			}
		}
		s.advance(100 * time.Millisecond)
	}
}

func newTestRecord(replicaCount uint32, nodes ...uint32) *wire.SiteRecord {
	record := &wire.SiteRecord{ReplicaCount: replicaCount}
	for _, node := range nodes {
		record.Members = append(record.Members, &wire.Member{Id: node, Site: "local"})
	}
	return record
}

func (s *testSite) requireMembership(n *testNode, replicaCount uint32, nodes ...kv.NodeID) {
	s.t.Helper()
	if a := n.agent; !a.hasState || a.state.ReplicaCount != replicaCount || !slices.Equal(a.localNodes, nodes) {
		s.t.Fatalf("node %d has a state: %t, with %d replicas on nodes %v, expected %d on %v", n.id, a.hasState, a.state.ReplicaCount, a.localNodes, replicaCount, nodes)
	}
}

func TestEmptyNodeWaitsForEveryPossibleMember(t *testing.T) {
	for name, test := range map[string]struct {
		record          *wire.SiteRecord
		configuredNodes []kv.NodeID
	}{
		"known to the configuration file": {newTestRecord(1, 1), []kv.NodeID{1, 2, 3}},
		"known to the primary":            {newTestRecord(3, 1, 2, 3), []kv.NodeID{1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newGrownSite(t, config.Standby)
			s.configuredNodes = test.configuredNodes
			s.wipe(s.nodes[0])
			s.offerRestart(test.record)
			if s.nodes[0].agent.hasState {
				t.Fatal("node 1 has restarted the site without nodes 2 and 3")
			}
			s.restart(s.nodes[1])
			s.restart(s.nodes[2])
			s.offerRestart(test.record)
			s.requireMembership(s.nodes[0], 3, 1, 2, 3)
		})
	}
}

func TestEmptySiteRestartsWithItsRecordedMembers(t *testing.T) {
	t.Run("without removed nodes", func(t *testing.T) {
		s := newGrownSite(t, config.Standby)
		s.wipe(s.nodes[2])
		record := newTestRecord(1, 3)
		record.RemovedNodes = []uint32{2}
		s.offerRestart(record)
		s.requireMembership(s.nodes[2], 1, 3)
	})
	t.Run("with added nodes", func(t *testing.T) {
		s := newGrownSite(t, config.Standby)
		for _, n := range s.nodes {
			s.wipe(n)
		}
		s.offerRestart(newTestRecord(3, 1, 2, 3))
		s.requireMembership(s.nodes[0], 3, 1, 2, 3)
	})
}

func TestRestoredFirstNodeWaitsForConfiguredNodes(t *testing.T) {
	s := newGrownSite(t, config.Primary)
	first := s.nodes[0]
	first.log = memlog.New()
	first.log.Append(Bootstrap(first.id, s.initial), nil)
	first.log.Sync()
	first.log.Append(restorecheck.MarkRestored(first.log), nil)
	first.log.Sync()
	s.restart(first)
	s.advance(5 * time.Second)
	if first.agent.leader != nil {
		t.Fatal("node 1 leads the control group without an answer from nodes 2 and 3")
	}
	s.wipe(s.nodes[1])
	s.wipe(s.nodes[2])
	s.advance(5 * time.Second)
	if first.agent.leader == nil {
		t.Error("node 1 does not lead the control group, although nodes 2 and 3 have no replica")
	}
}

// reportVoters has node 1 report all shards with voters.
func (s *testSite) reportVoters(getVoters func(shard int) []uint32) {
	reports := &wire.ShardReports{}
	for shard := range testShardCount {
		reports.Reports = append(reports.Reports, &wire.ShardReport{
			Shard: uint32(shard), Term: 1, ModeVersion: 1, Timeline: s.initial.Mode.Timeline, Voters: getVoters(shard),
			Restore: &wire.RestoreReport{CompleteUpTo: 1, CheckedAfter: new(uint64(1))},
		})
	}
	s.route(1, 1, reports)
	s.advance(100 * time.Millisecond)
}

func TestRecoveryAfterRemovalCountsVoters(t *testing.T) {
	s := newSite(t, config.Primary, 5, removeOtherSite)
	lostNodes := []uint32{4, 5}
	var expected []uint32
	for shard, group := range s.initial.Shards {
		if slices.Contains(group.Nodes, 4) && slices.Contains(group.Nodes, 5) {
			expected = append(expected, uint32(shard))
		}
	}
	s.reportVoters(func(shard int) []uint32 { return s.initial.Shards[shard].Nodes })
	s.nodes[3].isPaused, s.nodes[4].isPaused = true, true
	s.advance(5 * time.Second)
	s.runProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: 4}, {Id: 5}}})
	s.advance(time.Second)
	agent := s.getLeader().agent
	plan, err := agent.ReformGroups(&pb.ReformGroupsRequest{LostNodes: lostNodes, DryRun: true, AllowUnreportedLoss: true})
	if err != nil || len(expected) == 0 {
		t.Fatalf("error %v, and shards %v on both lost nodes", err, expected)
	}
	for _, shard := range expected {
		if !slices.Contains(plan.MinorityShards, shard) {
			t.Errorf("the plan {%v} lacks shard %d, whose voters are %v", plan, shard, s.initial.Shards[shard].Nodes)
		}
		if nodes := agent.state.Shards[shard].Nodes; !slices.Equal(nodes, s.initial.Shards[shard].Nodes) {
			t.Errorf("shard %d has no leader, but its placement has changed to %v", shard, nodes)
		}
	}
}

func TestMovingShardKeepsItsPreviousVotersUntilItHasSettled(t *testing.T) {
	s := newSite(t, config.Primary, 4)
	shard := slices.IndexFunc(s.initial.Shards, func(group *wire.Placement) bool { return slices.Contains(group.Nodes, 4) })
	s.reportVoters(func(shard int) []uint32 { return s.initial.Shards[shard].Nodes })
	s.runProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: 4}}})
	agent := s.getLeader().agent
	if group := agent.state.Shards[shard]; slices.Contains(group.Nodes, 4) || !slices.Equal(group.PreviousVoters, s.initial.Shards[shard].Nodes) {
		t.Fatalf("the moving shard has the placement {%v}, expected the previous voters %v", group, s.initial.Shards[shard].Nodes)
	}
	s.reportVoters(func(shard int) []uint32 { return agent.state.Shards[shard].Nodes })
	s.advance(time.Second)
	if state := agent.state; len(state.Shards[shard].PreviousVoters) > 0 || !slices.Equal(state.RemovedNodes, []uint32{4}) {
		t.Errorf("after the removal, the shard has the placement {%v}, and removed_nodes is %v", state.Shards[shard], state.RemovedNodes)
	}
}

func TestUncheckedMajorityIsCountedAmongVoters(t *testing.T) {
	s := newSite(t, config.Primary, 5)
	agent := s.nodes[0].agent
	for node := range agent.detector.ListPeers {
		agent.detector.RecordHeartbeat(node, &wire.Heartbeat{IsProcessUnchecked: node >= 4})
	}
	for _, step := range []struct {
		previousVoters []uint32
		isExpected     bool
	}{{[]uint32{3, 4, 5}, true}, {nil, false}} {
		state := agent.state.CloneSuccessor()
		state.Shards = slices.Repeat([]*wire.Placement{{Nodes: []uint32{2, 3, 4}, PreviousVoters: step.previousVoters}}, testShardCount)
		if agent.adoptState(state); agent.hasUncheckedMajority != step.isExpected {
			t.Errorf("with the placement {%v}, hasUncheckedMajority is %t", state.Shards[0], agent.hasUncheckedMajority)
		}
	}
}

func TestRemovedStandbyNodesDoNotTakeOverThePromotedSite(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	member := s.nodes[0]
	promoted := member.agent.state.CloneVT()
	promoted.Version, promoted.EpochFloor, promoted.RemovedNodes, promoted.ReplicaCount = sequencer.MinGrantedTerm, 1<<34, []uint32{2, 3}, 1
	promoted.Members, promoted.Timelines = []*wire.Member{promoted.FindMember(1), promoted.FindMember(100)}, append(promoted.Timelines, &wire.Timeline{Id: 2})
	promoted.Mode = &wire.Mode{Version: promoted.Version, Role: wire.Role_ROLE_PRIMARY, Timeline: 2}
	promoted.DeploymentVersion = uint32(version.Latest)
	promoted.Arbitration = &wire.Arbitration{ClaimId: 1, Record: &wire.ArbiterRecord{Term: 2, Generation: 1, ClaimId: 1, PrimarySite: "local", PrimaryInstanceId: promoted.InstanceId}}
	membership.PlaceGroups(promoted, testShardCount)
	member.isPaused = true
	s.advance(5 * time.Second)

	member.log = memlog.New()
	member.log.Append(Bootstrap(member.id, promoted), nil)
	member.log.Sync()
	s.restart(member)
	s.advance(5 * time.Second)
	for _, n := range s.nodes {
		if state := n.agent.state; state.Mode.Role != wire.Role_ROLE_PRIMARY || (n.agent.lifecycle.group != nil) != (n == member) {
			t.Errorf("node %d has the role %v, and a control replica: %t", n.id, state.Mode.Role, n.agent.lifecycle.group != nil)
		}
	}
	if leader := member.agent.getControlLeader(); leader != member.id {
		t.Errorf("node 1 takes node %d for the control leader", leader)
	}
}

func TestRejectedStateDoesNotRaiseTheGroupsOwn(t *testing.T) {
	machine := &wire.ControlSnapshot{State: &wire.SiteState{Version: 5, Mode: &wire.Mode{Version: 1}}}
	applyRecord(machine, &wire.ControlRecord{State: &wire.SiteState{Version: 100, Mode: &wire.Mode{Version: 2}}, MinStateVersion: 200})
	if version := machine.State.Version; version != 5 {
		t.Errorf("the group's state has version %d, expected 5", version)
	}
}

func TestRestoredNodeWaitsForConfiguredNodesThatItsStateHasRemoved(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		s := newGrownSite(t, config.Primary)
		first, state := s.nodes[0], s.initial.CloneVT()
		state.RemovedNodes = []uint32{2, 3}
		first.log = memlog.New()
		first.log.Append(Bootstrap(first.id, state), nil)
		first.log.Sync()
		if isRestored {
			first.log.Append(restorecheck.MarkRestored(first.log), nil)
			first.log.Sync()
		}
		s.restart(first)
		s.advance(5 * time.Second)
		if isLeading := first.agent.leader != nil; isLeading == isRestored {
			t.Errorf("with isRestored %t and no answer from nodes 2 and 3, node 1 leads the control group: %t", isRestored, isLeading)
		}
	}
}
