package adminclient

import (
	"context"
	"fmt"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// FindWorkingPrimary returns the status of the site that a promotion of site would replace,
// if that answers as a working primary at one of config.Endpoints, and otherwise nil.
func FindWorkingPrimary(ctx context.Context, config client.Config, site string) *plimsollv1.SiteStatus {
	for _, reply := range fetchStatuses(ctx, config, config.Endpoints, func(Reply) {}) {
		other := reply.Status
		procedure := other.GetSiteProcedure()
		isBeingPromoted := procedure.GetKind() == plimsollv1.ProcedureKind_PROMOTE && procedure.State == plimsollv1.Procedure_RUNNING
		if other.GetControlLeader() != 0 && other.Site != site && (other.Role == plimsollv1.SiteRole_PRIMARY || isBeingPromoted) {
			return other
		}
	}
	return nil
}

// CheckPromotionOverride returns an error if FindWorkingPrimary finds one. AllowUnreportedLoss is then false, and both sites would acknowledge writes.
func CheckPromotionOverride(ctx context.Context, config client.Config, site string) error {
	other := FindWorkingPrimary(ctx, config, site)
	if other == nil {
		return nil
	}
	return fmt.Errorf("site %q cannot take over: --allow-unreported-loss states that %s. But site %q is not stopped: its node %d answers as the primary. "+
		"Stop that site's nodes, or repair the link", site, wire.OverrideCondition, other.Site, other.NodeId)
}
