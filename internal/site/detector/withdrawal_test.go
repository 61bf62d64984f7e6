package detector

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// listWithdrawnNodes returns the nodes that any of six nodes tells to withdraw while the links 1-4, 2-5 and 3-6 have failed.
func listWithdrawnNodes(groups ...[]uint32) (withdrawn []uint32) {
	listDeadNodes := func(node kv.NodeID) []uint32 { return []uint32{(uint32(node)+2)%6 + 1} }
	nodes := []kv.NodeID{1, 2, 3, 4, 5, 6}
	for _, self := range nodes {
		d := New(nil, nil, self)
		d.SetPeers(nodes, &wire.SiteState{})
		d.groups = nil
		d.liveness.Dead, d.clock = listDeadNodes(self), timing.PartitionTimeout
		for _, group := range groups {
			d.groups = append(d.groups, &wire.Placement{Nodes: group})
		}
		for _, p := range d.peers {
			if p.last = (&wire.Heartbeat{}); !d.IsDead(p.node) {
				p.last.Dead = listDeadNodes(p.node)
			}
		}
		d.assignPartitionRoles()
		for _, p := range d.peers {
			if p.partitionRole == wire.PartitionRole_PARTITION_ROLE_WITHDRAW {
				withdrawn = append(withdrawn, uint32(p.node))
			}
		}
	}
	slices.Sort(withdrawn)
	return slices.Compact(withdrawn)
}

func TestWithdrawalsLeaveEveryGroupANode(t *testing.T) {
	require.Equal(t, []uint32{4, 5, 6}, listWithdrawnNodes([]uint32{1, 2, 3}, []uint32{3, 4, 5}))
	require.Equal(t, []uint32{2, 4, 6}, listWithdrawnNodes([]uint32{1, 2, 3}, []uint32{3, 4, 5}, []uint32{4, 5, 6}, []uint32{1, 5, 6}))
}
