package health

import (
	"fmt"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	// Lag is high above the limit divided by highLagDivisor, and above minHighLagMs, which an idle site stays below.
	highLagDivisor = 5
	minHighLagMs   = 1000
	// faultTolerantReplicaCount is the lowest count that survives the loss of a node.
	faultTolerantReplicaCount = 3
)

func isPrimary(site *pb.SiteStatus) bool { return site.GetRole() == pb.SiteRole_PRIMARY }

// formatSuspensionAdvice returns the end of a next step for a primary whose standby does not follow.
// It is empty if the limit is lifted, or if the primary itself holds the cut back.
func formatSuspensionAdvice(site *pb.SiteStatus) string {
	switch {
	case site.GetStandby().IsLimitLifted() || lacksLeader(site):
		return ""
	case site.GetStandby().GetLacksVote():
		return "; " + formatAdmissionAdvice()
	case site.GetLinkSilent() && !IsWitnessVoting(site.GetWitness()):
		return fmt.Sprintf("; if you are sure that site %s has not been promoted, `plimsoll standby suspend` keeps writes going, with an unbounded loss window; "+
			"if it is refused, and %s", site.GetOtherSite(), wire.OverrideAdvice)
	default:
		return "; `plimsoll standby suspend` keeps writes going, with an unbounded loss window"
	}
}

// formatAdmissionAdvice names the commands that give a standby with new disks its vote. One that has not fallen behind leaves the limit lifted.
func formatAdmissionAdvice() string {
	return wire.FormatOverrideCommand("standby suspend") + ", and then `plimsoll standby resume`"
}

func getLagStep(site *pb.SiteStatus) string {
	return "repair what pins the cut, which `plimsoll status` names" + formatSuspensionAdvice(site)
}

func checkLink(site *pb.SiteStatus) (predicate, nextStep string) {
	// Only a control leader watches the link.
	if !site.GetLinkSilent() || site.GetControlLeader() == 0 {
		return "", ""
	}
	predicate = "has lost contact with site " + site.GetOtherSite()
	if isPrimary(site) {
		return predicate + ", so new commits have no second copy", "start that site's nodes with `plimsoll start`, or repair the link" + formatSuspensionAdvice(site)
	}
	if site.GetRole() == pb.SiteRole_FENCED {
		// checkFence names the step that ends the fence.
		return predicate, "repair the link"
	}
	if site.GetAutoFailover().GetArmed() {
		return predicate, "repair the link; this site takes over by itself if the witness does not hear the primary either"
	}
	return predicate, fmt.Sprintf("repair the link; if the primary is lost, run `plimsoll promote --dry-run --site %s`", site.GetSite())
}

// explainSilentLink adds a likelier cause than the link to finding, a link_silent of site: only a control leader sends heartbeats.
func explainSilentLink(finding Finding, site *pb.SiteStatus, sites []*pb.SiteStatus) Finding {
	for _, other := range sites {
		if other != site && other.GetControlLeader() == 0 && isPartialView(other) {
			finding.Message = strings.Replace(finding.Message, "with site "+other.GetSite(),
				fmt.Sprintf("with site %s, where node %d knows no control leader", other.GetSite(), other.GetNodeId()), 1)
			// A primary's step already starts with the other site's nodes.
			if !isPrimary(site) && site.GetAutoFailover().GetArmed() {
				finding.NextStep = fmt.Sprintf("bring back a majority of the nodes of site %s; this site does not take over by itself while the witness hears node %d, "+
					"so if the other nodes are lost, run `plimsoll promote --dry-run --site %s`", other.GetSite(), other.GetNodeId(), site.GetSite())
			} else if !isPrimary(site) {
				finding.NextStep = fmt.Sprintf("bring back a majority of the nodes of site %s; if they are running, %s", other.GetSite(), finding.NextStep)
			}
		}
	}
	return finding
}

func checkHighLag(site *pb.SiteStatus) (predicate, nextStep string) {
	standby := site.GetStandby()
	isRefusing := isRefusingForLag(site) || site.GetReadRefusal() != ""
	if !isPrimary(site) || lacksLeader(site) || isRefusing || standby.IsLimitLifted() || standby.GetLagMs() <= max(standby.GetLagLimitMs()/highLagDivisor, minHighLagMs) {
		return "", ""
	}
	lag, limit := time.Duration(standby.GetLagMs())*time.Millisecond, time.Duration(standby.GetLagLimitMs())*time.Millisecond
	return appendCause(fmt.Sprintf("has a standby lag of %v, and refuses writes before %v", lag.Round(100*time.Millisecond), limit), DescribePin(standby)), getLagStep(site)
}

func isRefusingForLag(site *pb.SiteStatus) bool {
	isAtLimit := func(node *pb.NodeStatus) bool { return node.GetAdmission().GetAtLagLimit() }
	return isPrimary(site) && (site.GetStandby().GetWritesRefused() || len(findNodes(site, isAtLimit)) > 0)
}

func checkLiftedLimit(site *pb.SiteStatus) (predicate, nextStep string) {
	reason := site.GetStandby().GetLimitLiftedReason()
	if !isPrimary(site) || reason == "" || site.GetOtherSite() == "" {
		return "", ""
	}
	predicate = "has no bound on the loss in a failover, because its lag limit is lifted: " + reason
	if site.GetLastAutoFailover() != nil && site.GetStandby().GetCut() == 0 {
		return predicate, fmt.Sprintf("bring site %s back with `plimsoll start`; it rejoins by itself", site.GetOtherSite())
	}
	return predicate,
		fmt.Sprintf("run `plimsoll rejoin --site %s` if that site is fenced, and otherwise `plimsoll standby resume` once the standby needs no more work", site.GetOtherSite())
}

func checkPendingEntries(site *pb.SiteStatus) (predicate, nextStep string) {
	if site.GetPendingLostTransactionCount() == 0 {
		return "", ""
	}
	if predicate = "has 1 pending entry in the reconciliation log"; site.GetPendingLostTransactionCount() > 1 {
		predicate = fmt.Sprintf("has %d pending entries in the reconciliation log", site.GetPendingLostTransactionCount())
	}
	if AwaitsLostCommits(site) {
		predicate += " so far, and the rejoin of the old primary may add more"
	}
	return predicate, "review them with `plimsoll reconcile list`, then apply or dismiss each"
}

func checkUnmergedBatches(site *pb.SiteStatus) (predicate, nextStep string) {
	if !isPrimary(site) || site.GetUnmergedLostBatchCount() == 0 {
		return "", ""
	}
	return fmt.Sprintf("has %d batches of lost commits that are not in the reconciliation log yet", site.GetUnmergedLostBatchCount()),
		"wait for them with `plimsoll reconcile list`"
}

func checkPrimaryRedundancy(site *pb.SiteStatus) (predicate, nextStep string) {
	if !isPrimary(site) || site.GetReplicaCount() >= faultTolerantReplicaCount || len(site.GetNodes()) < faultTolerantReplicaCount {
		return "", ""
	}
	return fmt.Sprintf("is the primary with a replica count of %d, so it stops if a node fails", site.GetReplicaCount()),
		fmt.Sprintf("run `plimsoll site set-replicas %d --site %s`", faultTolerantReplicaCount, site.GetSite())
}

const procedureStep = "wait for the procedure; `plimsoll status` shows its current step"

func isRunning(procedure *pb.Procedure) bool { return procedure.GetState() == pb.Procedure_RUNNING }

func checkProcedures(site *pb.SiteStatus) (predicate, nextStep string) {
	for _, procedure := range []*pb.Procedure{site.GetSiteProcedure(), site.GetMembershipProcedure()} {
		if !isRunning(procedure) {
			continue
		}
		if nextStep = procedureStep; procedure.AwaitsOperator {
			nextStep = "run one of the commands that the procedure names, without which it does not advance"
		}
		return appendCause("is running the procedure "+strings.ToLower(procedure.GetKind().String()), procedure.GetMessage()), nextStep
	}
	return "", ""
}

func formatUnixMs(unixMs int64) string {
	return time.UnixMilli(unixMs).UTC().Format("2006-01-02T15:04:05.000Z")
}

// DescribeLossWindow returns the times between which the site's promotion may have lost
// acknowledged commits. It is empty unless that promotion is the site's latest procedure.
func DescribeLossWindow(site *pb.SiteStatus) string {
	window, start := site.GetSiteProcedure().GetLossWindow(), "an unknown start"
	if window.GetStartUnixMs() > 0 {
		start = formatUnixMs(window.StartUnixMs)
	}
	if site.GetSiteProcedure().GetKind() == pb.ProcedureKind_REJOIN {
		return ""
	}
	switch window.GetBound() {
	case pb.LossWindow_BOUND_UNSPECIFIED:
		return ""
	case pb.LossWindow_EMPTY:
		return "empty"
	case pb.LossWindow_OPEN_ENDED:
		return "from " + start + ", without a known end"
	default:
		return "from " + start + " to " + formatUnixMs(window.EndUnixMs)
	}
}

// IsServing reports whether site serves requests. A fenced site has leaders, and serves none.
func IsServing(site *pb.SiteStatus) bool {
	return site.GetAvailable() && site.GetRole() != pb.SiteRole_FENCED
}
