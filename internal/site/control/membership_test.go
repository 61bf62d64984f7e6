package control

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestRemovalGivesUpOnlyNodeThatIsDownSinceItWasNamed(t *testing.T) {
	s := newSite(t, config.Standby, 4)
	first, leaving := s.nodes[0], s.nodes[3]
	removeNode := func() {
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_REMOVE_NODES, Nodes: []*pb.NodeDescription{{Id: uint32(leaving.id)}}}
		first.agent.StartProcedure(request, func(*pb.Procedure, error) {})
	}
	requireLost := func(situation string, expected ...uint32) {
		t.Helper()
		s.advanceWithHeartbeats(3*time.Second, s.newPrimaryHeartbeat())
		if target := first.agent.GetState().MembershipTarget; len(target.GetLeaving()) != 1 || !slices.Equal(target.Lost, expected) {
			t.Fatalf("%s, the target is {%v}, expected one leaving node and the lost nodes %v", situation, target, expected)
		}
	}
	removeNode()
	requireLost("with the node running")
	leaving.isPaused = true
	requireLost("after the node has become silent")
	removeNode()
	requireLost("after the command was repeated", uint32(leaving.id))
	leaving.isPaused = false
	requireLost("after the node has returned")
}
