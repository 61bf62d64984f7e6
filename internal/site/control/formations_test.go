package control

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

const testFormationTerm = 1 << 40

// requestFormation asks for a formation of shard 0 on node 2, and returns the recorded one.
func (s *testSite) requestFormation(cut uint64) *wire.Formation {
	s.route(2, 2, &wire.FormationRequest{
		Formation: &wire.Formation{Term: testFormationTerm, Founder: kv.NewReplicaID(2, 7)}, StateVersion: s.getLeader().agent.state.Version, Cut: cut,
	})
	s.advance(100 * time.Millisecond)
	return s.getLeader().agent.state.FindFormation(0)
}

func TestOnlyRecordedFormationMovesCut(t *testing.T) {
	s := newSiteAtVersion(t, config.Standby, 3, version.Latest)
	// A proof stands for the primary's digest vectors.
	s.getLeader().agent.leader.monitor.matcher.matchedTimestamp = 100
	s.report(10, 10, nil)
	if formation := s.requestFormation(5); formation != nil {
		t.Fatalf("the formation {%v} is recorded, although its founder has only the cut 5 of 10", formation)
	}
	if formation := s.requestFormation(10); formation.GetFounder() == 0 {
		t.Fatalf("the formation is {%v}, expected one with a founder", formation)
	}
	s.report(20, 10, nil)
	s.requireCut(10, 10)
	s.report(20, 10, func(shards []*wire.ShardReport) { shards[0].FormationTerm = testFormationTerm })
	s.requireCut(20, 10)
	if formation := s.getLeader().agent.state.FindFormation(0); formation.Founder != 0 {
		t.Fatalf("the formation is {%v} after its report, expected no founder", formation)
	}
}

func TestEvacuationOfVersion4GetsFormations(t *testing.T) {
	s := newSiteAtVersion(t, config.Standby, 3, version.Latest, func(state *wire.SiteState) {
		state.ReplicaCount = 1
		for _, group := range state.Shards {
			group.Nodes = []uint32{3}
		}
	})
	s.report(10, 10, nil)
	if formations := s.getLeader().agent.state.Formations; len(formations) > 0 {
		t.Fatalf("without a dead node, the formations are %v", formations)
	}
	s.nodes[1].isPaused = true
	s.advance(2 * time.Second)
	s.report(10, 10, nil)
	if formations := s.getLeader().agent.state.Formations; len(formations) != testShardCount {
		t.Fatalf("with a dead node without shards, the formations are %v, expected one per shard", formations)
	}
}

func TestLeaderlessShardGetsItsFormationLater(t *testing.T) {
	s := newSiteAtVersion(t, config.Standby, 3, version.Latest, func(state *wire.SiteState) {
		state.ReplicaCount = 1
		for _, group := range state.Shards {
			group.Nodes = []uint32{3}
		}
	})
	s.nodes[1].isPaused = true
	s.advance(2 * time.Second)
	s.report(10, 10, func(shards []*wire.ShardReport) { shards[0].Shard = 1 })
	if state := s.getLeader().agent.state; state.FindFormation(0) != nil || len(state.Formations) != testShardCount-1 {
		t.Fatalf("without a report of shard 0, the formations are %v, expected those of the other shards", state.Formations)
	}
	s.report(10, 10, nil)
	if formations := s.getLeader().agent.state.Formations; len(formations) != testShardCount {
		t.Fatalf("after a report of shard 0, the formations are %v, expected one per shard", formations)
	}
}
