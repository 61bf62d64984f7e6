package control

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestRestoredShardMovesOnlyOnceChecked(t *testing.T) {
	s := newSiteAtVersion(t, config.Primary, 4, version.Latest)
	shard := slices.IndexFunc(s.initial.Shards, func(group *wire.Placement) bool { return slices.Contains(group.Nodes, 4) })
	reportVoters := func() { s.reportVoters(func(shard int) []uint32 { return s.initial.Shards[shard].Nodes }) }
	hasMoved := func() bool { return !slices.Contains(s.getLeader().agent.state.Shards[shard].Nodes, 4) }
	s.restartRestored(s.nodes...)
	s.advance(3 * time.Second)
	reportVoters()
	s.runProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: 4}}})
	reportVoters()
	if hasMoved() {
		t.Fatalf("shard %d has moved before its check", shard)
	}
	s.runProcedure(&pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
	s.advance(time.Second)
	reportVoters()
	if !hasMoved() {
		t.Errorf("shard %d has not moved, although its check is waived", shard)
	}
}
