package health

import (
	"fmt"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const reinitializeStep = "compare the nodes' configuration files; to change what cannot change, empty the wrong node's data directory and run `plimsoll init --node` again"

func checkPeerRefusals(site *pb.SiteStatus) (predicate, nextStep string) {
	refusals := site.GetPeerRefusals()
	if len(refusals) == 0 {
		return "", ""
	}
	var nodes []uint32
	for _, refusal := range refusals {
		nodes = append(nodes, refusal.Node)
	}
	return fmt.Sprintf("cannot connect from node %d to node %s: %s", site.GetNodeId(), FormatIDs(nodes), refusals[0].Reason),
		"give these nodes the same binary and configuration file, and see \"Changing the configuration\" in the manual; `plimsoll config check` prints a file's settings"
}

func checkOtherSiteSettings(site *pb.SiteStatus) (predicate, nextStep string) {
	if site.GetOtherSiteConflict() == "" {
		return "", ""
	}
	return "disagrees with the other site: " + site.GetOtherSiteConflict(), "run `plimsoll standby attach` for a new standby, or " + reinitializeStep
}

func checkLagLimits(site *pb.SiteStatus) (predicate, nextStep string) {
	var differences []string
	enforced := site.GetStandby().GetLagLimitMs()
	for _, node := range site.GetNodes() {
		if limit := node.GetLagLimitMs(); limit != 0 && limit != enforced {
			differences = append(differences, fmt.Sprintf("%v on node %d", time.Duration(limit)*time.Millisecond, node.GetId()))
		}
	}
	if len(differences) == 0 {
		return "", ""
	}
	return fmt.Sprintf("uses a lag_limit of %v, although it is %s", time.Duration(enforced)*time.Millisecond, strings.Join(differences, ", ")),
		"the lowest value applies until all nodes of both sites run with the same one; `plimsoll config check` prints a file's"
}

func checkDifferingSettings(site *pb.SiteStatus) (predicate, nextStep string) {
	var differences []string
	for _, setting := range site.GetDifferingSettings() {
		differences = append(differences, fmt.Sprintf("%s on node %s", setting.GetName(), FormatIDs(setting.GetNodes())))
	}
	if len(differences) == 0 {
		return "", ""
	}
	return "depends on settings that differ between nodes: " + strings.Join(differences, ", "),
		"give all nodes the same configuration file and restart them; `plimsoll config check` prints a file's settings"
}

func checkIgnoredReplicaCount(site *pb.SiteStatus) (predicate, nextStep string) {
	count := site.GetIgnoredReplicaCount()
	if count == 0 {
		return "", ""
	}
	return fmt.Sprintf("has %d replicas per shard; changing sites.replica_count to %d in the configuration file has no effect", site.GetReplicaCount(), count),
		fmt.Sprintf("run `plimsoll site set-replicas %d --site %s`", count, site.GetSite())
}

func checkVersions(site *pb.SiteStatus) (predicate, nextStep string) {
	var older, newer []uint32
	for _, node := range site.GetNodes() {
		if supported := node.GetBinaryVersion(); supported > site.GetDeploymentVersion() {
			newer = append(newer, node.GetId())
		} else if supported != 0 {
			older = append(older, node.GetId())
		}
	}
	const finalizeStep = "once all nodes of both sites run the new binary, run `plimsoll upgrade finalize`"
	switch {
	case len(newer) == 0:
		return "", ""
	case len(older) > 0:
		return fmt.Sprintf("has mixed versions: a newer binary on node %s than on node %s", FormatIDs(newer), FormatIDs(older)), finalizeStep
	default:
		return fmt.Sprintf("is at deployment version %d, so the new formats and features of its binary are off", site.GetDeploymentVersion()), finalizeStep
	}
}

func checkAutoSuspension(site *pb.SiteStatus) (predicate, nextStep string) {
	nodes := site.GetStandby().GetNodesWithoutAutoSuspension()
	if !isPrimary(site) || len(nodes) == 0 {
		return "", ""
	}
	return fmt.Sprintf("ignores auto_suspend_delay, because node %s lacks it", FormatIDs(nodes)),
		"give all nodes the same configuration file, and restart them with `plimsoll start`"
}
