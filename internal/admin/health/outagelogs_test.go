package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func newSiteWithOutageLogs(logs *pb.OutageLogStatus) *pb.SiteStatus {
	return &pb.SiteStatus{
		Site: "west", Role: pb.SiteRole_STANDBY, ControlLeader: 4, ReplicaCount: 1, Nodes: []*pb.NodeStatus{{Id: 4}, {Id: 5}, {Id: 6}},
		Standby: &pb.StandbyStatus{OutageLogs: logs, Refill: &pb.RefillStatus{ShardCount: 2}},
	}
}

func TestStalledStandbyIsAdvisedToForceTheRemoval(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		site := newSiteWithOutageLogs(&pb.OutageLogStatus{ShardCount: 1, DeadNodes: []uint32{6}, Stalled: isStalled})
		_, nextStep := checkOutageLogs(site)
		refill, _ := checkRefill(site)
		if isStalled {
			require.Contains(t, nextStep, "`plimsoll node remove 6 --force`")
			require.Empty(t, refill)
		} else {
			require.Contains(t, nextStep, "`plimsoll node remove 6`")
			require.NotEmpty(t, refill)
		}
	}
}

func TestDamagedOutageLogIsNoCatchUp(t *testing.T) {
	predicate, nextStep := checkOutageLogs(newSiteWithOutageLogs(&pb.OutageLogStatus{ShardCount: 1, DamagedShards: []uint32{3}}))
	require.Contains(t, predicate, "damaged outage log for shard 3")
	require.Contains(t, nextStep, "site detach")
}
