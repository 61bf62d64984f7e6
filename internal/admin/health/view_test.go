package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// newChangedPrimary returns the status of node 1 of the site east after change.
func newChangedPrimary(change func(*pb.SiteStatus)) *pb.SiteStatus {
	site := newHealthySite("east", pb.SiteRole_PRIMARY)
	change(site)
	return site
}

func isolateNode(site *pb.SiteStatus) {
	site.Available, site.ControlLeader, site.Nodes[1].Alive, site.Nodes[2].Alive = false, 0, false, false
	site.Shards[0].Leader, site.Shards[0].Synchronized, site.Standby.WritesRefused, site.Standby.LagMs = 0, []uint32{1}, true, 9000
}

func TestCutOffNodeSpeaksOnlyForItself(t *testing.T) {
	for name, change := range map[string]func(*pb.SiteStatus){
		"isolated": isolateNode,
		"withdrawn": func(s *pb.SiteStatus) {
			s.Available, s.NodeWithdrawn, s.ControlLeader, s.Nodes[1].Alive, s.Shards[0].Leader = false, true, 3, false, 0
		},
	} {
		site := newChangedPrimary(change)
		findings := CheckSite(site)
		require.NotEmpty(t, findings, name)
		for _, finding := range findings {
			require.True(t, strings.HasPrefix(finding.Message, "as seen by node 1, "), "%s: %s", name, finding.Message)
			require.NotRegexp(t, "standby|node recover|node remove", finding.Message+finding.NextStep, name)
		}
		require.Equal(t, Availability{Label: "unavailable through node 1"}, DescribeAvailability(site, nil), name)
	}
}

func TestRemovedNodeReportsOnlyItsRemoval(t *testing.T) {
	expectFinding(t, Kind{"non_member_node", Problem}, "node 4", func(s *pb.SiteStatus) { isolateNode(s); s.NodeId = 4 })
}

func TestLeaderlessShardIsNotBlamedOnStandby(t *testing.T) {
	expectFinding(t, Kind{"leaderless_shards", Problem}, "shard 0", func(s *pb.SiteStatus) { s.Shards[0].Leader, s.Standby.WritesRefused = 0, true })
	expectFinding(t, Kind{"leaderless_shards", Problem}, "shard 0", func(s *pb.SiteStatus) { s.Shards[0].Leader, s.Standby.LagMs = 0, 5000 })
}

func TestRemovalIsAdvisedOnlyIfAccepted(t *testing.T) {
	for name, fault := range map[string]func(*pb.NodeStatus){
		"dead": func(n *pb.NodeStatus) { n.Alive = false }, "slow disk": func(n *pb.NodeStatus) { n.SlowDisk = true },
	} {
		site := newChangedPrimary(func(s *pb.SiteStatus) { fault(s.Nodes[1]) })
		require.NotContains(t, fmt.Sprint(CheckSite(site), ReportSilentNode("east", site, 2, "", "")), "node remove", name)
		site.Nodes = append(site.Nodes, &pb.NodeStatus{Id: 4, Alive: true})
		require.Contains(t, fmt.Sprint(CheckSite(site)), "`plimsoll node remove 2`", name)
		site.Nodes[3].Leaving = true
		require.NotContains(t, fmt.Sprint(CheckSite(site)), "node remove", name)
	}
}

func TestSilentNodeAdviceFollowsItsSite(t *testing.T) {
	site := newChangedPrimary(func(s *pb.SiteStatus) { s.ReplicaCount = 1 })
	require.NotContains(t, ReportSilentNode("east", site, 2, "", "").NextStep, "node remove", "the site hears the node")
	require.NotContains(t, ReportSilentNode("east", nil, 2, "", "").NextStep, "node remove", "no node has replied")
	isolateNode(site)
	require.Equal(t, majorityStep, ReportSilentNode("east", site, 2, "", "").NextStep)
}

func TestSuspensionIsAdvisedOnlyIfItHelps(t *testing.T) {
	east := newChangedPrimary(func(s *pb.SiteStatus) {
		s.LinkSilent, s.Standby.WritesRefused, s.Timeline, s.Timelines = true, true, 1, []uint64{1}
	})
	require.Contains(t, fmt.Sprint(CheckSite(east)), "has not been promoted, `plimsoll standby suspend`")

	west := newHealthySite("west", pb.SiteRole_PRIMARY)
	west.LinkSilent, west.Standby.LimitLiftedReason, west.Timeline, west.Timelines = true, "promoted", 2, []uint64{1, 2}
	sites := []*pb.SiteStatus{east, west}
	require.NotContains(t, fmt.Sprint(CheckDeployment(sites)), "standby suspend")
	require.Equal(t, Availability{Label: "replaced by a promotion"}, DescribeAvailability(east, sites))
	require.True(t, DescribeAvailability(west, sites).IsComplete)
}

func TestSiteThatRefusesWritesIsNotFullyAvailable(t *testing.T) {
	for name, change := range map[string]func(*pb.SiteStatus){
		"lag":        func(s *pb.SiteStatus) { s.Standby.WritesRefused = true },
		"disk space": func(s *pb.SiteStatus) { s.Nodes[0].Admission = &pb.AdmissionStatus{LowDiskSpace: true} },
		"promotion": func(s *pb.SiteStatus) {
			s.SiteProcedure = &pb.Procedure{Kind: pb.ProcedureKind_PROMOTE, State: pb.Procedure_RUNNING}
		},
	} {
		site := newChangedPrimary(change)
		require.Equal(t, Availability{Label: "available for reads, refusing writes"}, DescribeAvailability(site, nil), name)
		require.NotEmpty(t, ListMessages(CheckSite(site), Problem), name)
	}
}

func TestStandbyWithoutCutIsAProblem(t *testing.T) {
	expectFinding(t, Kind{"standby_not_promotable", Problem}, "no complete cut", func(s *pb.SiteStatus) {
		s.Role, s.PromotionObstacle = pb.SiteRole_STANDBY, "no complete cut"
	})
}

func TestNodeWithoutLinkAndDifferingSettingsAreWarnings(t *testing.T) {
	expectFinding(t, Kind{"node_link_silent", Warning}, "node 2", func(s *pb.SiteStatus) { s.Nodes[1].LostOtherSite = true })
	expectFinding(t, Kind{"node_link_forwarded", Warning}, "node 2", func(s *pb.SiteStatus) { s.Nodes[1].ForwardedPeers = []uint32{3} })
	expectFinding(t, Kind{"settings_differ", Warning}, "refill_rate on node 3", func(s *pb.SiteStatus) {
		s.DifferingSettings = []*pb.DifferingSetting{{Name: "refill_rate", Nodes: []uint32{3}}}
	})
}

func TestLossWindowWithoutStartHasNoDate(t *testing.T) {
	site := &pb.SiteStatus{SiteProcedure: &pb.Procedure{LossWindow: &pb.LossWindow{Bound: pb.LossWindow_OPEN_ENDED}}}
	require.Equal(t, "from an unknown start, without a known end", DescribeLossWindow(site))
}
