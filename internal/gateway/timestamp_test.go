package gateway

import (
	"testing"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

func TestTimestampSourceHoldsStandbyReadUntilCutReachesMinimum(t *testing.T) {
	var resumedAt kv.Timestamp
	source := timestampSource{view: &siteView{progress: &wire.SiteProgress{VisibleCut: 10}}, resume: func(call *Call) { resumedAt = call.timestamp }}
	source.cut.env = newHarness(t).env
	source.acquireStandbyTimestamp(&Call{readPoint: &pb.ReadPoint{Standby: true, AnyAge: true, MinTimestamp: 20}})
	requireEqual(t, "timestamp below the minimum", resumedAt, 0)
	source.view.progress.VisibleCut = 25
	source.cutWaiters.drain(source.acquireStandbyTimestamp)
	requireEqual(t, "timestamp above the minimum", resumedAt, 25)
}
