package failover

import (
	"errors"
	"testing"
	"time"

	"pgregory.net/rapid"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	primaryRole       = wire.Role_ROLE_PRIMARY
	fencedPrimaryRole = wire.Role_ROLE_FENCED_PRIMARY
	standbyRole       = wire.Role_ROLE_STANDBY

	switchover = pb.ProcedureKind_SWITCHOVER
	promote    = pb.ProcedureKind_PROMOTE
	rejoin     = pb.ProcedureKind_REJOIN
)

// With any pattern of link failures and stuck shards, a switchover never yields
// two primaries or loses a commit, and ends with one primary once all is healed.
func TestSwitchoverUnderFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		east, west := newSites(t)
		east.start(switchover)
		check := func() {
			if east.shardMode.Role == primaryRole && west.shardMode.Role == primaryRole {
				t.Fatal("both sites accept writes")
			}
			if west.hasRole(primaryRole) && east.shardMode.Timeline == 1 && kv.Timestamp(west.state.Mode.ForkTimestamp) < east.lastCommit {
				t.Fatalf("the fork at %d is below the last commit at %d", west.state.Mode.ForkTimestamp, east.lastCommit)
			}
		}
		for range rapid.IntRange(0, 12).Draw(t, "phaseCount") {
			site := rapid.SampledFrom([]*testSite{east, west}).Draw(t, "site")
			site.dropsInbound, site.isShardStalled = rapid.Bool().Draw(t, "dropsInbound"), rapid.Bool().Draw(t, "isShardStalled")
			for range rapid.SampledFrom([]int{1, 2, 3, 50}).Draw(t, "stepCount") {
				site.runBoth(stepTime)
				check()
			}
		}
		east.setLinkCut(false)
		east.isShardStalled, west.isShardStalled = false, false
		east.runBoth(time.Second)
		primary, expectedResult := west, pb.Procedure_SUCCEEDED
		if east.hasRole(primaryRole) {
			primary, expectedResult = east, pb.Procedure_FAILED
		}
		primary.requireRole(primaryRole)
		primary.other.requireRole(standbyRole)
		east.requireResult(expectedResult)
	})
}

func TestSwitchoverResumesWritesIfShippingBreaks(t *testing.T) {
	east, west := newSites(t)
	west.dropsInbound = true
	east.runBoth(2 * stepTime)
	east.start(switchover)
	east.runBoth(timing.SwitchoverTimeout + stepTime)
	east.requireRole(primaryRole)
	east.requireResult(pb.Procedure_FAILED)
	east.requireRefusal(switchover, "lags by")
}

func TestSwitchoverWaitsForTransactionsInDoubt(t *testing.T) {
	east, west := newSites(t)
	east.inDoubtCount = 1
	east.start(switchover)
	east.runBoth(time.Second)
	west.requireRole(standbyRole)
	east.inDoubtCount = 0
	east.runBoth(time.Second)
	west.requireRole(primaryRole)
	west.requireLimit(wire.LimitState_LIMIT_ENFORCED)
	east.requireResult(pb.Procedure_SUCCEEDED)
}

func TestStandbyWithoutRedundancyDeclinesSwitchover(t *testing.T) {
	east, west := newSites(t)
	west.deficientGroupCount = 1
	east.start(switchover)
	east.runBoth(timing.SwitchoverTimeout + time.Second)
	east.requireResult(pb.Procedure_FAILED)
	east.requireRole(primaryRole)
	west.requireRole(standbyRole)

	west.deficientGroupCount = 0
	east.start(switchover)
	east.runBoth(time.Second)
	west.requireRole(primaryRole)
}

func TestPromotionReportsLossWindow(t *testing.T) {
	for expected, prepare := range map[pb.LossWindow_Bound]func(east *testSite){
		pb.LossWindow_EMPTY:     func(*testSite) {},
		pb.LossWindow_FENCE:     func(east *testSite) { east.lastCommit = kv.MaxTimestamp / 2 },
		pb.LossWindow_LAG_LIMIT: func(east *testSite) { east.setLinkCut(true) },
		pb.LossWindow_OPEN_ENDED: func(east *testSite) {
			east.start(pb.ProcedureKind_SUSPEND_STANDBY)
			east.runBoth(stepTime)
			east.setLinkCut(true)
		},
	} {
		east, west := newSites(t)
		if expected == pb.LossWindow_FENCE {
			// The standby does not get the last commit before the timeout.
			west.start(promote)
			east.step()
			prepare(east)
		} else {
			prepare(east)
			west.start(promote)
		}
		confirmedCut := east.cut
		east.runBoth(timing.FenceTimeout + 4*stepTime)
		west.runUntilLeaseEnds()
		west.requireResult(pb.Procedure_SUCCEEDED)
		west.requireLimit(wire.LimitState_LIMIT_CATCHING_UP)
		procedure := west.state.SiteProcedure
		if procedure.LossWindow.Bound != expected || kv.Timestamp(procedure.ForkTimestamp) < confirmedCut {
			t.Errorf("got %v, expected bound %v and a fork at or above %d", procedure, expected, confirmedCut)
		}
		if end := (time.Hour + lagLimit).Milliseconds(); expected == pb.LossWindow_LAG_LIMIT && procedure.LossWindow.EndUnixMs < end {
			t.Errorf("the window ends at %d, before the lag limit at %d", procedure.LossWindow.EndUnixMs, end)
		}
	}
}

func TestPromotionStopsWaitingOnceOldPrimaryIsSilent(t *testing.T) {
	east, west := newSites(t)
	east.setLinkCut(true)
	east.runBoth(timing.PrimarySilenceTimeout - 2*stepTime)
	west.start(promote)
	west.requireRole(standbyRole)
	east.runBoth(3 * stepTime)
	west.requireRole(primaryRole)
}

func TestPromotionWaitsForRefillThatIsBeingInstalled(t *testing.T) {
	_, west := newSites(t)
	observation := west.observe()
	observation.IsInstallingRefills = true
	if next, _, err := Start(west.state, &pb.ProcedureRequest{Kind: promote, Force: true}, observation); next != nil || err == nil {
		t.Fatalf("got the state {%v} and error %v, expected a refusal", next, err)
	}
}

func TestPromotionNeedsCompleteCut(t *testing.T) {
	east, west := newSites(t)
	east.state.LimitState = wire.LimitState_LIMIT_FIRST_COPY
	west.state.Remote, west.resolved = Summarize(east.state), 0
	west.requireRefusal(promote, "first copy")

	_, west = newSites(t)
	west.resolved = 0
	west.requireRefusal(promote, "no complete cut")

	// A disk that is lost during the promotion cancels it, and the primary resumes.
	east, west = newSites(t)
	west.start(promote)
	for west.hasRole(standbyRole) {
		east.runBoth(stepTime)
	}
	east.requireRole(fencedPrimaryRole)
	west.dropsInbound, west.resolved = true, 0
	east.runBoth(4 * stepTime)
	west.requireResult(pb.Procedure_FAILED)
	east.requireRole(primaryRole)
}

// runUntilLeaseEnds runs both sites for as long as a promoted site waits for the old primary's read lease.
func (s *testSite) runUntilLeaseEnds() {
	if wait := time.Duration(s.state.LeaseWaitMs) * time.Millisecond; wait > 0 {
		s.runBoth(wait + stepTime)
	}
}

// failOver promotes the standby while the link is cut, and lets both sites write.
func failOver(standby *testSite) {
	standby.setLinkCut(true)
	standby.runBoth(2 * time.Second)
	standby.start(promote)
	standby.runBoth(time.Second)
	standby.runUntilLeaseEnds()
	standby.requireResult(pb.Procedure_SUCCEEDED)
}

func TestRepeatedFailoversRejoinAtTheFork(t *testing.T) {
	_, standby := newSites(t)
	for range 3 {
		old := standby.other
		failOver(standby)
		if standby.resolved.Epoch() <= old.resolved.Epoch() {
			t.Fatalf("the new timeline is at %v, and the old one at %v", standby.resolved, old.resolved)
		}
		old.requireRefusal(rejoin, "heard nothing")
		old.setLinkCut(false)
		old.runBoth(time.Second)
		old.requireRole(fencedPrimaryRole)
		old.requireRefusal(promote, "working primary")
		standby.requireRefusal(rejoin, "latest timeline")
		old.start(rejoin)
		old.runBoth(time.Second)
		old.requireResult(pb.Procedure_SUCCEEDED)
		standby.requireLimit(wire.LimitState_LIMIT_ENFORCED)
		if old.state.Mode.ForkTimestamp != standby.state.Mode.ForkTimestamp {
			t.Fatalf("the sites forked at %v and %v", old.state.Mode, standby.state.Mode)
		}
		standby = old
	}
}

func newSiblings(t *testing.T) (east, west *testSite) {
	east, west = newSites(t)
	failOver(west)
	east.setLinkCut(false)
	east.runBoth(time.Second)
	failOver(east)
	east.requireRole(primaryRole)
	east.setLinkCut(false)
	east.runBoth(time.Second)
	east.requireRole(fencedPrimaryRole)
	west.requireRole(fencedPrimaryRole)
	return east, west
}

func TestOnlyOneOfTwoSimultaneousRejoinsRollsBack(t *testing.T) {
	east, west := newSiblings(t)
	east.setLinkCut(true)
	east.start(rejoin)
	west.start(rejoin)
	east.runBoth(timing.LinkTimeout / 2)
	east.setLinkCut(false)
	east.runBoth(time.Second)
	// east is the first to hear of the other rejoin, and aborts its own.
	east.requireResult(pb.Procedure_FAILED)
	east.requireRole(primaryRole)
	west.requireRole(standbyRole)
}

func TestSiblingLiftsEnforcedLimit(t *testing.T) {
	east, west := newSiblings(t)
	// A timeline that began with a switchover has its limit in force.
	west.state.LimitState, west.state.LimitLiftedReason = wire.LimitState_LIMIT_ENFORCED, ""
	east.runBoth(time.Second)
	west.requireLimit(wire.LimitState_LIMIT_CATCHING_UP)
	east.start(rejoin)
	east.runBoth(lagLimit)
	west.requireLimit(wire.LimitState_LIMIT_ENFORCED)
}

func TestSiblingsStopUntilOneRejoins(t *testing.T) {
	east, west := newSiblings(t)
	commonFork := west.state.Mode.ForkTimestamp
	east.start(rejoin)
	east.runBoth(time.Second)
	west.requireRole(primaryRole)
	east.requireRole(standbyRole)
	if east.state.Mode.ForkTimestamp != commonFork {
		t.Fatalf("east rolled back to %d, expected the earlier fork at %d", east.state.Mode.ForkTimestamp, commonFork)
	}
}

func TestSuspensionEndsOnceStandbyHasFallenBehindAndCaughtUp(t *testing.T) {
	east, _ := newSites(t)
	east.start(pb.ProcedureKind_SUSPEND_STANDBY)
	east.runBoth(lagLimit)
	east.requireLimit(wire.LimitState_LIMIT_SUSPENDED)
	east.setLinkCut(true)
	east.runBoth(2 * lagLimit)
	east.requireLimit(wire.LimitState_LIMIT_CATCHING_UP)
	east.setLinkCut(false)
	east.runBoth(time.Second)
	east.requireLimit(wire.LimitState_LIMIT_ENFORCED)

	east.start(pb.ProcedureKind_SUSPEND_STANDBY)
	east.start(pb.ProcedureKind_RESUME_STANDBY)
	east.runBoth(time.Second)
	east.requireLimit(wire.LimitState_LIMIT_ENFORCED)
}

func TestIsInHistory(t *testing.T) {
	// Timeline 3 forked below the start of timeline 2.
	timelines := []*wire.Timeline{{Id: 1}, {Id: 2, ForkTimestamp: 100}, {Id: 3, ForkTimestamp: 80}}
	for _, test := range []struct {
		timeline  uint64
		timestamp kv.Timestamp
		expected  bool
	}{{1, 80, true}, {1, 81, false}, {2, 150, false}, {3, 900, true}, {4, 10, false}} {
		if actual := IsInHistory(timelines, test.timeline, test.timestamp); actual != test.expected {
			t.Errorf("%+v: got %v", test, actual)
		}
	}
}

// The shard cannot recover its quorum without the primary, so the promotion would never end.
func TestPromotionFailsIfShardHasNoMajorityAndPrimaryIsUnreachable(t *testing.T) {
	east, west := newSites(t)
	east.dropsInbound, west.dropsInbound, west.isShardStalled = true, true, true
	east.runBoth(timing.LinkTimeout)
	west.start(promote)
	east.runBoth(timing.RoleChangeTimeout - time.Second)
	west.requireRole(wire.Role_ROLE_FENCED_STANDBY)
	east.runBoth(2 * time.Second)
	west.requireResult(pb.Procedure_FAILED)
	west.requireRole(standbyRole)
}

func TestPromotionFailsIfShardHasNoMajorityAndPrimaryResumes(t *testing.T) {
	east, west := newSites(t)
	west.isShardStalled = true
	west.start(promote)
	east.runBoth(timing.RoleChangeTimeout - time.Second)
	west.requireRole(wire.Role_ROLE_FENCED_STANDBY)
	east.requireRole(wire.Role_ROLE_FENCED_PRIMARY)
	east.runBoth(2 * time.Second)
	west.requireResult(pb.Procedure_FAILED)
	west.requireRole(standbyRole)
	east.requireRole(wire.Role_ROLE_PRIMARY)
}

func TestPromotionOfFencedPrimaryFailsIfShardLosesItsMajority(t *testing.T) {
	east, west := newSites(t)
	west.start(promote)
	east.runBoth(time.Second)
	east.setLinkCut(true)
	east.runBoth(timing.LinkTimeout)
	east.start(promote)
	east.isShardStalled, east.shardMode = true, &wire.Mode{}
	east.runBoth(timing.RoleChangeTimeout + time.Second)
	east.requireResult(pb.Procedure_FAILED)
	east.requireRole(wire.Role_ROLE_FENCED_PRIMARY)
}

func TestSwitchoverWaitsForNewsOfStandbyReplicas(t *testing.T) {
	east, _ := newSites(t)
	east.state.Remote.ReplicaCount = 1
	_, _, err := Start(east.state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER}, east.observe())
	if _, isTransient := errors.AsType[TransientError](err); !isTransient {
		t.Fatalf("the error is %v, expected a TransientError", err)
	}
}

func TestSwitchoverDuringReplicaWaitRequiresAwaitedCount(t *testing.T) {
	east, _ := newSites(t)
	east.state.ReplicaCount, east.state.RequiredReplicaCount, east.state.AwaitsRedundancy = 1, 3, true
	for _, test := range []struct {
		standbyCount        uint32
		isForced, isRefused bool
	}{{1, false, true}, {2, false, true}, {3, false, false}, {1, true, false}} {
		east.state.Remote.ReplicaCount = test.standbyCount
		_, _, err := Start(east.state, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: test.isForced}, east.observe())
		if (err != nil) != test.isRefused {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

// A primary without a commit would offer the handover at once, and a fenced standby gets no first cut.
func TestSwitchoverWaitsForFirstCut(t *testing.T) {
	primary, _ := newSites(t)
	primary.cut = 0
	primary.requireRefusal(pb.ProcedureKind_SWITCHOVER, "has not confirmed a cut")
}
