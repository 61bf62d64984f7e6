package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestWaitingNodeNamesItsObserversAndTheOverride(t *testing.T) {
	for role, command := range map[pb.SiteRole]string{pb.SiteRole_PRIMARY: "standby suspend", pb.SiteRole_STANDBY: "promote --force --site east"} {
		findings := CheckSite(&pb.SiteStatus{Site: "east", NodeId: 1, Role: role, WaitingNodes: []*pb.WaitingNode{
			{Id: 1, AwaitedObservers: []uint32{3, uint32(kv.WitnessNode)}}, {Id: 2, AwaitedObservers: []uint32{3, 4}},
		}})
		require.Len(t, findings, 1)
		require.Regexp(t, "does not use node 1,2 .* waits for node 3,4 and the witness$", findings[0].Message)
		require.Contains(t, findings[0].NextStep, "`plimsoll "+command+" --allow-unreported-loss`")
	}
}

func TestStartThatAwaitsDiskAdvisesNoOverride(t *testing.T) {
	findings := CheckSite(&pb.SiteStatus{Site: "east", NodeId: 1, Role: pb.SiteRole_PRIMARY, Nodes: []*pb.NodeStatus{{Id: 1}}, WaitingNodes: []*pb.WaitingNode{
		{Id: 1, AwaitedDisks: []uint32{3}},
	}})
	require.Len(t, findings, 1)
	require.Contains(t, findings[0].Message, "does not use node 1 until the disk of node 3 has synced")
	require.NotContains(t, findings[0].NextStep, "--allow-unreported-loss")
}
