package health

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

const (
	majorityStep = "start the stopped nodes with `plimsoll start`; if their disks are lost, run `plimsoll node recover --lost IDS --dry-run`"
	catchUpStep  = "start any stopped node with `plimsoll start`, and follow the catch-up with `plimsoll status --shards`"
)

func checkDeadNodes(site *pb.SiteStatus) (predicate, nextStep string) {
	nodes := findNodes(site, func(node *pb.NodeStatus) bool { return !node.GetAlive() })
	if len(nodes) == 0 {
		return "", ""
	}
	if predicate = "has lost contact with node " + FormatIDs(nodes); isPrimary(site) && site.GetControlLeader() == 0 {
		return predicate, majorityStep
	}
	return predicate, formatRestartStep(nodes[0])
}

func lacksLeader(site *pb.SiteStatus) bool {
	return site.GetControlLeader() == 0 || len(adminclient.FindLeaderlessShards(site)) > 0
}

func formatRestartStep(node uint32) string {
	return fmt.Sprintf("start it with `plimsoll start --node %d` or, if the machine is lost, run `plimsoll node remove %[1]d`", node)
}

func getMajorityStep(site *pb.SiteStatus) string {
	if site.GetRole() == pb.SiteRole_STANDBY {
		return "start the stopped nodes with `plimsoll start`, with empty disks if need be, or run `plimsoll node remove IDS`"
	}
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
	if len(shards) == 0 {
		return "", ""
	}
	return "has no leader for " + FormatShardList(shards), getMajorityStep(site)
}

func checkShardReplicas(site *pb.SiteStatus) (predicate, nextStep string) {
	shards := adminclient.FindDegradedShards(site)
	if len(shards) == 0 {
		return "", ""
	}
	return fmt.Sprintf("has fewer than %d current replicas of %s", site.GetReplicaCount(), FormatShardList(shards)), catchUpStep
}

func checkControlReplicas(site *pb.SiteStatus) (predicate, nextStep string) {
	if len(site.GetLaggingControlNodes()) == 0 {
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
