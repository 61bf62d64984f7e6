package gateway

import (
	"errors"
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/actor/actortest"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

// openSnapshotWithLag requests a snapshot, whose timestamp the cut reaches after lag, in stepCount equal steps.
func (h *harness) openSnapshotWithLag(lag time.Duration, stepCount int) (result *reply, isPinned bool) {
	deliverCut := func(cut uint64) {
		h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: cut, VisibleCut: cut, LeaseEpoch: uint64(h.epoch)})
	}
	firstCut := uint64(h.epoch.Timestamp())
	deliverCut(firstCut)
	result = h.submit(&pb.Request{PinSnapshot: &pb.PinSnapshotRequest{TtlMs: 60_000}})
	for step := range stepCount {
		deliverCut(firstCut + uint64(step))
		h.advance(lag / time.Duration(stepCount))
	}
	h.requirePending(result)
	deliverCut(uint64(h.epoch.Timestamp()))
	return result, len(actortest.Take[*wire.Pin](h.env)) > 0
}

func TestSnapshotIsRefusedOnceAfterStalledCut(t *testing.T) {
	h := newHarness(t, withStandbySite)
	result, _ := h.openSnapshotWithLag(2*minCutStall, 1)
	h.requireError(result, pb.Error_UNAVAILABLE, "the standby was stalled")
	result, isPinned := h.openSnapshotWithLag(2*minCutStall, 1)
	h.requirePending(result)
	requireEqual(t, "the retry is pinned after another stall", isPinned, true)
}

// A released Go client sends nothing when its call times out.
func TestTimedOutSnapshotIsNotPinnedUnderSteadyLag(t *testing.T) {
	var failure error
	if result, isPinned := newHarness(t, withStandbySite).openSnapshotWithLag(2*minCutStall, 10); isPinned && result.Response == nil {
		failure = errors.New("the snapshot is pinned for its whole TTL")
	}
	knownissue.RequireFailure(t, "is pinned", failure)
}
