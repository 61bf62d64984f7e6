package health

import (
	"fmt"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
)

// stepBuilder returns the next step for a finding about nodes of site.
type stepBuilder func(site *pb.SiteStatus, nodes []uint32) string

// newNodeCheck returns a check that puts the IDs of the matching nodes into predicateFormat.
func newNodeCheck(matches func(*pb.NodeStatus) bool, predicateFormat string, buildStep stepBuilder) func(*pb.SiteStatus) (string, string) {
	return func(site *pb.SiteStatus) (string, string) {
		nodes := findNodes(site, matches)
		if len(nodes) == 0 {
			return "", ""
		}
		return fmt.Sprintf(predicateFormat, FormatIDs(nodes)), buildStep(site, nodes)
	}
}

func newFixedStep(nextStep string) stepBuilder {
	return func(*pb.SiteStatus, []uint32) string { return nextStep }
}

// newRepairStep offers the removal of the nodes as the alternative to repair.
func newRepairStep(repair string) stepBuilder {
	return func(site *pb.SiteStatus, nodes []uint32) string {
		return repair + "; to move its replicas away, " + formatRemovalStep(site, nodes)
	}
}

func isLowOnDiskSpace(node *pb.NodeStatus) bool { return node.GetAdmission().GetLowDiskSpace() }

var (
	checkDiskSpace = newNodeCheck(isLowOnDiskSpace,
		"has too little disk space on node %s, where it refuses writes",
		newFixedStep("free or add disk space there, or spread the shards with `plimsoll node add ID`"))
	checkSlowDisks = newNodeCheck((*pb.NodeStatus).GetSlowDisk,
		"has a slow disk on node %s, which hands over its leaderships", newRepairStep("inspect the disk"))
	checkSlowNetworks = newNodeCheck((*pb.NodeStatus).GetSlowNetwork,
		"has slow round trips to node %s, which hands over its leaderships", newRepairStep("inspect that machine's network and CPU"))
	checkSlowCPUs = newNodeCheck((*pb.NodeStatus).GetSlowCpu,
		"lacks CPU on node %s, which hands over its leaderships", newRepairStep("inspect that machine's other processes and steal time"))
	checkNodeLinks = newNodeCheck((*pb.NodeStatus).GetLostOtherSite,
		"has no contact with all or part of the other site on node %s, which hands over its leaderships", newRepairStep("inspect that machine's routes and firewall"))
	checkForwardedLinks = newNodeCheck(func(node *pb.NodeStatus) bool { return len(node.GetForwardedPeers()) > 0 },
		"has failed links on node %s, and forwards their messages through other nodes",
		newFixedStep("inspect the routes and firewalls between the nodes that `plimsoll status` names"))
	checkOverload = newNodeCheck(func(node *pb.NodeStatus) bool { return node.GetAdmission().GetOverloaded() },
		"throttles requests on node %s for lack of capacity",
		newFixedStep("look for a hot key, shard or caller with `plimsoll top`; otherwise lower the load, or run `plimsoll node add ID`"))
	checkBacklogThrottling = newNodeCheck(func(node *pb.NodeStatus) bool { return node.GetAdmission().GetSlowedForStandby() },
		"throttles writes on node %s because standby shards are behind", func(site *pb.SiteStatus, _ []uint32) string { return getLagStep(site) })
)

// DescribeNode returns the words that describe the state of node, such as "up" and "slow disk".
func DescribeNode(site *pb.SiteStatus, node *pb.NodeStatus) []string {
	switch {
	case adminclient.IsFromNonMember(site):
		return []string{"unknown"}
	case !node.GetAlive() && isPartialView(site):
		return []string{"unreachable"}
	case !node.GetAlive():
		return []string{"down"}
	}
	words, admission := []string{"up"}, node.GetAdmission()
	if node.GetSlowCpu() {
		words = append(words, "slow CPU")
	}
	if node.GetSlowDisk() {
		words = append(words, "slow disk")
	}
	if node.GetSlowNetwork() {
		words = append(words, "slow network")
	}
	if peers := node.GetForwardedPeers(); len(peers) > 0 {
		words = append(words, fmt.Sprintf("no link to nodes %v", peers))
	}
	if node.GetLostOtherSite() {
		words = append(words, "no contact with the other site")
	}
	if admission.GetLowDiskSpace() {
		words = append(words, "low disk space")
	}
	if admission.GetOverloaded() || admission.GetSlowedForStandby() || admission.GetAtLagLimit() && isPrimary(site) {
		words = append(words, "throttling")
	}
	return words
}
