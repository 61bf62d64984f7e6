package health

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

// formerPrimaryMajorityStep is for a superseded site without a control leader, which can neither fence itself nor rejoin.
const formerPrimaryMajorityStep = "repair its network, and " + majorityStep + "; then run `plimsoll rejoin`"

// isPartialView reports whether the node that answered cannot tell a failure of its site from its own isolation.
func isPartialView(site *pb.SiteStatus) bool {
	return site.GetNodeWithdrawn() || site.GetControlLeader() == 0 && len(listDeadNodes(site)) > 0
}

func formatPartialViewStep(site *pb.SiteStatus) string {
	return fmt.Sprintf("start any stopped node with `plimsoll start`; if the others are running, the site may be serving without node %d: "+
		"check that with `plimsoll status`, and repair this node's network", site.GetNodeId())
}

func checkMembership(site *pb.SiteStatus) (predicate, nextStep string) {
	if !adminclient.IsFromNonMember(site) {
		return "", ""
	}
	return fmt.Sprintf("does not have node %d as a member, so that node serves nothing and does not know the site's state", site.GetNodeId()),
		fmt.Sprintf("stop the node if it has been removed, or add it with `plimsoll node add %d`", site.GetNodeId())
}

// isReplacedPrimary reports whether site has the primary role, although another of sites has been promoted in its place.
func isReplacedPrimary(site *pb.SiteStatus, sites []*pb.SiteStatus) bool {
	return isPrimary(site) && isSuperseded(site, sites)
}

// isSuperseded reports whether another of sites has forked from the timeline of site.
func isSuperseded(site *pb.SiteStatus, sites []*pb.SiteStatus) bool {
	return slices.ContainsFunc(sites, func(other *pb.SiteStatus) bool {
		return adminclient.IsSuperseded(site, []adminclient.Reply{{Status: other}})
	})
}

// Availability says which requests a site serves.
type Availability struct {
	Label string `json:"label"`
	// IsComplete means that the site serves all requests of its role.
	IsComplete bool `json:"complete"`
}

// DescribeAvailability returns what is known about site, which is one of sites.
func DescribeAvailability(site *pb.SiteStatus, sites []*pb.SiteStatus) Availability {
	switch {
	case isPartialView(site) || adminclient.IsFromNonMember(site):
		return Availability{Label: fmt.Sprintf("unavailable through node %d", site.GetNodeId())}
	case !IsServing(site):
		return Availability{Label: "unavailable"}
	case isReplacedPrimary(site, sites):
		return Availability{Label: "replaced by a promotion"}
	case site.GetReadRefusal() != "" && isPrimary(site):
		return Availability{Label: "refusing reads and writes"}
	case site.GetReadRefusal() != "":
		return Availability{Label: "refusing reads"}
	case isPrimary(site) && isRefusingWrites(site):
		return Availability{Label: "available for reads, refusing writes"}
	default:
		return Availability{Label: "available", IsComplete: true}
	}
}

// isRefusingWrites also covers what other nodes and the shards' leaders refuse.
func isRefusingWrites(site *pb.SiteStatus) bool {
	hasFullLeader := slices.ContainsFunc(site.GetShards(), func(shard *pb.ShardStatus) bool {
		return slices.Contains(findNodes(site, isLowOnDiskSpace), shard.GetLeader())
	})
	return site.GetWriteRefusal() != "" || isRefusingForLag(site) || isAwaitingRedundancy(site) || hasFullLeader
}

// IsFromNonMember reports whether site is the status of a node outside the site, which the site does not keep current.
func IsFromNonMember(site *pb.SiteStatus) bool { return adminclient.IsFromNonMember(site) }

// KnowsSiteFigures reports whether the node that answered is in a position to know the rates and the lag of site.
func KnowsSiteFigures(site *pb.SiteStatus) bool {
	return !isPartialView(site) && !adminclient.IsFromNonMember(site)
}

// DescribeLag returns the standby lag of a primary, and its limit.
func DescribeLag(site *pb.SiteStatus) string {
	standby := site.GetStandby()
	if reason := standby.GetLimitLiftedReason(); reason != "" {
		return "not limited: " + reason
	}
	if !KnowsSiteFigures(site) {
		return fmt.Sprintf("unknown to node %d", site.GetNodeId())
	}
	lag := time.Duration(standby.GetLagMs()) * time.Millisecond
	text := fmt.Sprintf("%v (limit %v)", lag, time.Duration(standby.GetLagLimitMs())*time.Millisecond)
	if standby.GetAutoSuspensionEnabled() {
		text += ", suspended automatically if the standby is lost"
	}
	if standby.GetWritesRefused() {
		text += ", writes are refused"
	}
	if standby.GetReadsRefused() {
		text += ", new reads are refused"
	}
	return text
}

// AwaitsLostCommits reports whether site was promoted with a loss window, and has had no standby since.
// Each timeline starts without a visible cut.
func AwaitsLostCommits(site *pb.SiteStatus) bool {
	bound := site.GetSiteProcedure().GetLossWindow().GetBound()
	return isPrimary(site) && bound != pb.LossWindow_BOUND_UNSPECIFIED && bound != pb.LossWindow_EMPTY && site.GetStandby().GetVisibleCut() == 0
}

// DescribeMissingEntries returns why the reconciliation log of site may lack lost commits, or "".
func DescribeMissingEntries(site *pb.SiteStatus) string {
	return adminclient.DescribeMissingEntries(site)
}
