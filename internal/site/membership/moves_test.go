package membership

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/site/detector"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal/memlog"
)

func TestRemovalKeepsDiskOfNodeThatAnswersTheCaller(t *testing.T) {
	state := newSiteState(5)
	request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: 4}, {Id: 5}}, RunningNodes: []uint32{5}}
	next, _, err := startMembershipChange(state, request, []uint32{4, 5})
	if lost := next.GetMembershipTarget().GetLost(); err != nil || !slices.Equal(lost, []uint32{4}) {
		t.Errorf("error %v, and the lost nodes %v, expected [4]", err, lost)
	}
}

func TestShardRestoredDuringMoveStaysRestored(t *testing.T) {
	log := memlog.New()
	log.Append(restorecheck.MarkRestored(log), nil)
	log.Sync()
	checker := restorecheck.NewChecker(log, detector.New(nil, log, 1), 1, 1, false)
	move := groupMove{current: &wire.Placement{Nodes: []uint32{1, 2}, PreviousVoters: []uint32{1}}, voters: []uint32{1, 2}}
	if move.awaitsRestoreCheck = checker.IsRestoredShard(move.current); !move.awaitsRestoreCheck || move.isSettled() {
		t.Errorf("a shard copied from a restored node has awaitsRestoreCheck %t, and is settled: %t", move.awaitsRestoreCheck, move.isSettled())
	}
}

// settledReports says that every group has the voters of its placement.
type settledReports struct {
	Reports
	state *wire.SiteState
}

func (r settledReports) GetShardReport(shard int) (*wire.ShardReport, bool) {
	return &wire.ShardReport{Voters: r.state.Shards[shard].Nodes}, true
}

func (r settledReports) ListControlMembers() (voters, learners []uint32) {
	return r.state.Control.Nodes, nil
}

func TestLeastRedundantShardsAreCopiedFirst(t *testing.T) {
	const newNode = 3
	state, log := newSiteState(3), memlog.New()
	state.Shards, state.MembershipTarget = nil, &wire.MembershipTarget{Control: state.Control}
	for _, nodes := range [][]uint32{{1, 2}, {1}} {
		for range minCopiesPerNode {
			state.Shards = append(state.Shards, &wire.Placement{Nodes: nodes})
			state.MembershipTarget.Shards = append(state.MembershipTarget.Shards, &wire.Placement{Nodes: append(slices.Clone(nodes), newNode)})
		}
	}
	nodes := detector.New(nil, log, newNode)
	next := View{State: state, Detector: nodes, Restore: restorecheck.NewChecker(log, nodes, newNode, 1, false), Reports: settledReports{state: state}}.AdvanceChange()
	for shard, before := range state.Shards {
		if isCopied := slices.Contains(next.Shards[shard].Nodes, newNode); isCopied != (len(before.Nodes) == 1) {
			t.Errorf("shard %d with %d replicas: isCopied is %t", shard, len(before.Nodes), isCopied)
		}
	}
}

// stoppedClock provides the only method of actor.Env that recording a heartbeat calls.
type stoppedClock struct{ actor.Env }

func (stoppedClock) Now() time.Duration { return 0 }

// Shard 0 moves from node 1 to node 4, beside node 3. Nodes 1 and 2 have trusted disks.
func TestMoveWaitsOnlyIfItMayFormRestoredMajority(t *testing.T) {
	const procedureID = 7
	type heartbeat = wire.Heartbeat
	for name, test := range map[string]struct {
		third, fourth             *heartbeat
		hasOtherShard, isExpected bool
	}{
		"trusted new node":           {&heartbeat{HasUncheckedRestore: true}, &heartbeat{StateVersion: procedureID}, false, true},
		"new node without the state": {&heartbeat{}, &heartbeat{StateVersion: 1}, false, false},
		"unchecked new node":         {&heartbeat{}, &heartbeat{StateVersion: procedureID, HasUncheckedReplacement: true}, false, false},
		"wiped node":                 {&heartbeat{}, &heartbeat{HasUncheckedReplacement: true}, true, true},
		"wiped beside restored node": {&heartbeat{HasUncheckedRestore: true}, &heartbeat{HasUncheckedReplacement: true}, true, false},
		"two restored nodes":         {&heartbeat{HasUncheckedRestore: true}, &heartbeat{HasUncheckedRestore: true}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			state, log := newSiteState(5), memlog.New()
			state.Shards, state.MembershipProcedure = []*wire.Placement{{Nodes: []uint32{1, 2, 3}}}, &pb.Procedure{Id: procedureID}
			state.MembershipTarget = &wire.MembershipTarget{Control: state.Control, Shards: []*wire.Placement{{Nodes: []uint32{4, 2, 3}}}}
			if other := (&wire.Placement{Nodes: []uint32{4, 2, 5}}); test.hasOtherShard {
				state.Shards, state.MembershipTarget.Shards = append(state.Shards, other), append(state.MembershipTarget.Shards, other)
			}
			nodes := detector.New(stoppedClock{}, log, 2)
			nodes.SetPeers(state.ListLocalNodes(), state)
			nodes.RecordHeartbeat(3, test.third)
			nodes.RecordHeartbeat(4, test.fourth)
			view := View{State: state, Self: 2, Detector: nodes, Restore: restorecheck.NewChecker(log, nodes, 2, 1, false), Reports: settledReports{state: state}}
			if hasMoved := view.AdvanceChange() != nil; hasMoved != test.isExpected {
				t.Errorf("hasMoved is %t, expected %t", hasMoved, test.isExpected)
			}
		})
	}
}

func TestCopyWindowFollowsTheSizeOfTheShards(t *testing.T) {
	state := newSiteState(1)
	state.Shards = slices.Repeat([]*wire.Placement{{Nodes: []uint32{1}}}, 1024)
	for dataBytes, expected := range map[uint64]int{1 << 20: 128, 8 << 30: 25, 1 << 40: minCopiesPerNode} {
		view := View{State: state, LocalNodes: state.ListLocalNodes(), Self: 1, OwnDiskUsage: &wire.DiskUsage{DataBytes: dataBytes}}
		if window := view.getCopyWindow(); window != expected {
			t.Errorf("with %d bytes in 1,024 shards, a node gets %d copies at a time, expected %d", dataBytes, window, expected)
		}
	}
}
