package drill

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

var outageLogScenarios = []Scenario{
	{Name: "lose-standby-node", Description: "keep one of three standby nodes down for 60 s", script: runLoseStandbyNode, configure: configureOneCopyStandby},
	{
		Name: "lose-standby-node-refill", Description: "keep it down until its shards are refilled, and fail over", script: runLoseStandbyNodeRefill,
		configure: func(options *localcluster.Options) {
			configureOneCopyStandby(options)
			options.RereplicationDelay = new(5 * time.Second)
		},
	},
	{Name: "lose-standby-node-and-primary", Description: "kill it and then the primary, start it, and promote", script: runLoseStandbyNodeAndPrimary, configure: configureOneCopyStandby},
}

func configureOneCopyStandby(options *localcluster.Options) {
	options.StandbyNodeCount, options.StandbyReplicaCount = 3, 1
}

func runLoseStandbyNode(t *trial) {
	downtime := time.Minute
	if t.options.Scale < DefaultScale {
		downtime = t.getLagLimit()
	}
	t.runWithoutStandbyNode(func(node, survivor kv.NodeID) {
		t.sleep(downtime)
		t.catchUpStandbyNode(node, survivor)
		t.sleep(t.options.FaultDuration)
	})
}

func runLoseStandbyNodeRefill(t *trial) {
	node, _ := t.runWithoutStandbyNode(func(_, survivor kv.NodeID) {
		t.waitUntilPromotable(survivor, "refill_ms")
		t.sleep(t.options.FaultDuration)
	})
	t.removedNodes = []kv.NodeID{node}
	f := t.failPrimarySite(t.getLagLimit()/5, 0)
	t.removeNode(node)
	t.rejoin(f)
}

func runLoseStandbyNodeAndPrimary(t *trial) {
	node, survivor := t.runWithoutStandbyNode(func(_, _ kv.NodeID) { t.sleep(t.getLagLimit()) })
	bytesBefore, confirmedCut := t.session.CommittedBytes(), t.fetchStatus(t.listPrimaryNodes()[0]).Standby.Cut
	t.cutLink(true, true)
	t.sleep(t.getLagLimit() / 5)
	t.killNodes(t.listPrimaryNodes()...)
	t.cutLink(false, false)
	t.catchUpStandbyNode(node, survivor)
	// A started node may have granted a lease just before.
	f := t.promoteStandby(bytesBefore, t.getTime(), func() {})
	if uint64(f.point.Timestamp) < confirmedCut {
		t.addViolation(checker.BoundedLoss, "the fork %d is below the confirmed cut %d", f.point.Timestamp, confirmedCut)
	}
	t.rejoin(f)
}

// runWithoutStandbyNode kills a standby node, and runs steps once its shards have outage logs. The primary must refuse no write for the standby meanwhile.
func (t *trial) runWithoutStandbyNode(steps func(node, survivor kv.NodeID)) (node, survivor kv.NodeID) {
	t.waitUntilHealthy()
	node = t.selectNode(t.standbySite)
	survivor = t.listPeers(node)[0]
	refusalsBefore := t.countStandbyRefusals()
	t.runProbed(func() {
		t.killNodes(node)
		t.waitForStatus(survivor, "the outage logs", func(status *pb.SiteStatus) bool {
			return status.Standby.GetOutageLogs().GetUsedBytes() > 0 && status.PromotionObstacle != ""
		})
		steps(node, survivor)
	})
	t.report.addTarget("refusals_for_standby", t.countStandbyRefusals()-refusalsBefore, 0)
	return node, survivor
}

// catchUpStandbyNode starts node, which must need no rows from the primary.
func (t *trial) catchUpStandbyNode(node, survivor kv.NodeID) {
	t.report.Details["outage_log_bytes"] = t.fetchMetric(t.listPeers(node), "outage_log_bytes")
	t.startNodes(node)
	t.waitUntilPromotable(survivor, "catch_up_ms")
	if fetchedBytes := t.fetchMetric([]kv.NodeID{node}, "catch_up_bytes_total"); fetchedBytes > 0 {
		t.addViolation(checker.IncrementalRejoin, "node %d has fetched %.0f bytes of rows, although the outage logs have what it missed", node, fetchedBytes)
	}
}

// waitUntilPromotable reports the wait as detailName.
func (t *trial) waitUntilPromotable(observer kv.NodeID, detailName string) {
	start := t.getTime()
	t.waitForStatus(observer, "a promotable standby", func(status *pb.SiteStatus) bool {
		return status.Available && status.Standby.GetOutageLogs() == nil && status.PromotionObstacle == ""
	})
	t.report.Details[detailName] = toMilliseconds(t.getTime() - start)
}
