package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/site/restorecheck"
)

func (s *testSite) restartRestored(nodes ...*testNode) {
	for _, n := range nodes {
		n.log.Append(restorecheck.MarkRestored(n.log), nil)
		n.log.Sync()
		s.restart(n)
	}
	s.advance(2 * time.Second)
}

func (s *testSite) requireRefusesClients(expected bool) {
	s.t.Helper()
	for _, n := range s.nodes {
		if liveness := getLast[*wire.Liveness](n); liveness.HasUncheckedRestore != expected {
			s.t.Fatalf("node %d has the liveness {%v}, expected has_unchecked_restore %t", n.id, liveness, expected)
		}
	}
}

// newPrimaryWithCut returns a primary whose nodes remember a confirmed cut.
func newPrimaryWithCut(t *testing.T) *testSite {
	s := newSite(t, config.Primary, 3)
	s.requireShipping(s.nodes[0], s.nodes[0].agent.progress.HistoryChallenge, true)
	s.route(100, s.getLeader().id, &wire.CrossSiteHeartbeat{
		Site: "remote", Summary: &wire.SiteSummary{Version: 1, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines},
		Progress: &wire.SiteProgress{Timeline: s.initial.Mode.Timeline, Cut: 3, VisibleCut: 3},
	})
	s.advance(200 * time.Millisecond)
	s.requireCut(3, 3)
	return s
}

func TestRememberedCutDoesNotCheckRestoredMajority(t *testing.T) {
	s := newPrimaryWithCut(t)
	s.restartRestored(s.nodes[1:]...)
	s.report(20, 20, nil)
	s.requireRefusesClients(true)
	s.requireShipping(s.nodes[0], s.nodes[0].agent.progress.HistoryChallenge, true)
	s.advance(time.Second)
	s.requireRefusesClients(false)
}

// checkReplacementOfRestoredDisks restores and then replaces the disks of a majority. It returns an error if node 1 serves clients meanwhile.
func (s *testSite) checkReplacementOfRestoredDisks() error {
	s.restartRestored(s.nodes[1:]...)
	for _, n := range s.nodes[1:] {
		s.wipe(n)
		for range 5 * time.Second / timing.TickInterval {
			if s.advance(timing.TickInterval); !s.nodes[0].agent.detector.GetLiveness().HasUncheckedRestore {
				return fmt.Errorf("node 1 serves clients after the disk of node %d was replaced", n.id)
			}
		}
		s.restart(n)
		s.advance(2 * time.Second)
		s.requireRefusesClients(true)
	}
	return nil
}

func TestReplacedDisksInheritTheMarkOfRestoredMajority(t *testing.T) {
	require.NoError(t, newPrimaryWithCut(t).checkReplacementOfRestoredDisks())
}

func TestRestartWithoutOneRestoredNodeDoesNotCheckRestoredMajority(t *testing.T) {
	s := newPrimaryWithCut(t)
	s.restartRestored(s.nodes[1:]...)
	s.nodes[2].isPaused = true
	s.restart(s.nodes[0])
	s.restart(s.nodes[1])
	s.advance(5 * time.Second)
	s.requireRefusesClients(true)
}

func TestDiskReplacedAmongTrustedPeersChecksRestoredMinority(t *testing.T) {
	s := newPrimaryWithCut(t)
	s.wipe(s.nodes[1])
	s.advance(5 * time.Second)
	s.restart(s.nodes[1])
	s.restartRestored(s.nodes[2])
	s.advance(3 * time.Second)
	s.requireRefusesClients(false)
}

func TestRestoredMinorityServesWithoutStandby(t *testing.T) {
	s := newPrimaryWithCut(t)
	for _, n := range s.nodes {
		s.restartRestored(n)
		s.requireRefusesClients(false)
	}
}

func TestRestoredStandbyIsUncheckedUntilItHasReachedPrimaryWatermark(t *testing.T) {
	s := newSite(t, config.Standby, 3)
	s.restartRestored(s.nodes...)
	s.report(0, 0, nil)
	if count := s.getLeader().agent.leader.observe().Shards.Restored.ShardCount; count != testShardCount {
		t.Fatalf("%d shards count as restored, expected %d", count, testShardCount)
	}
	s.report(10, 10, nil)
	s.advance(time.Second)
	s.requireRefusesClients(true)
	for _, n := range s.nodes {
		s.route(100, n.id, &wire.CrossSiteHeartbeat{
			Site: "remote", Summary: &wire.SiteSummary{Version: 1, Role: wire.Role_ROLE_PRIMARY, Timelines: s.initial.Timelines},
			Progress: &wire.SiteProgress{Timeline: s.initial.Mode.Timeline, Watermark: 20},
		})
	}
	s.advance(time.Second)
	s.requireRefusesClients(true)
	s.report(20, 20, nil)
	s.advance(time.Second)
	s.requireRefusesClients(false)
}
