package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestFinalErrorNeedsGrantAfterArrival(t *testing.T) {
	const parentTimeline, otherTimeline = 50, 999
	resolveOn := func(timeline uint64, state wire.TxnState) func(*harness) *reply {
		return func(h *harness) *reply {
			key, request := h.newCommit(1)
			request.Commit.ReadPoint.Timeline = timeline
			result := h.submit(newResolve(request))
			if len(actortest.Take[*wire.Query](h.env)) > 0 {
				h.deliverVote(key, 1, state, 0)
			}
			return result
		}
	}
	beginAt := func(point *pb.ReadPoint) func(*harness) *reply {
		return func(h *harness) *reply { return h.submit(newBegin(point)) }
	}
	for name, test := range map[string]struct {
		submit      func(*harness) *reply
		isPermanent bool
	}{
		"ID of an unknown timeline":  {resolveOn(otherTimeline, aborted), true},
		"ID from before a promotion": {resolveOn(parentTimeline, aborted), true},
		"forgotten ID":               {resolveOn(testTimeline, forgotten), true},
		"read point":                 {beginAt(&pb.ReadPoint{Timeline: otherTimeline, Timestamp: 1 << 60}), false},
		"snapshot":                   {beginAt(&pb.ReadPoint{Timeline: otherTimeline, Timestamp: 1, Pinned: true}), false},
		"minimum of a standby read":  {beginAt(&pb.ReadPoint{Timeline: otherTimeline, MinTimestamp: 1, Standby: true}), false},
	} {
		t.Run(name, func(t *testing.T) {
			finalCode, provisionalCode := pb.Error_SNAPSHOT_EXPIRED, pb.Error_WRONG_SITE
			if test.isPermanent {
				finalCode, provisionalCode = pb.Error_OUTCOME_UNKNOWN, pb.Error_OUTCOME_UNKNOWN
			}
			h := newLeaseHarness(t, func(_ *Config, site *wire.SiteState) {
				site.Timelines = []*wire.Timeline{{Id: parentTimeline}, {Id: testTimeline}}
			})
			result := test.submit(h)
			// This grant follows the call, but its request may precede it.
			h.grantLease()
			h.advance(timing.LeaseWaitTimeout)
			h.requireError(result, provisionalCode, "no arbiter confirms")
			requireEqual(t, "permanent without a grant", result.Error.Permanent, false)

			result = test.submit(h)
			h.advance(timing.LeaseRequestInterval)
			h.requirePending(result)
			h.grantLease()
			h.requireError(result, finalCode, "")
			requireEqual(t, "permanent after a grant", result.Error.Permanent, test.isPermanent)
		})
	}
}

func TestSnapshotOfContinuationDoesNotExpireOnOutdatedNode(t *testing.T) {
	const continuation = 71
	h := newHarness(t)
	result := h.submitWithoutEpoch(newBegin(&pb.ReadPoint{Timeline: continuation, Timestamp: 1, Pinned: true}))
	h.changeSite(func(site *wire.SiteState) {
		site.Timelines = []*wire.Timeline{{Id: testTimeline, Continuations: []*wire.Continuation{{Id: continuation}}}}
	})
	h.requireError(result, pb.Error_UNAVAILABLE, "has started a timeline")
}

func TestTopologyMarksPrimaryWithoutLease(t *testing.T) {
	h := newLeaseHarness(t)
	version := h.gateway.GetTopologyVersion()
	requireEqual(t, "awaits_standby under a lease", h.gateway.GetTopology().AwaitsStandby, false)
	h.advance(timing.DefaultLagLimit + timing.LeaseWaitTimeout)
	requireEqual(t, "awaits_standby without a lease", h.gateway.GetTopology().AwaitsStandby, true)
	requireEqual(t, "role", h.gateway.GetTopology().Role, pb.SiteRole_PRIMARY)
	requireEqual(t, "the topology version has changed", h.gateway.GetTopologyVersion() != version, true)
	h.grantLease()
	h.advance(timing.TickInterval)
	requireEqual(t, "awaits_standby after a grant", h.gateway.GetTopology().AwaitsStandby, false)
}

func TestReplacedStandbyServesNoRead(t *testing.T) {
	h := newHarness(t, withStandbySite, withStandbyRole)
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 9, VisibleCut: 9})
	read := newBegin(&pb.ReadPoint{Standby: true, AnyAge: true})
	requireEqual(t, "timestamp on the attached standby", h.submit(read).GetBegin().GetReadPoint().GetTimestamp(), 9)
	h.changeSite(func(site *wire.SiteState) { site.Remote = &wire.SiteSummary{Detachment: &wire.Detachment{}} })
	h.requireError(h.submit(read), pb.Error_WRONG_SITE, wire.ReplacedStandbyReason)
	requireEqual(t, "role", h.gateway.GetTopology().Role, pb.SiteRole_SITE_ROLE_UNSPECIFIED)
}

func TestOutcomeIsNotPermanentlyUnknownDuringLeaseWait(t *testing.T) {
	const parentTimeline = 50
	h := newLeaseHarness(t, func(_ *Config, site *wire.SiteState) {
		site.Timelines, site.LeaseWaitMs = []*wire.Timeline{{Id: parentTimeline}, {Id: testTimeline}}, 5000
	})
	key, request := h.newCommit(1)
	request.Commit.ReadPoint.Timeline = parentTimeline
	result := h.submit(newResolve(request))
	h.deliverVote(key, 1, aborted, 0)
	h.advance(timing.LeaseRequestInterval)
	h.grantLease()
	h.requireError(result, pb.Error_OUTCOME_UNKNOWN, "lease may not have expired")
	requireEqual(t, "permanent", result.Error.Permanent, false)
}

func TestStandbyRefusesTimestampThatRestoreMayHaveLost(t *testing.T) {
	h := newHarness(t, withStandbySite, withStandbyRole)
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 5, VisibleCut: 5})
	lost := &pb.ReadPoint{Standby: true, Timeline: testTimeline, MinTimestamp: 6}
	waiting := h.submitWithoutEpoch(newBegin(lost))
	h.changeSite(func(site *wire.SiteState) {
		site.Timelines = []*wire.Timeline{{Id: testTimeline, Continuations: []*wire.Continuation{{Id: 71, StartTimestamp: 10, KeptTimestamp: new(uint64(5))}}}}
	})
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 20, VisibleCut: 20})
	h.requireError(waiting, pb.Error_UNAVAILABLE, "has started a timeline")
	for _, point := range []*pb.ReadPoint{lost, {Standby: true, Timeline: testTimeline, Timestamp: 6}} {
		h.requireError(h.submitWithoutEpoch(newBegin(point)), pb.Error_SNAPSHOT_EXPIRED, "restored disks")
	}
}
