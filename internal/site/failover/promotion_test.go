package failover

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStandbyWithCutIsPromotedBeforeItHearsThatItsFirstCopyHasEnded(t *testing.T) {
	east, west := newSites(t)
	east.state.LimitState = wire.LimitState_LIMIT_FIRST_COPY
	west.state.Remote, west.dropsInbound, west.silence = Summarize(east.state), true, time.Minute
	west.start(promote)
	for range 10 {
		west.step()
	}
	west.runUntilLeaseEnds()
	west.requireResult(pb.Procedure_SUCCEEDED)
	if window := west.state.SiteProcedure.LossWindow; window.Bound != pb.LossWindow_OPEN_ENDED {
		t.Fatalf("the window is {%v}, expected no end while the lag limit was lifted", window)
	}
}

func startPromotionWithRestoredShards(site *testSite, restoredCount int) (*pb.Procedure, error) {
	observation := site.observe()
	observation.Shards.Restored.ShardCount, observation.LinkSilence = restoredCount, time.Minute
	_, procedure, err := Start(site.state, &pb.ProcedureRequest{Kind: promote, Force: true}, observation)
	return procedure, err
}

func TestStandbyWithRestoredShardIsNotPromoted(t *testing.T) {
	_, west := newSites(t)
	west.state.Mode.ForkTimestamp = uint64(west.resolved)
	if _, err := startPromotionWithRestoredShards(west, 1); err == nil || !strings.Contains(err.Error(), "restored disks") {
		t.Fatalf("at the fork the error is %v, expected a refusal", err)
	}
	if _, err := startPromotionWithRestoredShards(west, 0); err != nil {
		t.Fatalf("without a restored shard: %v", err)
	}
	west.resolved++
	if _, err := startPromotionWithRestoredShards(west, 1); err == nil || !strings.Contains(err.Error(), DetachAdvice) {
		t.Fatalf("above the fork the error is %v, expected a refusal", err)
	}
}

func TestFencedPrimaryWithRestoredShardsIsNotPromoted(t *testing.T) {
	east, _ := newSites(t)
	east.state.Shards = []*wire.Placement{{}, {}}
	east.state.Mode.Role, east.state.Fence = fencedPrimaryRole, &wire.Fence{Cause: wire.Fence_SUPERSEDED, WallTime: int64(time.Hour)}
	east.state.Remote.Role = wire.Role_ROLE_PRIMARY
	if _, err := startPromotionWithRestoredShards(east, 1); err == nil || !strings.Contains(err.Error(), "restored disks") {
		t.Fatalf("the error is %v, expected a refusal", err)
	}
	if _, err := startPromotionWithRestoredShards(east, 2); err == nil || !strings.Contains(err.Error(), DetachAdvice) {
		t.Fatalf("the error for a wholly restored site is %v, expected a refusal", err)
	}
}

func TestPromotionOfPrimaryNeedsCurrentGrantAndRepeatsNoResult(t *testing.T) {
	east, west := newSites(t)
	west.start(promote)
	west.runBoth(time.Second)
	west.requireResult(pb.Procedure_SUCCEEDED)
	east.start(pb.ProcedureKind_REJOIN)
	west.runBoth(5 * time.Second)
	west.state.Members = []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}
	west.requireLimit(wire.LimitState_LIMIT_ENFORCED)

	request, observation := &pb.ProcedureRequest{Kind: promote, Force: true}, west.observe()
	_, _, err := Start(west.state, request, observation)
	require.ErrorAs(t, err, new(TransientError))
	require.ErrorContains(t, err, "no arbiter grants it a read lease")

	observation.Arbiters.HasCurrentGrant = true
	_, procedure, err := Start(west.state, request, observation)
	require.NoError(t, err)
	require.Equal(t, `site "west" is already the primary`, procedure.Message)
	require.Nil(t, procedure.LossWindow)
}

// The site has stopped after the start of its timeline, and the other one may have been promoted meanwhile.
func TestRunningPromotionSucceedsOnlyWithCurrentGrant(t *testing.T) {
	east, _ := newSites(t)
	east.state.Members = []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}
	east.state.SiteProcedure = &pb.Procedure{Id: 1, Kind: promote, State: pb.Procedure_RUNNING, LossWindow: &pb.LossWindow{}}
	for arbiters, expected := range map[Arbiters]pb.Procedure_State{
		{}:                      pb.Procedure_RUNNING,
		{HasCurrentGrant: true}: pb.Procedure_SUCCEEDED,
		{GrantWaitTime: timing.ProcedureReadinessTimeout}: pb.Procedure_FAILED,
	} {
		observation := east.observe()
		observation.Arbiters = arbiters
		require.Equal(t, expected, cmp.Or(Advance(east.state, observation), east.state).SiteProcedure.State, "%+v", arbiters)
	}
}

// A command also succeeds if the running promotion awaits an operator, such as for more nodes.
func TestRequestJoinsPromotionOfPrimaryOnlyWithCurrentGrant(t *testing.T) {
	east, _ := newSites(t)
	east.state.Members = []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}
	east.state.SiteProcedure, east.state.AwaitsRedundancy = &pb.Procedure{Id: 1, Kind: promote, State: pb.Procedure_RUNNING}, true
	east.requireRefusal(promote, "no arbiter grants it a read lease")

	observation := east.observe()
	observation.Arbiters.HasCurrentGrant = true
	_, procedure, err := Start(east.state, &pb.ProcedureRequest{Kind: promote, Force: true}, observation)
	require.NoError(t, err)
	require.Same(t, east.state.SiteProcedure, procedure)
}

func TestPromotionWaitsForHandoverOverWorkingLink(t *testing.T) {
	east, _ := newSites(t)
	east.start(switchover)
	east.state.Fence.Cause, east.shardMode = wire.Fence_HANDOVER, east.state.Mode
	east.requireRefusal(promote, "has offered a handover")

	east.silence = time.Minute
	east.start(promote)
}

func TestPromotionWaitsForOtherPromotionOnlyWhileThatSiteAnswers(t *testing.T) {
	east, west := newSites(t)
	members := []*wire.Member{{Id: 1, Site: "east"}, {Id: 2, Site: "west"}}
	for _, site := range []*testSite{east, west} {
		site.state.Members, site.state.DeploymentVersion = members, uint32(version.V5)
	}
	west.runBoth(time.Second)
	west.isShardStalled = true
	west.start(promote)
	west.runBoth(time.Second)
	require.Equal(t, wire.Fence_PROMOTION, east.state.Fence.GetCause())
	east.requireRefusal(promote, "has fenced itself for the promotion of the other site")

	observation := east.observe()
	observation.LinkSilence, observation.Remote = timing.LinkTimeout, nil
	_, procedure, err := Start(east.state, &pb.ProcedureRequest{Kind: promote, Force: true, AllowUnreportedLoss: true}, observation)
	require.NoError(t, err)
	require.Equal(t, pb.Procedure_RUNNING, procedure.State)
}

func TestLossWindowWithoutEarliestWallTimeHasUnknownStart(t *testing.T) {
	_, west := newSites(t)
	for _, limitState := range []wire.LimitState{wire.LimitState_LIMIT_ENFORCED, wire.LimitState_LIMIT_CATCHING_UP} {
		observation := west.observe()
		observation.Shards.EarliestWallTime, observation.Remote, observation.LinkSilence = 0, nil, time.Minute
		west.state.Remote.LimitState = limitState
		_, procedure, err := Start(west.state, &pb.ProcedureRequest{Kind: promote, Force: true}, observation)
		require.NoError(t, err)
		require.Zero(t, procedure.LossWindow.StartUnixMs)
		require.Contains(t, procedure.Message, "may be lost")
		require.NotRegexp(t, "from 19(69|70)", procedure.Message)
	}
	storedWindow := &pb.LossWindow{Bound: pb.LossWindow_LAG_LIMIT, StartUnixMs: -wallTimeMargin.Milliseconds()}
	require.Contains(t, describeLoss(storedWindow), "from an unknown time")
}

func TestRefusalNamesLostRowsOfShardThatReadsNoOutageLog(t *testing.T) {
	_, west := newSites(t)
	west.state.OutageLogs = []*wire.OutageLog{{Id: 1}}
	for hasUnreadLog, expectedText := range map[bool]string{false: "are catching up", true: "logs 1 shards without their rows"} {
		observation := west.observe()
		observation.Shards.HasUnreadOutageLog = hasUnreadLog
		_, _, err := Start(west.state, &pb.ProcedureRequest{Kind: promote, Force: true}, observation)
		require.ErrorContains(t, err, expectedText)
	}
}
