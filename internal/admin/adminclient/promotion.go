package adminclient

import (
	"context"
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// FindWorkingPrimary returns the status of the site that a promotion of site would replace,
// if that answers as a working primary at one of config.Endpoints, and otherwise nil.
func FindWorkingPrimary(ctx context.Context, config client.Config, site string) *plimsollv1.SiteStatus {
	for _, reply := range fetchStatuses(ctx, config, config.Endpoints, func(Reply) {}) {
		other := reply.Status
		if other.GetControlLeader() != 0 && other.Site != site && (other.Role == plimsollv1.SiteRole_PRIMARY || isBeingPromoted(other)) {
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

// CheckPromotionKeepsWrites returns an error if a promotion of site, whose status that is, would depose a working primary and then accept no writes itself.
func CheckPromotionKeepsWrites(ctx context.Context, config client.Config, site *plimsollv1.SiteStatus) error {
	if !site.LacksRoomForReplicas || site.Role == plimsollv1.SiteRole_PRIMARY || isBeingPromoted(site) || !isOtherSitePrimary(ctx, config, site.Site) {
		return nil
	}
	return fmt.Errorf("site %q was not promoted, because site %q works as the primary, and no site would then accept writes: %s", site.Site, site.OtherSite, site.RedundancyWait)
}

// isOtherSitePrimary asks the other site or, if that does not answer, waits for site to lose contact with it too.
func isOtherSitePrimary(ctx context.Context, config client.Config, site string) bool {
	for deadline := time.Now().Add(3 * timing.LinkTimeout); ; time.Sleep(timing.ProcedureReconnectInterval) {
		isLate, isSilent := time.Now().After(deadline), false
		for _, reply := range FetchAllStatuses(ctx, config) {
			switch status := reply.Status; {
			case status.GetControlLeader() == 0:
			case status.Site != site:
				return status.Role == plimsollv1.SiteRole_PRIMARY
			default:
				isSilent = isSilent || status.LinkSilent
			}
		}
		if isSilent || isLate || ctx.Err() != nil {
			return !isSilent
		}
	}
}

func isBeingPromoted(site *plimsollv1.SiteStatus) bool {
	procedure := site.GetSiteProcedure()
	return procedure.GetKind() == plimsollv1.ProcedureKind_PROMOTE && procedure.State == plimsollv1.Procedure_RUNNING
}
