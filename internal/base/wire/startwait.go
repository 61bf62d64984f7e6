package wire

import (
	"fmt"
	"slices"
	"strings"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// UnvouchedDiskReason follows "node ID".
const UnvouchedDiskReason = "waits for its observers to vouch for its disk"

// DescribeStartWait says which nodes of site wait for which observers, as the rest of a
// sentence that starts with "site NAME", and how to end that. Both are empty if no observer is silent.
func DescribeStartWait(site *pb.SiteStatus) (predicate, nextStep string) {
	var waiting, awaited []uint32
	for _, node := range site.GetWaitingNodes() {
		if len(node.AwaitedObservers) > 0 {
			waiting, awaited = append(waiting, node.Id), append(awaited, node.AwaitedObservers...)
		}
	}
	if len(waiting) == 0 {
		return "", ""
	}
	command := "standby suspend"
	if site.Role != pb.SiteRole_PRIMARY {
		command = "promote --force --site " + site.Site
	}
	return fmt.Sprintf("does not use %s until more observers vouch that no disk was reverted, and waits for %s", formatNodes(waiting), formatNodes(awaited)),
		"start or reconnect those observers; " + FormatOverrideCommand(command)
}

// DescribeStartWrites is DescribeStartWait for the nodes that wait for a disk.
func DescribeStartWrites(site *pb.SiteStatus) (predicate, nextStep string) {
	var waiting, disks []uint32
	for _, node := range site.GetWaitingNodes() {
		if len(node.AwaitedDisks) > 0 {
			waiting, disks = append(waiting, node.Id), append(disks, node.AwaitedDisks...)
		}
	}
	if len(waiting) == 0 {
		return "", ""
	}
	return fmt.Sprintf("does not use %s until the disk of %s has synced that start", formatNodes(waiting), formatNodes(disks)),
		"free space on that disk if it is full, and otherwise repair or replace it"
}

// formatNodes sorts ids, which may repeat and include the witness.
func formatNodes(ids []uint32) string {
	var numbers, parts []string
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if kv.NodeID(id) != kv.WitnessNode {
			numbers = append(numbers, fmt.Sprint(id))
		}
	}
	if len(numbers) > 0 {
		parts = append(parts, "node "+strings.Join(numbers, ","))
	}
	if slices.Contains(ids, uint32(kv.WitnessNode)) {
		parts = append(parts, "the witness")
	}
	return strings.Join(parts, " and ")
}
