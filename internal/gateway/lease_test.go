package gateway

import (
	"slices"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// newLeaseHarness returns a gateway that leads shard 0, and whose standby has just granted its last lease.
func newLeaseHarness(t *testing.T, configure ...func(*Config, *wire.SiteState)) *harness {
	h := newHarness(t, slices.Insert(configure, 0, withStandbySite)...)
	h.deliver(1, &wire.Leaders{Shards: []uint32{0}, Terms: []uint64{2}})
	h.isStandbySilent = true
	return h
}

// grantLease also confirms every commit.
func (h *harness) grantLease() {
	cut := uint64(h.epoch.Timestamp())
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: cut, VisibleCut: cut, LeaseEpoch: uint64(h.epoch)})
}

func (h *harness) changeSite(change func(*wire.SiteState)) {
	h.site = h.site.CloneSuccessor()
	change(h.site)
	h.deliver(1, h.site)
}

func TestExpiredLeaseRefusesEveryCallThatObservesThePresent(t *testing.T) {
	h := newLeaseHarness(t)
	keys, pinned := [][]byte{findKey(1)}, &pb.ReadPoint{Timeline: testTimeline, Timestamp: uint64(h.epoch.Timestamp()), Pinned: true}
	h.advance(timing.DefaultLagLimit + timing.LeaseWaitTimeout)
	// The lag is low, so only the lease can refuse a commit.
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, VisibleCut: uint64(h.epoch.Timestamp())})
	_, write := h.newCommit(1)
	for _, request := range []*pb.Request{
		newBegin(nil), newBypassRequest(), write, {Get: &pb.GetRequest{Keys: keys}}, {Scan: &pb.ScanRequest{Range: &pb.KeyRange{}}},
		{Get: &pb.GetRequest{Keys: keys, ReadPoint: pinned, LockOwner: 1}}, {PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 1000}},
		{Commit: &pb.CommitRequest{}}, {Commit: &pb.CommitRequest{ReadKeys: keys, ReadPoint: pinned}},
	} {
		h.requireError(h.submit(request), pb.Error_UNAVAILABLE, "has no read lease")
	}
	requireEqual(t, "ReadsRefused", h.gateway.stats.ReadsRefused.Load(), true)

	h.requirePending(h.submit(&pb.Request{Get: &pb.GetRequest{Keys: keys, ReadPoint: pinned}}))
	takeMessages[*wire.Read](h, 1)
	h.requirePending(h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{ReadPoint: pinned, TtlMs: 60_000}}))
	requireEqual(t, "a renewal is sent", len(actortest.Take[*wire.Pin](h.env)) > 0, true)
	h.requirePending(h.submit(newResolve(write)))
	takeMessages[*wire.Query](h, 1)
}

func TestCallWaitsForLateLease(t *testing.T) {
	h := newLeaseHarness(t)
	h.advance(timing.DefaultLagLimit - time.Second)
	requireEqual(t, "a read under the lease succeeds", h.submit(newBegin(nil)).GetBegin() != nil, true)
	h.advance(time.Second)
	result := h.submit(newBegin(nil))
	h.advance(timing.LeaseWaitTimeout / 2)
	h.requirePending(result)
	h.grantLease()
	h.answerEpochFetch()
	requireEqual(t, "a read after the grant succeeds", result.GetBegin() != nil, true)
}

func TestLeaseStartsAtFetchOfGrantedEpoch(t *testing.T) {
	h := newLeaseHarness(t)
	h.advance(time.Second)
	requested := h.epoch
	h.advance(timing.DefaultLagLimit)
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, LeaseEpoch: uint64(requested)})
	h.requirePending(h.submit(newBegin(nil)))
}

// The process has been paused, so the loop's clock and the bypass's view are from before the expiry.
func TestLeaseIsComparedWithArrivalTime(t *testing.T) {
	h := newLeaseHarness(t)
	result, sink := h.newReply()
	requireEqual(t, "the bypass is open", h.gateway.Bypass.PlanRead(newBypassRequest(), sink, &CallOptions{ArrivalTime: h.env.Now()}) != nil, true)
	arrivalTime := h.env.Now() + timing.DefaultLagLimit
	requireEqual(t, "the bypass is open after the pause", h.gateway.Bypass.PlanRead(newBypassRequest(), sink, &CallOptions{ArrivalTime: arrivalTime}) != nil, false)
	h.gateway.Submit(h.gateway.NewCall(newBypassRequest(), sink, CallOptions{ArrivalTime: arrivalTime}))
	h.env.Flush(h.gateway)
	takeMessages[*wire.Read](h, 0)
	h.requirePending(result)
}

func TestLowerLagLimitShortensLease(t *testing.T) {
	h := newLeaseHarness(t)
	h.advance(2 * time.Second)
	h.changeSite(func(site *wire.SiteState) { site.LagLimit = &wire.LagLimit{EnforcedMs: 1000} })
	h.requirePending(h.submit(newBegin(nil)))
}

func TestMigratedSiteWithLiftedLimitNeedsLease(t *testing.T) {
	h := newLeaseHarness(t)
	h.advance(timing.DefaultLagLimit)
	result := h.submit(newBegin(nil))
	h.changeSite(func(site *wire.SiteState) { site.LimitState = wire.LimitState_LIMIT_SUSPENDED })
	h.answerEpochFetch()
	requireEqual(t, "Begin without an arbiter record and a lease", result.GetBegin() != nil, false)
}

// The limit has returned during a pause of the process, whose first call precedes the new state.
func TestCallUnderOutdatedExemptionWaitsForState(t *testing.T) {
	h := newLeaseHarness(t, withLiftedRecord(0))
	h.isStandbySilent = false
	h.advance(timing.DefaultLagLimit)
	h.site = h.site.CloneSuccessor()
	h.site.LimitState = wire.LimitState_LIMIT_ENFORCED
	result := h.submit(newBegin(nil))
	h.requirePending(result)
	h.deliver(1, h.site)
	h.advance(2 * timing.TickInterval)
	requireEqual(t, "Begin with the current state", result.GetBegin() != nil, true)
}

// The limit has returned during a pause of the process, and no arbiter grants a lease afterwards.
func TestCallUnderOutdatedExemptionIsRefused(t *testing.T) {
	h := newLeaseHarness(t, withLiftedRecord(0))
	h.env.Clock += 2 * timing.DefaultLagLimit
	h.site = h.site.CloneSuccessor()
	h.site.LimitState = wire.LimitState_LIMIT_ENFORCED
	result := h.submit(newBegin(nil))
	h.requirePending(result)
	h.deliver(1, h.site)
	h.advance(timing.LeaseWaitTimeout + 2*timing.TickInterval)
	h.requireError(result, pb.Error_UNAVAILABLE, "has no read lease")
}
