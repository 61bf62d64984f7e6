package membership

import (
	"slices"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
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
		for range maxCopiesPerNode {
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
