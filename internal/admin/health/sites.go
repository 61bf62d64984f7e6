package health

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func checkFence(site *pb.SiteStatus) (predicate, nextStep string) {
	if site.GetRole() != pb.SiteRole_FENCED || site.GetPrimaryLostHistory() {
		return "", ""
	}
	predicate = appendCause("is fenced and serves nothing", site.GetFenceReason())
	if isRunning(site.GetSiteProcedure()) {
		return predicate, procedureStep
	}
	return predicate, fmt.Sprintf("make it the standby with `plimsoll rejoin --site %s`", site.GetSite())
}

func checkAvailability(site *pb.SiteStatus) (predicate, nextStep string) {
	// Other rules name those causes.
	if site.GetAvailable() || site.GetRole() == pb.SiteRole_FENCED || site.GetFenceReason() == "" && lacksLeader(site) {
		return "", ""
	}
	return appendCause("is unavailable", site.GetFenceReason()), "see which shards it waits for with `plimsoll status --shards`"
}

func checkLagRefusal(site *pb.SiteStatus) (predicate, nextStep string) {
	if !isRefusingForLag(site) {
		return "", ""
	}
	return appendCause("refuses writes because of standby lag", DescribePin(site.GetStandby())), lagStep
}

func checkPrimaryCount(sites []*pb.SiteStatus) (message, nextStep string) {
	if len(sites) < 2 || sites[0].GetRole() != pb.SiteRole_PRIMARY || sites[1].GetRole() != pb.SiteRole_PRIMARY {
		return "", ""
	}
	return fmt.Sprintf("sites %s and %s both report the primary role", sites[0].GetSite(), sites[1].GetSite()),
		"repair the link, so that the old primary fences itself, and then run `plimsoll rejoin`"
}
