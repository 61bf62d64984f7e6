package control

import (
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/config"
)

type crossSiteHeartbeatCounts struct{ total, withSummary, withMembers int }

// countCrossSiteHeartbeats advances by duration, and counts the cross-site heartbeats that the other site was sent.
func (s *testSite) countCrossSiteHeartbeats(duration time.Duration) (counts crossSiteHeartbeatCounts) {
	s.crossSiteHeartbeats = nil
	s.advance(duration)
	for _, heartbeat := range s.crossSiteHeartbeats {
		if counts.total++; len(heartbeat.Summary.Timelines) > 0 {
			counts.withSummary++
		}
		if len(heartbeat.GetDetails().GetMembers()) > 0 {
			counts.withMembers++
		}
	}
	return counts
}

// newFencedSite returns a primary that has just been superseded, and the cross-site heartbeat that did it.
func newFencedSite(t *testing.T) (*testSite, *wire.CrossSiteHeartbeat) {
	s := newSite(t, config.Primary, 3)
	successor := &wire.CrossSiteHeartbeat{Site: "remote", Summary: &wire.SiteSummary{
		Version: 5, Role: wire.Role_ROLE_PRIMARY, Timelines: []*wire.Timeline{s.initial.Timelines[0], {Id: 2, ForkTimestamp: 10}},
		Control: &wire.Placement{Nodes: []uint32{100}},
	}}
	s.route(100, s.getLeader().id, successor)
	s.advance(2 * timing.LinkTimeout)
	return s, successor
}

func TestFencedPrimarySendsLessWhileTheLinkIsSilent(t *testing.T) {
	s, successor := newFencedSite(t)
	if counts, expected := s.countCrossSiteHeartbeats(time.Second), (crossSiteHeartbeatCounts{total: 10, withSummary: 10, withMembers: 1}); counts != expected {
		t.Errorf("a silent link got %+v in a second, expected %+v", counts, expected)
	}
	s.route(100, s.getLeader().id, successor)
	if counts := s.countCrossSiteHeartbeats(time.Second); counts.total < 30 {
		t.Errorf("a working link got %+v in a second, expected at least 30 cross-site heartbeats", counts)
	}
}

func TestCrossSiteHeartbeatsOmitTheSummaryThatTheOtherSiteKnows(t *testing.T) {
	const duration = 3 * timing.CrossSiteProbeInterval
	s, successor := newFencedSite(t)
	leader := s.getLeader()
	s.route(100, leader.id, successor)
	if counts := s.countCrossSiteHeartbeats(duration); counts.withSummary != counts.total {
		t.Errorf("sent %+v, expected the unconfirmed summary in all", counts)
	}
	successor.KnownSummaryVersion = leader.agent.state.SummaryVersion
	s.route(100, leader.id, successor)
	if counts := s.countCrossSiteHeartbeats(duration); counts.withSummary < 2 || counts.withSummary > 3 {
		t.Errorf("sent %+v, expected the confirmed summary in only the 2 or 3 probes", counts)
	}
}

func TestCrossSiteHeartbeatWithoutSummaryCountsOnlyIfItsVersionIsKnown(t *testing.T) {
	s := newSite(t, config.Primary, 3)
	leader, timeline := s.getLeader(), s.initial.Mode.Timeline
	s.report(100, 0, nil)
	for _, step := range []struct {
		summary          *wire.SiteSummary
		cut, expectedCut uint64
	}{
		{&wire.SiteSummary{Version: 5}, 10, 0},
		{&wire.SiteSummary{Version: 5, Role: wire.Role_ROLE_STANDBY, Timelines: s.initial.Timelines}, 20, 20},
		{&wire.SiteSummary{Version: 5}, 30, 30},
		{&wire.SiteSummary{Version: 6}, 40, 30},
	} {
		s.route(100, leader.id, &wire.CrossSiteHeartbeat{Site: "remote", Summary: step.summary, Progress: &wire.SiteProgress{Timeline: timeline, Cut: step.cut}})
		s.advance(timing.MaxUpdateInterval)
		if cut := getLast[*wire.SiteProgress](leader).Cut; cut != step.expectedCut {
			t.Fatalf("after the summary {%v} the confirmed cut is %d, expected %d", step.summary, cut, step.expectedCut)
		}
	}
	if version := s.crossSiteHeartbeats[len(s.crossSiteHeartbeats)-1].KnownSummaryVersion; version != 5 {
		t.Errorf("known_summary_version is %d, expected 5", version)
	}
}
