package drill

import (
	"math"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

const lossyLinkLagTargetMs = 1000

var standbyScenarios = []Scenario{
	{Name: "slow-standby-shard", Description: "halve the receive rate of one standby shard, then stop it", script: runSlowStandbyShard},
	{Name: "stalled-standby-apply", Description: "keep one standby node from applying what it receives", script: runStalledStandbyApply},
	{Name: "cut-link", Description: "cut the link between the sites past the lag limit, both ways and then one way", script: runCutLink},
	{Name: "lossy-link", Description: "lose 1% of the packets between the sites", script: func(t *trial) { runLossyLink(t, 1) }},
	{Name: "low-loss-link", Description: "lose 0.1% of the packets between the sites", script: func(t *trial) { runLossyLink(t, 0.1) }},
	{Name: "suspend-standby", Description: "lift the lag limit, write with the standby down, and resume", script: runSuspendStandby},
	{Name: "wipe-standby-node", Description: "restart a standby node with an empty disk, and try to promote before its refill", script: runWipeStandbyNode},
	{Name: "replace-standby-node", Description: "kill a standby node for good, remove it and add a new one", script: runReplaceStandbyNode},
	{Name: "cut-node-link", Description: "cut one primary node off from the standby site only", script: runCutNodeLink},
}

func runSlowStandbyShard(t *trial) {
	shardCount := t.database.ShardCount()
	shard, primaries := kv.ShardID(t.random.IntN(shardCount)), t.listPrimaryNodes()
	bytesBefore := t.session.CommittedBytes()
	t.sleep(time.Second)
	streamRate := int(t.session.CommittedBytes()-bytesBefore) / valueCompressionRatio / shardCount

	t.setFaults(faults.Set{StreamBytesPerSecond: map[kv.ShardID]int{shard: max(streamRate/2, 1)}}, t.listStandbyNodes()...)
	t.waitUntilPinned(func(status *pb.StandbyStatus) bool { return kv.ShardID(status.PinningShard) == shard })
	t.waitForMetric(1, primaries, "throttled_requests_total", "backlog")
	t.report.Details["commits_per_second_while_slow"] = t.measureCommitRate(t.getLagLimit())
	t.report.Details["lag_while_slow_ms"] = float64(t.fetchStatus(primaries[0]).Standby.LagMs)
	t.report.addTarget("site_wide_refusals_while_slow", t.fetchMetric(primaries, "throttled_requests_total", "lag"), 0)

	t.setFaults(faults.Set{StreamBytesPerSecond: map[kv.ShardID]int{shard: 0}}, t.listStandbyNodes()...)
	t.waitPastLagLimit(false)
	t.setFaults(faults.Set{}, t.listStandbyNodes()...)
	t.measureWriteResumption()
}

func runStalledStandbyApply(t *trial) {
	node := kv.NodeID(t.fetchStatus(t.listStandbyNodes()[0]).Shards[0].Leader)
	t.setFaults(faults.Set{ApplyStalled: true}, node)
	t.waitUntilPinned(func(status *pb.StandbyStatus) bool { return kv.NodeID(status.PinningNode) == node })
	t.waitPastLagLimit(false)
	t.setFaults(faults.Set{}, node)
	t.measureWriteResumption()
}

// waitUntilPinned waits until the primary's status names the expected cause of the lag.
func (t *trial) waitUntilPinned(isExpected func(*pb.StandbyStatus) bool) {
	status := t.waitForStatus(t.listPrimaryNodes()[0], "the cause of the lag", func(status *pb.SiteStatus) bool {
		return status.Standby.GetPinningCause() != "" && isExpected(status.Standby)
	})
	t.logf("status: %s", status.Standby.PinningCause)
}

// waitPastLagLimit waits until the lag is well above the limit. Writes must then be
// refused, and reads must go on unless the standby is silent and there is no witness.
func (t *trial) waitPastLagLimit(isStandbySilent bool) {
	t.waitForStatus(t.listPrimaryNodes()[0], "a lag above the limit", func(status *pb.SiteStatus) bool {
		return status.Standby.GetLagMs() > uint64((t.getLagLimit() * 5 / 4).Milliseconds())
	})
	if t.commitsWithin(refusalTimeout) {
		t.addViolation(checker.BoundedLag, "a write was acknowledged at a reported lag above %v", t.getLagLimit()*5/4)
		return
	}
	t.waitForRefusal("lag")
	if isStandbySilent && !t.hasWitness() {
		t.waitForStatus(t.listPrimaryNodes()[0], "reads to be refused", func(status *pb.SiteStatus) bool { return status.Standby.GetReadsRefused() })
	} else {
		t.fetchTimestamp()
	}
	t.report.Details["peak_backlog_bytes"] = max(t.report.Details["peak_backlog_bytes"], t.fetchMetric(t.cluster.NodeIDs(), "backlog_bytes"))
}

// measureWriteResumption waits until the standby has caught up and writes resume, without an operator.
func (t *trial) measureWriteResumption() {
	start := t.getTime()
	t.waitForStatus(t.listPrimaryNodes()[0], "writes to be admitted", func(status *pb.SiteStatus) bool { return !status.Standby.GetWritesRefused() })
	t.report.Details["write_resumption_ms"] = max(t.report.Details["write_resumption_ms"], toMilliseconds(t.getTime()-start))
	t.waitForCommit()
	t.waitForStandby()
}

func runCutLink(t *trial) {
	// In the one-way cut the standby is current, but the primary cannot know.
	for _, toStandby := range []bool{true, false} {
		t.cutLink(toStandby, true)
		t.waitUntilPinned(func(*pb.StandbyStatus) bool { return true })
		t.waitPastLagLimit(true)
		t.cutLink(false, false)
		t.measureWriteResumption()
	}
}

func (t *trial) setLinkLoss(percent float64) {
	t.updateLink("setting the packet loss between the sites", func(link *localcluster.Link) {
		link.EastToWest.LossPercent, link.WestToEast.LossPercent = percent, percent
	})
}

func runLossyLink(t *trial, lossPercent float64) {
	t.report.lagTargetMs = lossyLinkLagTargetMs
	t.setLinkLoss(lossPercent)
	bytesBefore := t.countShippedBytes()
	t.sleep(3 * t.options.FaultDuration)
	status, err := t.cluster.FetchLinkStatus(t.ctx)
	t.require(err)
	if status.EastToWest.LossPercent != lossPercent || t.countShippedBytes() == bytesBefore {
		t.fail("no data crossed a link with %g%% loss: %+v", lossPercent, status)
	}
	t.setLinkLoss(0)
}

// liftLimit tells the checker that the lag limit may be lifted from now until waitUntilLimitEnforced.
func (t *trial) liftLimit() {
	t.limitLifted = append(t.limitLifted, checker.Interval{Start: t.getTime(), End: math.MaxInt64})
}

func (t *trial) waitUntilLimitEnforced() {
	for _, node := range t.listPrimaryNodes() {
		t.waitForStatus(node, "the return of the lag limit", func(status *pb.SiteStatus) bool {
			return status.Role == pb.SiteRole_PRIMARY && !status.Standby.IsLimitLifted()
		})
	}
	for index := range t.limitLifted {
		t.limitLifted[index].End = min(t.limitLifted[index].End, t.getTime())
	}
}

func runSuspendStandby(t *trial) {
	bytesBefore := t.session.CommittedBytes()
	t.killNodes(t.listStandbyNodes()...)
	t.waitForRefusal("lag")
	t.liftLimit()
	t.runProcedure(t.primarySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: !t.hasWitness()})
	t.sleep(t.getLagLimit() + t.options.FaultDuration)
	t.waitForCommit()

	shippedBefore := t.countShippedBytes()
	t.startNodes(t.listStandbyNodes()...)
	t.runProcedure(t.primarySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
	t.waitUntilLimitEnforced()
	t.recordCatchUp(bytesBefore, 1, float64(t.countShippedBytes()-shippedBefore))

	// The limit holds again.
	t.cutLink(true, true)
	t.waitPastLagLimit(true)
	t.cutLink(false, false)
	t.measureWriteResumption()
}

func runWipeStandbyNode(t *trial) {
	node := t.selectNode(t.standbySite)
	isOnlyCopy := t.fetchStatus(node).ReplicaCount == 1
	t.cutLink(true, true)
	wipeDisk(t, node)
	t.startNodes(node)
	if isOnlyCopy {
		if _, err := t.tryProcedure(t.standbySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true}); err == nil {
			t.addViolation(checker.BoundedLoss, "site %s was promoted although the shards of node %d were empty", t.standbySite, node)
			t.fail("the sites cannot be compared after that promotion")
		}
	}
	start := t.getTime()
	t.cutLink(false, false)
	t.waitUntilHealthy()
	t.report.Details["refill_ms"] = toMilliseconds(t.getTime() - start)
	t.waitForMetric(1, []kv.NodeID{node}, "replicas")
}

func runReplaceStandbyNode(t *trial) {
	node := t.selectNode(t.standbySite)
	start := t.getTime()
	t.killNodes(node)
	t.removeNode(node)
	t.waitUntilHealthy()
	t.report.Details["refill_ms"] = toMilliseconds(t.getTime() - start)
	t.addNode(t.standbySite)

	// The removed node still has its disk, and must not disturb its successors.
	t.startNodes(node)
	t.sleep(t.options.FaultDuration)
	t.waitForStandby()
	t.killNodes(node)
}

func runCutNodeLink(t *trial) {
	node, standbys := t.selectNode(t.primarySite), t.listStandbyNodes()
	t.waitUntilLeading(node)
	start := t.getTime()
	t.setFaults(faults.Set{DropTo: standbys, DropFrom: standbys}, node)
	t.waitForStatus(t.listPeers(node)[0], "other nodes to lead all shards", func(status *pb.SiteStatus) bool { return countLedShards(status, node) == 0 })
	t.waitForStandby()
	t.report.Details["stream_resumption_ms"] = toMilliseconds(t.getTime() - start)
	t.report.Details["commits_per_second_while_cut"] = t.measureCommitRate(t.getLagLimit())
	t.setFaults(faults.Set{}, node)
}
