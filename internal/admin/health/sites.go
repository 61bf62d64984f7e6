package health

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const twoPrimariesStep = "repair the link, so that the old primary fences itself, and then run `plimsoll rejoin`"

func checkFence(site *pb.SiteStatus) (predicate, nextStep string) {
	if site.GetRole() != pb.SiteRole_FENCED || site.GetPrimaryLostHistory() {
		return "", ""
	}
	predicate = appendCause("is fenced and serves nothing", site.GetFenceReason())
	if isRunning(site.GetSiteProcedure()) {
		return predicate, procedureStep
	}
	if reason, remedy, hasRemedy := strings.Cut(predicate, "; "); site.GetHasTwoMajorities() && hasRemedy {
		return reason, remedy
	}
	if site.GetAwaitsRecoveryCut() {
		return predicate, "repeat `plimsoll node recover --force`, which takes them there or names the alternatives"
	}
	return predicate, fmt.Sprintf("make it the standby with `plimsoll rejoin --site %s`", site.GetSite())
}

func checkAvailability(site *pb.SiteStatus) (predicate, nextStep string) {
	// Other rules name those causes.
	if site.GetAvailable() || site.GetRole() == pb.SiteRole_FENCED || site.GetFenceReason() == "" && lacksLeader(site) {
		return "", ""
	}
	if isPartialView(site) {
		return appendCause("is unavailable", site.GetFenceReason()), formatPartialViewStep(site)
	}
	return appendCause("is unavailable", site.GetFenceReason()), "see which shards it waits for with `plimsoll status --shards`"
}

func checkReadRefusal(site *pb.SiteStatus) (predicate, nextStep string) {
	if site.GetStandby().GetLacksVote() {
		return fmt.Sprintf("refuses writes and new reads: site %s has started with new or restored disks, and the machines that it replaces may be running", site.GetOtherSite()),
			formatAdmissionAdvice()
	}
	// Other rules name the cause if the site is unavailable, or is a standby without a cut.
	if site.GetReadRefusal() == "" || !isPrimary(site) || !IsServing(site) || isRefusingForLag(site) {
		return "", ""
	}
	reason, nextStep, _ := strings.Cut(site.GetReadRefusal(), "; ")
	return "refuses writes and new reads: " + reason, cmp.Or(nextStep, "inspect that node's log")
}

func checkLagRefusal(site *pb.SiteStatus) (predicate, nextStep string) {
	// Without leaders the primary itself holds the cut back, and lifting the limit would not help.
	if !isRefusingForLag(site) || lacksLeader(site) || site.GetStandby().GetLacksVote() {
		return "", ""
	}
	if site.GetStandby().GetReadsRefused() {
		return appendCause("refuses writes and new reads, because the standby does not answer", DescribePin(site.GetStandby())), getLagStep(site)
	}
	return appendCause("refuses writes because of standby lag", DescribePin(site.GetStandby())), getLagStep(site)
}

// isAwaitingRedundancy relies on a promotion that ends as soon as the new primary accepts writes. The wait can outlast it.
func isAwaitingRedundancy(site *pb.SiteStatus) bool {
	isPromoting := isRunning(site.GetSiteProcedure()) && site.GetSiteProcedure().GetKind() == pb.ProcedureKind_PROMOTE
	return isPrimary(site) && IsServing(site) && (isPromoting || site.GetRedundancyWait() != "")
}

func checkRedundancyRefusal(site *pb.SiteStatus) (predicate, nextStep string) {
	if !isAwaitingRedundancy(site) {
		return "", ""
	}
	if wait := site.GetRedundancyWait(); wait != "" {
		reason, nextStep, _ := strings.Cut(wait, "; ")
		return "refuses writes since its promotion: " + reason, nextStep
	}
	return "refuses writes until its promotion has finished", procedureStep
}

func checkPromotability(site *pb.SiteStatus) (predicate, nextStep string) {
	// Other rules name the cause while the site is unavailable.
	if site.GetRole() != pb.SiteRole_STANDBY || !site.GetAvailable() || site.GetPromotionObstacle() == "" || hasOutageLogs(site) {
		return "", ""
	}
	return "cannot take over from the primary: " + site.GetPromotionObstacle(),
		"keep the primary and the link running until the copy has ended, and follow it with `plimsoll status`"
}

// DescribeUnpromotableTime returns how long the standby, which site is or feeds, has not been promotable, or "".
func DescribeUnpromotableTime(site *pb.SiteStatus) string {
	duration := time.Duration(site.GetStandby().GetUnpromotableMs()) * time.Millisecond
	if duration == 0 {
		return ""
	}
	return fmt.Sprintf("the standby has not been promotable for %v", duration.Round(100*time.Millisecond))
}

func checkPrimaryCount(sites []*pb.SiteStatus) (message, nextStep string) {
	if len(sites) < 2 || sites[0].GetRole() != pb.SiteRole_PRIMARY || sites[1].GetRole() != pb.SiteRole_PRIMARY {
		return "", ""
	}
	return fmt.Sprintf("sites %s and %s both report the primary role", sites[0].GetSite(), sites[1].GetSite()), chooseTwoPrimariesStep(sites)
}

// chooseTwoPrimariesStep considers that a primary cannot fence itself without a control leader.
func chooseTwoPrimariesStep(sites []*pb.SiteStatus) string {
	for _, site := range sites {
		if isReplacedPrimary(site, sites) && site.GetControlLeader() == 0 {
			return formerPrimaryMajorityStep
		}
	}
	return twoPrimariesStep
}

// checkStandbyCount leaves two sites that were initialized as standbys to the rule for OtherSiteConflict.
func checkStandbyCount(sites []*pb.SiteStatus) (message, nextStep string) {
	if len(sites) < 2 || sites[0].GetRole() != pb.SiteRole_STANDBY || sites[1].GetRole() != pb.SiteRole_STANDBY || sites[0].GetOtherSiteConflict() != "" {
		return "", ""
	}
	message = fmt.Sprintf("sites %s and %s are both standbys, so no site accepts writes", sites[0].GetSite(), sites[1].GetSite())
	for index, site := range sites[:2] {
		if site.HasForkedFrom(sites[1-index]) {
			return message, fmt.Sprintf("promote the one with the later timeline: `plimsoll promote --force --site %s`", site.GetSite())
		}
	}
	return message, "choose one with `plimsoll promote --force --site`"
}
