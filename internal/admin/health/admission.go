package health

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// newNodeCheck returns a check that puts the IDs of the matching nodes into predicateFormat.
func newNodeCheck(matches func(*pb.NodeStatus) bool, predicateFormat, nextStep string) func(*pb.SiteStatus) (string, string) {
	return func(site *pb.SiteStatus) (string, string) {
		nodes := findNodes(site, matches)
		if len(nodes) == 0 {
			return "", ""
		}
		return fmt.Sprintf(predicateFormat, FormatIDs(nodes)), nextStep
	}
}

var (
	checkDiskSpace = newNodeCheck(func(node *pb.NodeStatus) bool { return node.GetAdmission().GetLowDiskSpace() },
		"has too little disk space on node %s, where it refuses writes",
		"free or add disk space there, or spread the shards with `plimsoll node add ID`")
	checkSlowDisks = newNodeCheck((*pb.NodeStatus).GetSlowDisk,
		"has a slow disk on node %s, which hands over its leaderships",
		"inspect the disk; to move its replicas away, run `plimsoll node remove ID`")
	checkSlowNetworks = newNodeCheck((*pb.NodeStatus).GetSlowNetwork,
		"has slow round trips to node %s, which hands over its leaderships",
		"inspect that machine's network and CPU; to move its replicas away, run `plimsoll node remove ID`")
	checkOverload = newNodeCheck(func(node *pb.NodeStatus) bool { return node.GetAdmission().GetOverloaded() },
		"throttles requests on node %s for lack of capacity",
		"look for one hot shard with `plimsoll status --shards`; otherwise lower the load, or run `plimsoll node add ID`")
	checkBacklogThrottling = newNodeCheck(func(node *pb.NodeStatus) bool { return node.GetAdmission().GetSlowedForStandby() },
		"throttles writes on node %s because standby shards are behind", lagStep)
)

// DescribeNode returns the words that describe the state of node, such as "up" and "slow disk".
func DescribeNode(site *pb.SiteStatus, node *pb.NodeStatus) []string {
	if !node.GetAlive() {
		return []string{"down"}
	}
	words, admission := []string{"up"}, node.GetAdmission()
	if node.GetSlowDisk() {
		words = append(words, "slow disk")
	}
	if node.GetSlowNetwork() {
		words = append(words, "slow network")
	}
	if admission.GetLowDiskSpace() {
		words = append(words, "low disk space")
	}
	if admission.GetOverloaded() || admission.GetSlowedForStandby() || admission.GetAtLagLimit() && isPrimary(site) {
		words = append(words, "throttling")
	}
	return words
}
