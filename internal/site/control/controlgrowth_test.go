package control

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
)

// A new site with five replicas per shard has this state, and so does one that an earlier release has grown.
func TestControlGroupGrowsToTheReplicaCount(t *testing.T) {
	s := newSite(t, config.Primary, 6)
	s.nodes[3].isPaused = true
	s.advance(time.Second)
	leader := s.getLeader().agent
	next := leader.GetState().CloneSuccessor()
	next.ReplicaCount = 5
	leader.leader.proposeState(next)
	s.advance(5 * time.Second)
	s.nodes[0].isPaused, s.nodes[1].isPaused = true, true
	s.advance(3 * time.Second)
	if s.nodes[2].agent.getControlLeader() == 0 {
		t.Fatalf("the control group {%v} has no leader without nodes 1, 2 and 4", s.nodes[2].agent.GetState().Control)
	}
}
