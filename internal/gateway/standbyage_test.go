package gateway

import (
	"testing"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestStandbyRefusesReadPointAboveMaximumAge(t *testing.T) {
	h := newHarness(t, withStandbyRole)
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 500, VisibleCut: 500})
	h.requireError(h.submit(newBegin(&pb.ReadPoint{Standby: true})), pb.Error_STANDBY_BEHIND, "unknown")

	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 600, VisibleCut: 600, VisibleWallTime: h.env.WallTime().Add(-time.Minute).UnixNano()})
	point := &pb.ReadPoint{Standby: true}
	for _, request := range []*pb.Request{
		newBegin(point), {Get: &pb.GetRequest{Keys: [][]byte{findKey(0)}, ReadPoint: point}}, {Scan: &pb.ScanRequest{ReadPoint: point}}, {PinSnapshot: &pb.PinSnapshotRequest{ReadPoint: point, TtlMs: 1000}},
		newBegin(&pb.ReadPoint{Standby: true, MaxAgeMs: 59_999}),
	} {
		h.requireError(h.submit(request), pb.Error_STANDBY_BEHIND, "--max-age 0")
	}
	for _, accepted := range []*pb.ReadPoint{{Standby: true, MaxAgeMs: 60_000}, {Standby: true, AnyAge: true}, {Standby: true, Timeline: testTimeline, Timestamp: 600}} {
		requireEqual(t, "age", h.submit(newBegin(accepted)).Begin.GetReadPoint().GetAgeMs(), 60_000)
	}
}

func TestCutThatStandsStillAgesWhateverThePrimaryClockSays(t *testing.T) {
	h := newHarness(t, withStandbyRole)
	h.deliver(1, &wire.SiteProgress{Timeline: testTimeline, Cut: 600, VisibleCut: 600, VisibleWallTime: h.env.WallTime().Add(time.Hour).UnixNano()})
	requireEqual(t, "age", h.submit(newBegin(&pb.ReadPoint{Standby: true})).Begin.GetReadPoint().GetAgeMs(), 1)
	h.advance(2 * time.Second)
	h.requireError(h.submit(newBegin(&pb.ReadPoint{Standby: true, MaxAgeMs: 1000})), pb.Error_STANDBY_BEHIND, "2s old")
}
