package gateway

import (
	"cmp"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// Refusals has the messages with which a gateway refuses every new read of its site's role, and
// on a primary every write. An empty message means that it admits them.
type Refusals struct{ Read, Write string }

// GetRefusals returns the refusals as of the last tick. Status and readiness derive from them.
func (s *Stats) GetRefusals() Refusals { return *cmp.Or(s.refusals.Load(), &Refusals{}) }

// primaryRead and standbyRead stand for any new read of that role. Nothing modifies them.
var primaryRead, standbyRead = &Call{}, &Call{readPoint: &pb.ReadPoint{Standby: true}}

// publishRefusals calls the checks that requests pass, so that no report can disagree with them.
func (g *Gateway) publishRefusals() {
	if current := g.findRefusals(); current != g.stats.GetRefusals() {
		g.stats.refusals.Store(new(current))
	}
	if g.isRefusingPrimary(g.stats.GetRefusals()) != g.topology.Load().AwaitsStandby {
		g.publishTopology()
	}
}

func (g *Gateway) findRefusals() Refusals {
	if g.getRole().IsStandby() {
		err := g.checkSite(standbyRead)
		if err == nil && g.progress.GetVisibleCut() == 0 {
			return Refusals{Read: "the standby has no cut to read at"}
		}
		return Refusals{Read: err.GetMessage()}
	}
	err := g.checkSite(primaryRead)
	if err == nil && g.lease.isLost() {
		err = g.newLeaseError()
	}
	if err != nil {
		return Refusals{Read: err.Message, Write: err.Message}
	}
	if reason := g.site.DescribeReadOnlyCause(); reason != "" {
		return Refusals{Write: reason}
	}
	if g.admission.isAwaitingFirstMeasurement() {
		return Refusals{}
	}
	return Refusals{Write: cmp.Or(g.admission.checkFullArchive(), g.admission.checkPromotionWaits(), g.admission.checkLag()).GetMessage()}
}
