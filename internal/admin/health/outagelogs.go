package health

import (
	"fmt"

	"github.com/dustin/go-humanize"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

func hasOutageLogs(site *pb.SiteStatus) bool {
	return site.GetRole() == pb.SiteRole_STANDBY && site.GetStandby().GetOutageLogs() != nil && site.GetControlLeader() != 0
}

// isStalledByDeadNodes reports whether a standby starts and installs no refill, because the disks of its dead nodes still have the cut.
func isStalledByDeadNodes(site *pb.SiteStatus) bool {
	logs := site.GetStandby().GetOutageLogs()
	return hasOutageLogs(site) && logs.Stalled && len(logs.DeadNodes) > 0
}

// GetOutageLogUsage returns the share of its budget that the fullest holder of a standby's outage logs has used.
func GetOutageLogUsage(site *pb.SiteStatus) float64 {
	logs := site.GetStandby().GetOutageLogs()
	if logs.GetFull() {
		return 1
	}
	return float64(logs.GetUsedBytes()) / float64(max(logs.GetBudgetBytes(), 1))
}

func describeOutageLogUsage(logs *pb.OutageLogStatus) string {
	return fmt.Sprintf("%s of %s on node %d", humanize.IBytes(logs.UsedBytes), humanize.IBytes(logs.BudgetBytes), logs.FullestNode)
}

func checkFullOutageLogs(site *pb.SiteStatus) (predicate, nextStep string) {
	if logs := site.GetStandby().GetOutageLogs(); hasOutageLogs(site) && logs.Full {
		return "has no room for its outage logs, so the primary refuses writes: " + describeOutageLogUsage(logs),
			"start the stopped nodes, free disk space and raise budgets.outage_log, or run `plimsoll standby suspend`"
	}
	return "", ""
}

func checkOutageLogs(site *pb.SiteStatus) (predicate, nextStep string) {
	if !hasOutageLogs(site) {
		return "", ""
	}
	logs := site.Standby.OutageLogs
	if len(logs.DamagedShards) > 0 {
		return "cannot be promoted until a refill ends, because it has a damaged outage log for " + FormatShardList(logs.DamagedShards),
			"keep the primary reachable until the refill ends; if it is lost, stop the nodes of this site and run `plimsoll site detach`"
	}
	if len(logs.DeadNodes) == 0 {
		return fmt.Sprintf("cannot be promoted until %d shards have caught up from their outage logs: %s", logs.ShardCount, describeOutageLogUsage(logs)), catchUpStep
	}
	if isStalledByDeadNodes(site) {
		predicate = fmt.Sprintf("cannot be promoted until the disk of node %s returns; it logs %d shards without their rows, and stays behind, because a refill would end its cut",
			FormatIDs(logs.DeadNodes), logs.ShardCount)
		return predicate, formatRestartStep(site, logs.DeadNodes)
	}
	predicate = fmt.Sprintf("cannot be promoted until the disk of node %s returns or its shards are refilled; it logs %d shards without their rows: %s",
		FormatIDs(logs.DeadNodes), logs.ShardCount, describeOutageLogUsage(logs))
	return predicate, formatRestartStep(site, logs.DeadNodes)
}
