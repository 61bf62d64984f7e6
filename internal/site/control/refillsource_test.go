package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func (s *testSite) newPrimaryHeartbeat() *wire.CrossSiteHeartbeat {
	return &wire.CrossSiteHeartbeat{
		Site: "remote", Summary: &wire.SiteSummary{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timelines: s.initial.Timelines},
		Progress: &wire.SiteProgress{Timeline: s.initial.Mode.Timeline},
	}
}

// advanceWithHeartbeats advances by duration, and sends heartbeat to the control leader before each tick.
func (s *testSite) advanceWithHeartbeats(duration time.Duration, heartbeat *wire.CrossSiteHeartbeat) {
	for range duration / timing.TickInterval {
		s.route(100, s.getLeader().id, heartbeat)
		s.advance(timing.TickInterval)
	}
}

func TestRemovalKeepsLastCopyUnlessPrimaryCanRefill(t *testing.T) {
	for name, edit := range map[string]func(*wire.CrossSiteHeartbeat){
		"leaderless": func(heartbeat *wire.CrossSiteHeartbeat) { heartbeat.UnreadyGroupCount = 1 },
		"fenced":     func(heartbeat *wire.CrossSiteHeartbeat) { heartbeat.Summary.Role = wire.Role_ROLE_FENCED_PRIMARY },
		"diverged":   func(heartbeat *wire.CrossSiteHeartbeat) { heartbeat.Progress.DivergedShards = []uint32{0} },
		"silent":     nil,
	} {
		t.Run(name, func(t *testing.T) {
			s, host := newSingleReplicaStandby(t)
			s.advanceWithHeartbeats(time.Second, s.newPrimaryHeartbeat())
			advanceTime := s.advance
			if edit != nil {
				heartbeat := s.newPrimaryHeartbeat()
				heartbeat.Summary.Version++
				edit(heartbeat)
				advanceTime = func(duration time.Duration) { s.advanceWithHeartbeats(duration, heartbeat) }
			}
			host.isPaused = true
			advanceTime(timing.NodeRestartTimeout + time.Second)
			result := s.sendRemovalRequest(host, false)
			advanceTime(timing.ProcedureReadinessTimeout + 2*time.Second)
			require.Empty(t, s.listLostNodes())
			require.Contains(t, result.Message, "the primary cannot refill it")
			s.sendRemovalRequest(host, true)
			advanceTime(time.Second)
			require.Equal(t, []uint32{uint32(host.id)}, s.listLostNodes())
		})
	}
}

func TestPrimaryReportsLeaderlessShardsToStandby(t *testing.T) {
	s := newPrimaryWithCut(t)
	getUnreadyCount := func() uint32 { return s.crossSiteHeartbeats[len(s.crossSiteHeartbeats)-1].UnreadyGroupCount }
	for range 30 {
		s.report(20, 20, nil)
		s.advance(100 * time.Millisecond)
	}
	require.Zero(t, getUnreadyCount())
	s.advance(timing.ShardReportTimeout + 3*time.Second)
	require.EqualValues(t, testShardCount, getUnreadyCount())
}
