package health

import (
	"fmt"
	"slices"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

const (
	majorityStep = "start the stopped nodes with `plimsoll start`; only if their disks are lost for good, run `plimsoll node recover --lost IDS --dry-run`"
	catchUpStep  = "start any stopped node with `plimsoll start`, and follow the catch-up with `plimsoll status --shards`"
)

func listDeadNodes(site *pb.SiteStatus) []uint32 {
	return findNodes(site, func(node *pb.NodeStatus) bool { return !node.GetAlive() })
}

// isWaitingNode reports whether node id runs, but has not finished its start.
func isWaitingNode(site *pb.SiteStatus, id uint32) bool {
	return slices.ContainsFunc(site.GetWaitingNodes(), func(node *pb.WaitingNode) bool { return node.Id == id })
}

func checkDeadNodes(site *pb.SiteStatus) (predicate, nextStep string) {
	nodes := slices.DeleteFunc(listDeadNodes(site), func(id uint32) bool { return isWaitingNode(site, id) })
	if len(nodes) == 0 {
		return "", ""
	}
	if predicate = "has lost contact with node " + FormatIDs(nodes); isPartialView(site) {
		return predicate, formatPartialViewStep(site)
	}
	return predicate, formatRestartStep(site, nodes)
}

func lacksLeader(site *pb.SiteStatus) bool {
	return site.GetControlLeader() == 0 || len(adminclient.FindLeaderlessShards(site)) > 0
}

// formatRestartStep returns the next step for nodes of site that do not answer. nodes is not empty.
func formatRestartStep(site *pb.SiteStatus, nodes []uint32) string {
	start := fmt.Sprintf("start it with `plimsoll start --node %d`", nodes[0])
	if len(nodes) > 1 {
		start = "start them with `plimsoll start`"
	}
	switch {
	case site.GetRole() == pb.SiteRole_STANDBY && lacksLeader(site):
		// The nodes may hold the last copy of their shards.
		start += "; only if the disk is lost and the primary works, use an empty one"
		if adminclient.CheckRemoval(site, nodes) != nil {
			return start
		}
		return start + " or " + formatRemovalStep(site, nodes)
	case lacksLeader(site):
		return majorityStep
	default:
		return start + " or, if the machine is lost, " + formatRemovalStep(site, nodes)
	}
}

func formatRemovalStep(site *pb.SiteStatus, nodes []uint32) string {
	if adminclient.CheckRemoval(site, nodes) != nil {
		return "add a replacement with `plimsoll node add ID` before you remove it"
	}
	ids := strings.ReplaceAll(FormatIDs(nodes), ",", " ")
	if isStalledByDeadNodes(site) {
		return fmt.Sprintf("run `plimsoll node remove %s --force`, after which the site has no cut until its refills end", ids)
	}
	return fmt.Sprintf("run `plimsoll node remove %s`", ids)
}

// getMajorityStep returns the next step for a group without a leader.
func getMajorityStep(site *pb.SiteStatus) string {
	if _, nextStep := checkDeadNodes(site); nextStep != "" {
		return nextStep
	}
	if site.GetRole() == pb.SiteRole_STANDBY {
		return catchUpStep + "; if the primary is lost, `plimsoll node recover --force` continues from the surviving replicas"
	}
	// Nodes that run on empty disks are not dead.
	return majorityStep
}

func checkControlLeader(site *pb.SiteStatus) (predicate, nextStep string) {
	if site.GetControlLeader() != 0 {
		return "", ""
	}
	return "has no control leader", getMajorityStep(site)
}

func checkShardLeaders(site *pb.SiteStatus) (predicate, nextStep string) {
	shards := adminclient.FindLeaderlessShards(site)
	if len(shards) == 0 || hasOutageLogs(site) && len(shards) <= int(site.Standby.OutageLogs.ShardCount) {
		return "", ""
	}
	return "has no leader for " + FormatShardList(shards), getMajorityStep(site)
}

// canAssessReplicas is false for a site with two majorities, whose replicas count as lagging in the other majority and never catch up.
func canAssessReplicas(site *pb.SiteStatus) bool {
	return !isPartialView(site) && !site.GetHasTwoMajorities()
}

func checkShardReplicas(site *pb.SiteStatus) (predicate, nextStep string) {
	shards := adminclient.FindDegradedShards(site)
	if len(shards) == 0 || !canAssessReplicas(site) {
		return "", ""
	}
	predicate = fmt.Sprintf("has fewer than %d current replicas of %s", site.GetReplicaCount(), FormatShardList(shards))
	// The message of a membership change has the same figures.
	if rebuild := site.GetRebuild(); rebuild != nil && !isRunning(site.GetMembershipProcedure()) {
		predicate += fmt.Sprintf(", and is copying to node %s: %s", FormatIDs(rebuild.Nodes), wire.DescribeTransfer(rebuild))
	}
	return predicate, catchUpStep
}

func checkControlReplicas(site *pb.SiteStatus) (predicate, nextStep string) {
	if len(site.GetLaggingControlNodes()) == 0 || !canAssessReplicas(site) {
		return "", ""
	}
	return "has no current control replica on node " + FormatIDs(site.GetLaggingControlNodes()), catchUpStep
}

func findNodes(site *pb.SiteStatus, matches func(*pb.NodeStatus) bool) []uint32 {
	var ids []uint32
	for _, node := range site.GetNodes() {
		if matches(node) {
			ids = append(ids, node.GetId())
		}
	}
	return ids
}
