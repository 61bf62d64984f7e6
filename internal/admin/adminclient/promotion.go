package adminclient

import (
	"context"
	"fmt"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
)

// CheckPromotionOverride returns an error if the site that a promotion of site would replace answers as a working primary at one of config.Endpoints.
// AllowUnreportedLoss is then false, and both sites would acknowledge writes.
func CheckPromotionOverride(ctx context.Context, config client.Config, site string) error {
	for _, reply := range fetchStatuses(ctx, config, config.Endpoints, func(Reply) {}) {
		other := reply.Status
		procedure := other.GetSiteProcedure()
		isBeingPromoted := procedure.GetKind() == plimsollv1.ProcedureKind_PROMOTE && procedure.State == plimsollv1.Procedure_RUNNING
		if other.GetControlLeader() != 0 && other.Site != site && (other.Role == plimsollv1.SiteRole_PRIMARY || isBeingPromoted) {
			return fmt.Errorf("site %q cannot take over: --allow-unreported-loss states that site %q is stopped, but its node %d answers as the primary. "+
				"Stop that site's nodes, or repair the link", site, other.Site, other.NodeId)
		}
	}
	return nil
}
