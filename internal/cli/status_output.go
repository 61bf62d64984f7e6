package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func (s *deploymentStatus) writeText(w io.Writer, showShards bool) {
	for _, site := range s.sites {
		writeSiteSummary(w, site, health.DescribeAvailability(site, s.sites).Label)
		fmt.Fprintln(w)
		s.writeNodes(w, site)
		if showShards {
			fmt.Fprintln(w)
			writeShards(w, site)
		}
		fmt.Fprintln(w)
	}
	if s.IsHealthy && len(s.Warnings) == 0 {
		fmt.Fprintln(w, "No problems.")
	}
	s.writeFindings(w, "Problems:", health.Problem)
	s.writeFindings(w, "Warnings:", health.Warning)
}

// writeFindings prints a next step once for consecutive findings that share it.
func (s *deploymentStatus) writeFindings(w io.Writer, heading string, severity health.Severity) {
	findings := slices.DeleteFunc(slices.Clone(s.Findings), func(finding health.Finding) bool { return finding.Severity != severity })
	if len(findings) > 0 {
		fmt.Fprintln(w, heading)
	}
	for index, finding := range findings {
		fmt.Fprintln(w, "  -", finding.Message)
		if index+1 == len(findings) || findings[index+1].NextStep != finding.NextStep {
			fmt.Fprintln(w, "    Next:", finding.NextStep)
		}
	}
}

func writeSiteSummary(w io.Writer, site *plimsollv1.SiteStatus, availability string) {
	var inDoubtCount uint32
	for _, shard := range site.GetShards() {
		inDoubtCount += shard.GetInDoubtCount()
	}
	writeField := func(name, format string, arguments ...any) {
		fmt.Fprintf(w, "  %-15s %s\n", name, fmt.Sprintf(format, arguments...))
	}
	fmt.Fprintf(w, "Site %s: %s, %s (as seen by node %d)\n", site.GetSite(), adminclient.FormatRole(site.GetRole()), availability, site.GetNodeId())
	writeField("Timeline", "%016x", site.GetTimeline())
	if reason := site.GetReadOnlyReason(); reason != "" {
		writeField("Writes", "%s", reason)
	}
	writeField("Shards", "%d, replica count %d", len(site.GetShards()), site.GetReplicaCount())
	writeField("Version", "%d", max(site.GetDeploymentVersion(), 1))
	standby := site.GetStandby()
	if site.GetRole() == plimsollv1.SiteRole_PRIMARY {
		writeField("Watermark", "%v, %d prepares in doubt", kv.Timestamp(site.GetWatermark()), inDoubtCount)
		writeField("Standby lag", "%s", health.DescribeLag(site))
	}
	if unpromotable := health.DescribeUnpromotableTime(site); unpromotable != "" {
		writeField("Promotion", "%s", unpromotable)
	}
	if witness := health.DescribeWitness(site); witness != "" {
		writeField("Witness", "%s", witness)
	}
	if node := health.FindFullestArchive(site); node != nil {
		writeField("Commit archive", "%s", health.DescribeArchive(node))
	}
	if standby.GetCut() != 0 {
		writeField("Cut", "%v, visible up to %v", kv.Timestamp(standby.GetCut()), kv.Timestamp(standby.GetVisibleCut()))
	}
	if start, isKnown := health.FindHistoryStart(site); isKnown {
		writeField("Change history", "%v, since %s", max(time.Since(start), 0).Round(time.Second), formatCommitTime(start.UnixMilli()+1))
	}
	if cause := health.DescribePin(standby); cause != "" {
		writeField("Cut pinned", "%s", cause)
	}
	if wait := site.GetRedundancyWait(); wait != "" && site.GetRole() == plimsollv1.SiteRole_STANDBY {
		writeField("Failover", "%s", wait)
	}
	if state := health.DescribeAutoFailover(site); state != "" {
		writeField("Auto failover", "%s", state)
	}
	if failover := health.DescribeLastAutoFailover(site); failover != "" {
		writeField("Last failover", "%s", failover)
	}
	if window := health.DescribeLossWindow(site); window != "" {
		writeField("Loss window", "%s", window)
	}
	for _, procedure := range []*plimsollv1.Procedure{site.GetSiteProcedure(), site.GetMembershipProcedure()} {
		if procedure != nil {
			name := strings.ToLower(fmt.Sprintf("%v %v", procedure.GetKind(), procedure.GetState()))
			writeField("Procedure", "%s: %s", name, procedure.GetMessage())
		}
	}
}

func (s *deploymentStatus) writeNodes(w io.Writer, site *plimsollv1.SiteStatus) {
	leaderCounts, replicaCounts := map[uint32]int{}, map[uint32]int{}
	for _, shard := range site.GetShards() {
		leaderCounts[shard.GetLeader()]++
		for _, id := range slices.Concat(shard.GetVoters(), shard.GetLearners()) {
			replicaCounts[id]++
		}
	}
	addresses := map[uint32]string{}
	for _, endpoint := range s.Endpoints {
		addresses[uint32(endpoint.Node)] = endpoint.Address
	}
	var rows [][]string
	for _, node := range site.GetNodes() {
		id, state := node.GetId(), strings.Join(health.DescribeNode(site, node), ", ")
		if id == site.GetControlLeader() {
			state += ", control leader"
		}
		rows = append(rows, []string{fmt.Sprintf("  %d", id), cmp.Or(addresses[id], "-"), state, fmt.Sprint(leaderCounts[id]), fmt.Sprint(replicaCounts[id]),
			fmt.Sprint(node.GetCommitCount()), fmt.Sprint(node.GetElectionCount()), humanize.Bytes(node.GetCatchUpBytes()), describeBinary(node)})
	}
	writeTable(w, []string{"  NODE", "ADDRESS", "STATE", "LEADS", "REPLICAS", "COMMITS", "ELECTIONS", "CATCH-UP", "VERSION"}, rows)
}

// describeBinary returns the highest deployment version that node supports, and its build.
func describeBinary(node *plimsollv1.NodeStatus) string {
	if !node.GetAlive() {
		return "-"
	}
	return strings.TrimSpace(fmt.Sprint(max(node.GetBinaryVersion(), 1), " ", node.GetBuild()))
}

func writeShards(w io.Writer, site *plimsollv1.SiteStatus) {
	var rows [][]string
	for _, shard := range site.GetShards() {
		completeTimestamp, inDoubtCount := kv.Timestamp(shard.GetCompleteTimestamp()).String(), fmt.Sprint(shard.GetInDoubtCount())
		// A shard that has reported has a term.
		if shard.GetTerm() == 0 {
			completeTimestamp, inDoubtCount = "unknown", "unknown"
		}
		rows = append(rows, []string{fmt.Sprintf("  %d", shard.GetShard()), formatOptional(shard.GetLeader()), fmt.Sprint(shard.GetTerm()),
			health.FormatIDs(shard.GetVoters()), health.FormatIDs(shard.GetSynchronized()), health.FormatIDs(shard.GetLearners()),
			completeTimestamp, inDoubtCount, fmt.Sprint(shard.GetCommitsPerSecond()), fmt.Sprint(shard.GetReadsPerSecond()), formatByteCount(shard.GetTableBytes())})
	}
	writeTable(w, []string{"  SHARD", "LEADER", "TERM", "VOTERS", "CURRENT", "LEARNERS", "COMPLETE TO", "IN DOUBT", "COMMITS/S", "READS/S", "SIZE"}, rows)
}
