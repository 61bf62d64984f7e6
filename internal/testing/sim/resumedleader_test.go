package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// checkWindowAfterFollowerPause loses the primary and one control follower of the standby, pauses the other follower for pauseTime, and promotes the standby.
func checkWindowAfterFollowerPause(pauseTime time.Duration) error {
	return checkScriptAlone(Options{hasWitness: true, standbyShapes: []siteShape{{3, 3}}}, func(s *simulation, p *process) {
		s.stopWholeSite(east)
		p.sleep(s.getLeaseExpiryTime())
		var followers []*machine
		for _, m := range s.listMembers(west) {
			if m.getStatus().ControlLeader != uint32(m.settings.ID) {
				followers = append(followers, m)
			}
		}
		terms := map[uint64]bool{}
		s.dropMessages(func(from, _ *machine, message wire.Message) bool {
			if update, isUpdate := message.(*wire.SiteUpdate); isUpdate && update.Term != 0 && from.settings.Site == west {
				terms[update.Term] = true
			}
			return false
		})
		followers[0].crash(true)
		p.sleep(time.Second)
		followers[1].instance.pauseCount++
		p.sleep(pauseTime)
		followers[1].instance.pauseCount--
		followers[0].start()
		if p.sleep(5 * time.Second); len(terms) != 1 {
			s.fail("setup", "the standby's control leaders had the terms %v, expected one term", terms)
		}
		s.requireBound(s.requireDecision(p, west, newPromotion()).LossWindow, pb.LossWindow_LAG_LIMIT)
	})
}

func TestWindowStaysBoundedIfControlLeaderRegainsMajority(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkWindowAfterFollowerPause(0))
	require.NoError(t, checkWindowAfterFollowerPause(timing.LeadershipGapTimeout/2))
}
