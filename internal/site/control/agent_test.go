package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/failover"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

func TestEpochsIncreaseAcrossFailures(t *testing.T) {
	s := newSite(t, config.Primary, 4, removeOtherSite)
	var last kv.Epoch
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"nothing", func() {}},
		{"the end of a range", func() {
			l := s.getLeader().agent.leader
			l.sequencer.RaiseFloor(kv.Epoch(l.group.machine.EpochCeiling) - 1)
		}},
		{"a paused leader", func() { s.getLeader().isPaused = true }},
		{"a restart of all nodes", func() {
			for _, n := range s.nodes {
				s.restart(n)
			}
		}},
		{"a wiped leader", func() { s.wipe(s.getLeader()) }},
		{"another wiped node", func() { s.wipe(s.nodes[1]) }},
		{"the loss of all control replicas", func() {
			for _, n := range s.nodes[:3] {
				s.wipe(n)
			}
			s.advance(time.Second)
			s.route(4, 4, &wire.ShardReports{Reports: []*wire.ShardReport{{ResolvedTimestamp: uint64(last.Timestamp())}}})
			s.settle()
			for _, n := range s.nodes {
				if _, err := n.agent.ReformGroups(&pb.ReformGroupsRequest{AllowUnreportedLoss: true}); err != nil {
					t.Fatal(err)
				}
			}
		}},
	} {
		step.run()
		s.advance(6 * time.Second)
		for range 2 {
			epoch := s.fetchEpoch()
			if epoch <= last {
				t.Fatalf("after %s, epoch %d follows %d", step.name, epoch, last)
			}
			last = epoch
		}
	}
}

func TestElectionOnSlowDisksTakesOneTerm(t *testing.T) {
	const writeDuration = 400 * time.Millisecond
	s := newSite(t, config.Primary, 3)
	previous := s.getLeader()
	previous.isPaused = true
	for _, n := range s.nodes {
		n.isLogStalled = true
	}
	// The survivors' writes complete in turn.
	for index := range 10 {
		s.advance(writeDuration / 2)
		s.nodes[1+index%2].log.Sync()
	}
	if term, expected := s.getLeader().agent.leader.term, previous.agent.leader.term+1; term != expected {
		t.Fatalf("the new leader's term is %d, expected %d", term, expected)
	}
}

func TestStandbyIssuesNoEpoch(t *testing.T) {
	if epoch := newSite(t, config.Standby, 3).fetchEpoch(); epoch != 0 {
		t.Fatalf("a standby issued epoch %d", epoch)
	}
}

func TestDeposedLeaderGrantsNoTerm(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	requestTerm := func(n *testNode) uint64 {
		n.received = nil
		s.route(n.id, n.id, &wire.QuorumRecoveryTermRequest{Nonce: 1})
		s.settle()
		return getLast[*wire.QuorumRecoveryTerm](n).GetTerm()
	}
	deposed := s.getLeader()
	first := requestTerm(deposed)
	deposed.isPaused = true
	s.advance(3 * time.Second)
	second := requestTerm(s.getLeader())
	s.drops = func(from, to kv.NodeID) bool { return from == deposed.id || to == deposed.id }
	deposed.isPaused, deposed.inbox = false, nil
	if third := requestTerm(deposed); first == 0 || second <= first || third != 0 || deposed.agent.leader == nil {
		t.Fatalf("the granted terms are %d and %d, and %d from the deposed leader", first, second, third)
	}
}

func TestCutIsReplicatedBeforeUse(t *testing.T) {
	s := newSite(t, config.Standby, 4)
	s.report(50, 0, func(shards []*wire.ShardReport) { shards[2].ResolvedTimestamp = 30 })
	s.requireCut(30, 0)
	s.nodes[1].isLogStalled, s.nodes[2].isLogStalled = true, true
	s.report(60, 30, nil)
	s.requireCut(30, 30)
	s.nodes[1].isLogStalled, s.nodes[2].isLogStalled = false, false
	s.advance(100 * time.Millisecond)
	s.requireCut(60, 30)
	for _, n := range s.nodes {
		s.restart(n)
	}
	s.advance(time.Second)
	s.requireCut(60, 0)
}

func TestCutIgnoresUnusableReports(t *testing.T) {
	for name, edit := range map[string]func(*wire.ShardReport){
		"another mode": func(report *wire.ShardReport) { report.ModeVersion = 2 },
		"stale base":   func(report *wire.ShardReport) { report.BaseStale = true },
		"lost disk": func(report *wire.ShardReport) {
			report.Term, report.ResolvedTimestamp, report.AppliedTimestamp = 9, 0, 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, config.Standby, 3)
			s.report(10, 10, nil)
			s.report(20, 20, func(shards []*wire.ShardReport) { edit(shards[1]) })
			s.requireCut(10, 10)
		})
	}
}

func TestRefillsInstallOnlyWhenAllShardsReachOneTimestamp(t *testing.T) {
	const fetching, staged = wire.Refill_REFILL_FETCHING, wire.Refill_REFILL_STAGED
	s := newSite(t, config.Standby, 3)
	requireRound := func(watermark, resolved uint64, refills [2]wire.Refill, expectedTimestamp uint64, isInstallable bool) {
		t.Helper()
		summary := failover.Summarize(s.initial)
		summary.Role = wire.Role_ROLE_PRIMARY
		s.route(100, s.getLeader().id, &wire.CrossSiteHeartbeat{
			Site: "remote", Summary: summary, Progress: &wire.SiteProgress{Timeline: s.initial.Mode.Timeline, Watermark: watermark},
		})
		s.report(resolved, 10, func(shards []*wire.ShardReport) {
			for index, refill := range refills {
				shards[index].Refill, shards[index].ResolvedTimestamp, shards[index].RefillTimestamp = refill, 10, expectedTimestamp
			}
		})
		if progress := getLast[*wire.SiteProgress](s.nodes[2]); progress.RefillTimestamp != expectedTimestamp || progress.RefillsStaged != isInstallable {
			t.Fatalf("the progress is {%v}, expected refill timestamp %d and refills_staged %t", progress, expectedTimestamp, isInstallable)
		}
	}
	s.report(10, 10, nil)
	requireRound(50, 10, [2]wire.Refill{fetching, fetching}, 50, false)
	// The other two shards have not received the timestamp yet.
	requireRound(60, 40, [2]wire.Refill{staged, staged}, 50, false)
	requireRound(70, 55, [2]wire.Refill{staged, fetching}, 50, false)
	requireRound(80, 55, [2]wire.Refill{staged, staged}, 50, true)

	// A shard that is behind the primary's checkpoint again starts the next round.
	s.report(55, 50, func(shards []*wire.ShardReport) { shards[0].Refill, shards[0].FloorTimestamp = fetching, 50 })
	s.requireCut(55, 50)
	if progress := getLast[*wire.SiteProgress](s.nodes[2]); progress.RefillTimestamp != 80 || progress.RefillsStaged {
		t.Fatalf("the progress is {%v}, expected a new round at 80", progress)
	}
}

func TestRefillsKeepOldCutUntilAllAreStaged(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	s.report(10, 10, func(shards []*wire.ShardReport) {
		shards[0].Refill, shards[1].Refill = wire.Refill_REFILL_STAGED, wire.Refill_REFILL_FETCHING
	})
	if getLast[*wire.SiteProgress](s.nodes[2]).RefillsStaged {
		t.Fatal("refills may be installed while shard 1 is fetching")
	}
	s.report(20, 20, func(shards []*wire.ShardReport) { shards[0].ResolvedTimestamp, shards[0].FloorTimestamp = 50, 50 })
	s.requireCut(20, 10)
	if watermark := getLast[*wire.SiteProgress](s.nodes[2]).Watermark; watermark != 20 {
		t.Fatalf("the watermark is %d below the floor, expected the applied timestamp 20", watermark)
	}
	s.report(50, 50, func(shards []*wire.ShardReport) { shards[0].FloorTimestamp = 50 })
	s.requireCut(50, 50)
}

func TestStatusNamesWhatPinsTheCut(t *testing.T) {
	for _, test := range []struct {
		role          config.Role
		edit          func(*wire.ShardReport)
		expectedCause string
	}{
		{config.Primary, func(report *wire.ShardReport) { report.ResolvedTimestamp, report.InDoubtCount = 1, 7 }, "has 7 transactions in doubt"},
		{config.Standby, func(report *wire.ShardReport) { report.ResolvedTimestamp, report.AppliedTimestamp = 1, 1 }, "is slow to receive"},
		{config.Standby, func(report *wire.ShardReport) { report.AppliedTimestamp = 1 }, "is slow to apply"},
		{config.Standby, func(report *wire.ShardReport) { report.Shard = 0 }, "has no leader"},
	} {
		s := newSite(t, test.role, 4)
		for timestamp := range uint64(10) {
			s.route(100, 1, &wire.CrossSiteHeartbeat{Site: "remote", Summary: failover.Summarize(s.initial)})
			s.report(timestamp+2, timestamp+2, func(shards []*wire.ShardReport) { test.edit(shards[3]) })
		}
		standby := s.nodes[1].agent.GetStatus().Standby
		if standby.PinningShard != 3 || standby.PinningNode != 4 || !strings.Contains(standby.PinningCause, test.expectedCause) {
			t.Errorf("got %v, expected shard 3, node 4 and %q", standby, test.expectedCause)
		}
		s.advance(2 * timing.LinkTimeout)
		if cause := s.nodes[1].agent.GetStatus().Standby.PinningCause; !strings.Contains(cause, "silent") {
			t.Errorf("the cause is %q, expected a silent link", cause)
		}
	}
}

func TestStatusAnswersWithoutQuorum(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	s.report(10, 0, nil)
	if status := s.nodes[2].agent.GetStatus(); !status.Available || status.Watermark != 10 {
		t.Fatalf("a working site has status %v", status)
	}
	s.nodes[0].isPaused, s.nodes[1].isPaused = true, true
	s.advance(2 * time.Second)
	if status := s.nodes[2].agent.GetStatus(); status.Available || status.ControlLeader != 0 || status.Nodes[0].Alive || len(status.Shards) != testShardCount {
		t.Fatalf("a site without a quorum has status %v", status)
	}
}

// An operator stops the next node as soon as the status shows no problem.
func TestWipedNodeIsReportedUntilItsControlReplicaCanVote(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	leader, wiped, other := s.getLeader(), s.nodes[1], s.nodes[2]
	wiped.isPaused = true
	s.advance(time.Second)
	s.wipe(wiped)
	if nodes := other.agent.GetStatus().LaggingControlNodes; !slices.Equal(nodes, []uint32{2}) {
		t.Fatalf("LaggingControlNodes is %v, expected [2]", nodes)
	}
	for stepCount := 0; len(leader.agent.GetStatus().LaggingControlNodes) > 0; stepCount++ {
		if s.advance(10 * time.Millisecond); stepCount == 500 {
			t.Fatalf("node 2 is still lagging after 5 s: %v", leader.agent.GetStatus())
		}
	}
	s.wipe(leader)
	leader.isPaused = true
	s.advance(2 * time.Second)
	if s.fetchEpoch() == 0 {
		t.Fatal("the two remaining nodes issue no epoch")
	}
}

func TestFenceSurvivesRestartAndReachesWipedNode(t *testing.T) {
	s := newSite(t, config.Primary, 4)
	// A node outside the control group passes the cross-site heartbeat on.
	s.route(100, 4, &wire.CrossSiteHeartbeat{Site: "remote", Summary: &wire.SiteSummary{
		Version: 5, Role: wire.Role_ROLE_PRIMARY, Timelines: []*wire.Timeline{s.initial.Timelines[0], {Id: 2, ForkTimestamp: 10}},
	}})
	s.advance(100 * time.Millisecond)
	s.drops = func(kv.NodeID, kv.NodeID) bool { return true }
	s.restart(s.nodes[3])
	s.wipe(s.nodes[1])
	s.advance(time.Second)
	if state := getLast[*wire.SiteState](s.nodes[1]); state != nil {
		t.Fatalf("a wiped node that has heard nothing published %v", state)
	}
	if role := getLast[*wire.SiteState](s.nodes[3]).Mode.Role; role != wire.Role_ROLE_FENCED_PRIMARY {
		t.Fatalf("a restarted node has role %v", role)
	}
	s.drops = nil
	s.advance(time.Second)
	if role := getLast[*wire.SiteState](s.nodes[1]).GetMode().GetRole(); role != wire.Role_ROLE_FENCED_PRIMARY {
		t.Fatalf("the wiped node has role %v", role)
	}
}

func TestDryRunChangesNothing(t *testing.T) {
	s := newSite(t, config.Primary, 4)
	s.advance(time.Second)
	expectedVersion := s.getLeader().agent.GetState().Version
	var result *pb.Procedure
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: 2}}, DryRun: true}
	s.nodes[3].agent.StartProcedure(request, func(procedure *pb.Procedure, _ error) { result = procedure })
	s.advance(time.Second)
	if version := s.getLeader().agent.GetState().Version; result.GetState() != pb.Procedure_PLANNED || version != expectedVersion {
		t.Fatalf("got %v and state version %d, expected a plan and version %d", result, version, expectedVersion)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	n := s.nodes[0]
	n.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: snapshotKey, Value: wire.Marshal(&wire.ControlSnapshot{FormatVersion: formatVersion + 1})}}}, nil)
	n.log.Sync()
	if _, err := NewAgent(n.env, n.log, n.agent.config); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("got error %v, expected one that names the format version", err)
	}
}

func TestNewerRecordFormatStopsTheNode(t *testing.T) {
	n := newSite(t, config.Primary, 3).nodes[0]
	defer func() {
		if err, _ := recover().(error); err == nil || !strings.Contains(err.Error(), "format version 2") {
			t.Fatalf("got error %v, expected one that names the format version", err)
		}
	}()
	n.agent.lifecycle.group.Apply(100, wire.Marshal(&wire.ControlRecord{FormatVersion: formatVersion + 1}))
}
