package metrics

import (
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
)

// collectSite exports the node's view of its site. status may be nil.
func (s scrape) collectSite(status *pb.SiteStatus) {
	s.addFlag("site_available", "1 while every shard has a leader and this node serves requests.", status.GetAvailable())
	if status == nil {
		return
	}
	s.addGauge("site_info", "The node's site and its role.", 1, "site", status.Site, "role", strings.ToLower(status.Role.String()))
	s.collectFindings(status)
	s.addGauge("pending_lost_transactions", "Entries of the reconciliation log that are neither applied nor dismissed.", float64(status.PendingLostTransactionCount))
	var history time.Duration
	if start, isKnown := health.FindHistoryStart(status); isKnown {
		history = max(time.Since(start), 0)
	}
	s.addGauge("feed_history_seconds", "How far back the site's change history is known to reach.", history.Seconds())
	fullest := health.FindFullestArchive(status)
	s.addGauge("commit_archive_bytes", "Size of the commit archive on the node that has the least time left.", float64(fullest.GetAdmission().GetCommitArchive().GetUsedBytes()))
	s.addGauge("commit_archive_remaining_seconds", "Time until a full commit archive stops writes; +Inf while none grows.", health.GetArchiveSecondsLeft(fullest),
		"site", status.Site)
	s.addGauge("outage_log_usage_ratio", "Share of its budget that the fullest holder of outage logs has used.", health.GetOutageLogUsage(status), "site", status.Site)
	s.addGauge("standby_unpromotable_seconds", "How long the standby has not been promotable, or 0.", convertMilliseconds(status.Standby.GetUnpromotableMs()))
	s.addFlag("auto_failover_armed", "1 on a standby that would promote itself.", status.AutoFailover.GetArmed())
	s.addGauge("auto_failover_timestamp_seconds", "When an automatic failover has started the current timeline, or 0.",
		float64(status.LastAutoFailover.GetUnixMs())/1000)
	var deadCount, slowDiskCount, leaderlessCount, underReplicatedCount float64
	for _, node := range status.Nodes {
		if !node.Alive {
			deadCount++
		}
		if node.SlowDisk {
			slowDiskCount++
		}
	}
	for _, shard := range status.Shards {
		if shard.Leader == 0 {
			leaderlessCount++
		} else if len(shard.Synchronized) < int(status.ReplicaCount) {
			underReplicatedCount++
		}
	}
	s.addGauge("site_dead_nodes", "Nodes of the site that this node considers dead.", deadCount)
	s.addGauge("site_slow_disk_nodes", "Nodes of the site that hand over their leaderships because of a slow disk.", slowDiskCount)
	s.addGauge("site_leaderless_shards", "Shards without a leader.", leaderlessCount)
	s.addGauge("site_under_replicated_shards", "Shards with fewer current voters than the site's replica count.", underReplicatedCount)
	s.addGauge("site_lagging_control_replicas", "Voters of the control group that are behind or missing.", float64(len(status.LaggingControlNodes)))
	if status.Standby != nil && status.Role == pb.SiteRole_PRIMARY {
		s.collectStandby(status.Standby)
	}
}

func (s scrape) collectFindings(status *pb.SiteStatus) {
	nextSteps := map[health.Kind]string{}
	for _, finding := range health.CheckSite(status) {
		nextSteps[finding.Kind] = finding.NextStep
	}
	for _, kind := range health.ListSiteKinds() {
		nextStep, isPresent := nextSteps[kind]
		s.addFlag("finding", "1 while the node sees this problem or warning in its site.", isPresent,
			"site", status.Site, "kind", kind.Name, "level", string(kind.Severity), "next_step", nextStep)
	}
}

func (s scrape) collectStandby(standby *pb.StandbyStatus) {
	s.addGauge("standby_lag_seconds", "Age of the standby's visible cut.", convertMilliseconds(standby.LagMs))
	s.addGauge("standby_lag_limit_seconds", "The configured lag limit.", convertMilliseconds(standby.LagLimitMs))
	s.addFlag("standby_limit_lifted", "1 while the lag limit is not enforced.", standby.IsLimitLifted())
	s.addFlag("writes_refused", "1 while the lag limit refuses every write.", standby.WritesRefused)
	s.addFlag("reads_refused", "1 while the lack of a read lease refuses every new read.", standby.ReadsRefused)
}

func convertMilliseconds(milliseconds uint64) (seconds float64) {
	return (time.Duration(milliseconds) * time.Millisecond).Seconds()
}
