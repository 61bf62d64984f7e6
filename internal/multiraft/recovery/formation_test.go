package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// Node 1 replaces the dead node 2. Node 3 has the replica that an earlier evacuation has left.
func TestSurveyOmitsObsoleteSoleVoter(t *testing.T) {
	obsolete := kv.NewReplicaID(3, 1)
	for _, isEvacuating := range []bool{false, true} {
		v := &View{Site: &Site{Self: 1, Nodes: []kv.NodeID{1, 2, 3}}, Placement: []uint32{1}, PossibleHosts: []uint32{1, 2}, IsEvacuating: isEvacuating}
		s := survey{reports: map[kv.NodeID]*wire.LogReport{3: {From: obsolete, IsLeader: true, Applied: &wire.LogPosition{Term: 5, Index: 9, Voters: []uint64{obsolete}}}}}
		own := &wire.LogReport{From: kv.NewReplicaID(1, 1), Applied: &wire.LogPosition{}}
		reports, isComplete := s.listReports(v, own, func(node kv.NodeID) bool { return node == 2 })
		require.True(t, isComplete)
		require.Equal(t, isEvacuating, len(reports) == 1, "IsEvacuating is %t, and the reports are %v", isEvacuating, reports)
	}
}
