package control

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

func TestCutIsNotPublishedOnAdoptedTimeline(t *testing.T) {
	const cut, forkTimestamp = 100, 50
	s := newSite(t, config.Standby, 3)
	agent := s.getLeader().agent
	agent.leader.group.machine.Cut = cut
	next := agent.state.CloneSuccessor()
	next.Mode = &wire.Mode{Version: next.Version, Role: wire.Role_ROLE_STANDBY, Timeline: next.Mode.Timeline + 1, ForkTimestamp: forkTimestamp}
	next.Timelines = append(next.Timelines, &wire.Timeline{Id: next.Mode.Timeline, ForkTimestamp: forkTimestamp})
	agent.adoptState(next)
	s.advance(timing.MaxUpdateInterval)
	if progress := agent.GetProgress(); progress.Timeline != next.Mode.Timeline || progress.Cut != forkTimestamp {
		t.Fatalf("the progress is {%v}, expected the cut %d on timeline %d", progress, forkTimestamp, next.Mode.Timeline)
	}
}
