package health

import (
	"slices"
	"strings"
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func newHealthySite(name string, role pb.SiteRole) *pb.SiteStatus {
	return &pb.SiteStatus{
		Site: name, Role: role, NodeId: 1, Available: true, ControlLeader: 1, ReplicaCount: 3, OtherSite: "west",
		Nodes:   []*pb.NodeStatus{{Id: 1, Alive: true}, {Id: 2, Alive: true}, {Id: 3, Alive: true}},
		Shards:  []*pb.ShardStatus{{Leader: 1, Voters: []uint32{1, 2, 3}, Synchronized: []uint32{1, 2, 3}}},
		Standby: &pb.StandbyStatus{LagMs: 200, LagLimitMs: 10_000},
	}
}

// expectFinding checks that change causes exactly one finding in a healthy primary.
func expectFinding(t *testing.T, expectedKind Kind, expectedText string, change func(*pb.SiteStatus)) {
	t.Helper()
	site := newHealthySite("east", pb.SiteRole_PRIMARY)
	change(site)
	findings := CheckSite(site)
	if len(findings) != 1 || findings[0].Kind != expectedKind || !strings.Contains(findings[0].Message, expectedText) || !strings.Contains(findings[0].NextStep, "`plimsoll ") {
		t.Errorf("findings are %q, expected one %v with %q and a command", findings, expectedKind, expectedText)
	}
}

func TestHealthyDeploymentHasNoFindings(t *testing.T) {
	if findings := CheckDeployment([]*pb.SiteStatus{newHealthySite("east", pb.SiteRole_PRIMARY), newHealthySite("west", pb.SiteRole_STANDBY)}); len(findings) > 0 {
		t.Errorf("findings are %q, expected none", findings)
	}
}

func TestReplicaFaultsAreProblems(t *testing.T) {
	expectFinding(t, Kind{"dead_nodes", Problem}, "node 2", func(s *pb.SiteStatus) { s.Nodes[1].Alive = false })
	expectFinding(t, Kind{"no_control_leader", Problem}, "site east has no control leader", func(s *pb.SiteStatus) { s.ControlLeader = 0 })
	expectFinding(t, Kind{"leaderless_shards", Problem}, "shard 0", func(s *pb.SiteStatus) { s.Shards[0].Leader = 0 })
	expectFinding(t, Kind{"under_replicated_shards", Problem}, "fewer than 3", func(s *pb.SiteStatus) { s.Shards[0].Synchronized = []uint32{1, 2} })
	expectFinding(t, Kind{"lagging_control_replicas", Problem}, "node 3", func(s *pb.SiteStatus) { s.LaggingControlNodes = []uint32{3} })
}

func TestSiteFaultsAreProblems(t *testing.T) {
	expectFinding(t, Kind{"fenced", Problem}, "a later history", func(s *pb.SiteStatus) { s.Role, s.FenceReason = pb.SiteRole_FENCED, "a later history" })
	expectFinding(t, Kind{"unavailable", Problem}, "is unavailable", func(s *pb.SiteStatus) { s.Available = false })
	expectFinding(t, Kind{"writes_refused_for_lag", Problem}, "is slow (node 4)", func(s *pb.SiteStatus) {
		s.Standby.WritesRefused, s.Standby.PinningCause, s.Standby.PinningNode = true, "shard 1 is slow", 4
	})
}

func TestTwoPrimariesAreAProblem(t *testing.T) {
	findings := CheckDeployment([]*pb.SiteStatus{newHealthySite("east", pb.SiteRole_PRIMARY), newHealthySite("west", pb.SiteRole_PRIMARY)})
	if messages := ListMessages(findings, Problem); !slices.Equal(messages, []string{"sites east and west both report the primary role"}) {
		t.Errorf("problems are %q", messages)
	}
}

func TestTwoStandbysAreAProblem(t *testing.T) {
	east, west := newHealthySite("east", pb.SiteRole_STANDBY), newHealthySite("west", pb.SiteRole_STANDBY)
	east.Timeline, east.Timelines, west.Timeline, west.Timelines = 1, []uint64{1}, 2, []uint64{1, 2}
	findings := CheckDeployment([]*pb.SiteStatus{east, west})
	if len(findings) != 1 || findings[0].Kind != (Kind{"two_standbys", Problem}) || !strings.Contains(findings[0].NextStep, "--site west") {
		t.Errorf("findings are %q, expected two_standbys with the promotion of west", findings)
	}
}
