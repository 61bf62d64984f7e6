package health

import (
	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/wire"
)

// siteRule judges one site. check returns the rest of a sentence that starts
// with "site NAME", or an empty predicate if the rule finds nothing.
type siteRule struct {
	kind  Kind
	check func(site *pb.SiteStatus) (predicate, nextStep string)
}

// membershipRule is the only one that applies to the status of a node outside its site.
var membershipRule = siteRule{Kind{"non_member_node", Problem}, checkMembership}

// siteRules lists causes before their effects.
var siteRules = []siteRule{
	membershipRule,
	{Kind{"start_awaits_disk", Problem}, wire.DescribeStartWrites},
	{Kind{"waiting_nodes", Problem}, wire.DescribeStartWait},
	{Kind{"diverged_history", Problem}, checkHistory},
	{Kind{"fenced", Problem}, checkFence},
	{Kind{"expired_certificate", Problem}, checkExpiredCertificates},
	{Kind{"invalid_credentials_file", Problem}, checkCredentialsFiles},
	{Kind{"peer_refusal", Problem}, checkPeerRefusals},
	{Kind{"other_site_conflict", Problem}, checkOtherSiteSettings},
	{Kind{"low_disk_space", Problem}, checkDiskSpace},
	{Kind{"dead_nodes", Problem}, checkDeadNodes},
	{Kind{"outage_logs_full", Problem}, checkFullOutageLogs},
	{Kind{"shards_without_rows", Problem}, checkOutageLogs},
	{Kind{"rereplication_blocked", Warning}, checkRereplication},
	{Kind{"no_control_leader", Problem}, checkControlLeader},
	{Kind{"leaderless_shards", Problem}, checkShardLeaders},
	{Kind{"unavailable", Problem}, checkAvailability},
	{Kind{"under_replicated_shards", Problem}, checkShardReplicas},
	{Kind{"lagging_control_replicas", Problem}, checkControlReplicas},
	{Kind{"link_silent", Problem}, checkLink},
	{Kind{"witness_unreachable", Problem}, checkWitnessContact},
	{Kind{"witness_not_enrolled", Problem}, checkWitnessEnrollment},
	{Kind{"reads_refused", Problem}, checkReadRefusal},
	{Kind{"writes_refused_for_lag", Problem}, checkLagRefusal},
	{Kind{"writes_refused_for_redundancy", Problem}, checkRedundancyRefusal},
	{Kind{"commit_archive_full", Problem}, checkFullArchive},
	{Kind{"standby_not_promotable", Problem}, checkPromotability},
	{Kind{"auto_failover_not_armed", Warning}, checkAutoFailover},
	{Kind{"refill_running", Warning}, checkRefill},
	{Kind{"procedure_running", Warning}, checkProcedures},
	{Kind{"primary_not_redundant", Warning}, checkPrimaryRedundancy},
	{Kind{"lag_limit_lifted", Warning}, checkLiftedLimit},
	{Kind{"commit_archive_growing", Warning}, checkGrowingArchive},
	{Kind{"commit_archive_discarded", Warning}, checkDiscardedArchive},
	{Kind{"unmerged_lost_batches", Warning}, checkUnmergedBatches},
	{Kind{"pending_lost_transactions", Warning}, checkPendingEntries},
	{Kind{"slow_disk", Warning}, checkSlowDisks},
	{Kind{"slow_network", Warning}, checkSlowNetworks},
	{Kind{"slow_cpu", Warning}, checkSlowCPUs},
	{Kind{"node_link_silent", Warning}, checkNodeLinks},
	{Kind{"node_link_forwarded", Warning}, checkForwardedLinks},
	{Kind{"high_lag", Warning}, checkHighLag},
	{Kind{"standby_backlog", Warning}, checkBacklogThrottling},
	{Kind{"overload", Warning}, checkOverload},
	{Kind{"expiring_authority", Warning}, newExpiryCheck(pb.ExpiringCertificate_AUTHORITY)},
	{Kind{"expiring_node_certificate", Warning}, newExpiryCheck(pb.ExpiringCertificate_NODE)},
	{Kind{"expiring_client_certificate", Warning}, newExpiryCheck(pb.ExpiringCertificate_CLIENT)},
	{Kind{"expiring_witness_certificate", Warning}, checkWitnessCertificate},
	{Kind{"older_witness", Warning}, checkWitnessVersion},
	{Kind{"upgrade_unfinished", Warning}, checkVersions},
	{Kind{"lag_limits_differ", Warning}, checkLagLimits},
	{Kind{"settings_differ", Warning}, checkDifferingSettings},
	{Kind{"ignored_auto_suspension", Warning}, checkAutoSuspension},
	{Kind{"ignored_replica_count", Warning}, checkIgnoredReplicaCount},
}

// deploymentRule compares the sites. check returns an empty message if the rule finds nothing.
// A node's log and metrics cover only siteRules, so prefer those.
type deploymentRule struct {
	kind  Kind
	check func(sites []*pb.SiteStatus) (message, nextStep string)
}

var deploymentRules = []deploymentRule{
	{Kind{"two_primaries", Problem}, checkPrimaryCount},
	{Kind{"two_standbys", Problem}, checkStandbyCount},
}
