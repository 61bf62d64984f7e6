package failover

import (
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	stepTime = 50 * time.Millisecond
	lagLimit = 10 * time.Second
)

// reporter is what the harness needs from testing.T and rapid.T.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testSite models a site with one shard.
type testSite struct {
	t     reporter
	state *wire.SiteState
	other *testSite

	// shardMode is the Mode that the shard has applied. A stuck shard applies none.
	shardMode                 *wire.Mode
	isShardStalled            bool
	resolved, lastCommit, cut kv.Timestamp
	inDoubtCount              int
	deficientGroupCount       int
	// historyCheck is the shard's verdict on the first timeline.
	historyCheck                   wire.HistoryCheck
	dropsInbound                   bool
	remote                         *wire.SiteSummary
	silence, lag, procedureTime    time.Duration
	timelineCount, firstTimelineID uint64
}

func newUnconnectedSites(t reporter) (primary, standby *testSite) {
	newSite := func(name string, role wire.Role, firstTimelineID uint64) *testSite {
		mode := &wire.Mode{Version: 1, Role: role, Timeline: 1}
		return &testSite{t: t, shardMode: mode, historyCheck: wire.HistoryCheck_HISTORY_PROVEN, firstTimelineID: firstTimelineID, state: &wire.SiteState{
			Version: 1, Site: name, Mode: mode, Timelines: []*wire.Timeline{{Id: 1}}, Shards: []*wire.Placement{{}}, ReplicaCount: 3,
		}}
	}
	primary, standby = newSite("east", wire.Role_ROLE_PRIMARY, 1000), newSite("west", wire.Role_ROLE_STANDBY, 2000)
	primary.other, standby.other = standby, primary
	return primary, standby
}

func newSites(t reporter) (primary, standby *testSite) {
	primary, standby = newUnconnectedSites(t)
	primary.runBoth(time.Second)
	return primary, standby
}

func (s *testSite) observe() Observation {
	observation := Observation{
		Shards: Shards{ResolvedTimestamp: s.resolved, Applied: s.resolved, EarliestWallTime: int64(time.Hour), ResolvedWallTime: int64(time.Hour), LastCommit: s.lastCommit,
			InDoubtCount: s.inDoubtCount},
		Redundancy: Redundancy{DeficientGroupCount: s.deficientGroupCount},
		Cut:        s.cut, RemoteCut: s.cut, LinkSilence: s.silence, Lag: s.lag, IsLagMeasured: s.cut > 0, LagLimit: lagLimit, ProcedureTime: s.procedureTime,
		WallTime: time.Unix(0, 0).Add(time.Hour + time.Second), LeadershipTime: time.Hour, LeaseWaitTime: s.procedureTime,
		Random: func() uint64 { s.timelineCount++; return s.firstTimelineID + s.timelineCount },
	}
	if len(s.state.Timelines) == 1 {
		observation.Shards.Histories.AddVerdict(0, s.historyCheck)
	}
	if s.shardMode.Version != s.state.Mode.Version {
		observation.Shards = Shards{PendingCount: 1}
	}
	if s.silence < timing.LinkTimeout {
		observation.Remote, observation.IsStandbyEmpty = s.remote, s.other.resolved == 0 && s.other.lastCommit == 0
	}
	return observation
}

func (s *testSite) commitState(next *wire.SiteState) {
	if next == nil {
		return
	}
	if next.SiteProcedure.GetId() != s.state.SiteProcedure.GetId() {
		s.procedureTime = 0
	}
	if next.Mode.Timeline != s.state.Mode.Timeline {
		if s.shardMode.Version != s.state.Mode.Version || s.inDoubtCount > 0 || s.hasRole(wire.Role_ROLE_PRIMARY) || s.hasRole(wire.Role_ROLE_STANDBY) {
			s.t.Fatalf("site %s changed its timeline without being drained", s.state.Site)
		}
		s.cut, s.lag = 0, 0
	}
	StampSummary(s.state, next)
	s.state = next
}

// step advances the shard, receives from the other site, and takes one transition.
func (s *testSite) step() {
	if mode := s.state.Mode; !s.isShardStalled {
		if fork := kv.Timestamp(mode.ForkTimestamp); mode.Timeline != s.shardMode.Timeline {
			s.resolved, s.lastCommit = min(s.resolved, fork), min(s.lastCommit, fork)
		}
		s.shardMode = mode
	}
	if s.shardMode.Role.IsPrimary() && !s.state.IsAwaitingStandby() {
		s.resolved = (max(s.resolved.Epoch(), kv.Epoch(s.state.EpochFloor)) + 1).Timestamp()
	}
	if s.shardMode.Role == wire.Role_ROLE_PRIMARY {
		s.lastCommit = s.resolved
	}
	s.silence, s.lag, s.procedureTime = s.silence+stepTime, s.lag+stepTime, s.procedureTime+stepTime
	if !s.dropsInbound {
		s.receive()
	}
	s.commitState(Advance(s.state, s.observe()))
}

func (s *testSite) receive() {
	other := s.other
	s.remote, s.silence = Summarize(other.state), 0
	switch {
	case s.shardMode.Timeline != other.shardMode.Timeline || s.shardMode.Timeline != s.state.Mode.Timeline:
	case s.shardMode.Role == wire.Role_ROLE_STANDBY && other.shardMode.Role.IsPrimary():
		if other.resolved > 0 {
			s.resolved, s.lastCommit, s.cut = other.resolved, other.lastCommit, other.resolved
		}
	case s.shardMode.Role.IsPrimary() && other.shardMode.Role.IsStandby() && other.cut > s.cut:
		s.cut, s.lag = other.cut, 0
	}
}

func (s *testSite) runBoth(duration time.Duration) {
	for range duration / stepTime {
		s.step()
		s.other.step()
	}
}

func (s *testSite) setLinkCut(isCut bool) { s.dropsInbound, s.other.dropsInbound = isCut, isCut }

func (s *testSite) hasRole(role wire.Role) bool { return s.state.Mode.Role == role }

func (s *testSite) tryStart(kind pb.ProcedureKind) error {
	next, _, err := Start(s.state, &pb.ProcedureRequest{Kind: kind, Force: true}, s.observe())
	s.commitState(next)
	return err
}

func (s *testSite) start(kind pb.ProcedureKind) {
	s.t.Helper()
	if err := s.tryStart(kind); err != nil {
		s.t.Fatalf("site %s refused %v: %v", s.state.Site, kind, err)
	}
}

func (s *testSite) requireRefusal(kind pb.ProcedureKind, expectedText string) {
	s.t.Helper()
	if err := s.tryStart(kind); err == nil || !strings.Contains(err.Error(), expectedText) {
		s.t.Fatalf("site %s answered %v with error %v, expected %q", s.state.Site, kind, err, expectedText)
	}
}

func (s *testSite) requireRole(expected wire.Role) {
	s.t.Helper()
	if !s.hasRole(expected) {
		s.t.Fatalf("site %s has role %v, expected %v; state: %v", s.state.Site, s.state.Mode.Role, expected, s.state)
	}
}

func (s *testSite) requireResult(expected pb.Procedure_State) {
	s.t.Helper()
	if procedure := s.state.SiteProcedure; procedure.GetState() != expected {
		s.t.Fatalf("site %s has procedure %v, expected state %v", s.state.Site, procedure, expected)
	}
}

func (s *testSite) requireLimit(expected wire.LimitState) {
	s.t.Helper()
	isEnforced := expected == wire.LimitState_LIMIT_ENFORCED || expected == wire.LimitState_LIMIT_AWAITING_STANDBY
	if s.state.LimitState != expected || (s.state.LimitLiftedReason == "") != isEnforced {
		s.t.Fatalf("site %s has limit %v (%q), expected %v", s.state.Site, s.state.LimitState, s.state.LimitLiftedReason, expected)
	}
}
