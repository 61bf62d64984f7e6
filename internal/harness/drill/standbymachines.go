package drill

import (
	"context"
	"fmt"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/adminclient"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

var standbyMachineScenarios = []Scenario{
	{Name: "restart-standby-node", Description: "keep one of two standby nodes down for half of the lag limit", script: runRestartStandbyNode, configure: configureTwoNodeStandby},
	{Name: "slow-refill", Description: "replace a standby node's disk, and refill it over a limited link", script: runSlowRefill, configure: configureTwoNodeStandby},
	{Name: "remove-standby-node", Description: "kill one of two standby nodes for good, and remove it", script: runRemoveStandbyNode, configure: configureTwoNodeStandby},
	{
		Name: "auto-suspend", Description: "cut the link with auto_suspend_delay set", script: runAutoSuspend,
		configure: func(options *localcluster.Options) {
			configureTwoNodeStandby(options)
			options.AutoSuspendDelay, options.HasWitness = 2*time.Second, true
		},
	},
}

func configureTwoNodeStandby(options *localcluster.Options) {
	configureMemoryBudget(options)
	options.StandbyNodeCount, options.StandbyReplicaCount = 2, 1
}

func (t *trial) countStandbyRefusals() float64 {
	return t.fetchMetric(t.listPrimaryNodes(), "throttled_requests_total", "lag", "backlog")
}

func runRestartStandbyNode(t *trial) {
	node := t.selectNode(t.standbySite)
	refusalsBefore := t.countStandbyRefusals()
	t.runProbed(func() {
		t.killNodes(node)
		t.sleep(t.getLagLimit() / 2)
		t.startNodes(node)
		t.waitUntilHealthy()
		t.sleep(t.options.FaultDuration)
	})
	t.report.addTarget("refusals_for_standby", t.countStandbyRefusals()-refusalsBefore, 0)
}

func runSlowRefill(t *trial) {
	const (
		minSpareBytesPerSecond = 100_000
		checkpointAge          = 5 * time.Second
		maxIdlePercent         = 10
		maxLinkBytesPerByte    = 1.1
	)
	node := t.selectNode(t.standbySite)
	// The primary sends rows only up to its checkpoint, and the first may precede most of the loaded data.
	checkpointCount, primaries := 1.0, t.listPrimaryNodes()
	if t.options.Scale >= DefaultScale {
		checkpointCount = 2
	}
	t.waitForMetric(checkpointCount*t.fetchMetric(primaries, "replicas"), primaries, "checkpoints_total")
	bytesBefore, checkpointTime := t.countShippedBytes(), t.getTime()-checkpointAge
	t.sleep(time.Second)
	liveRate := float64(t.countShippedBytes() - bytesBefore)
	nodeBytes := float64(t.session.CommittedBytes()) / valueCompressionRatio / float64(len(t.listStandbyNodes()))
	linkRate := liveRate + max(nodeBytes/(3*t.options.FaultDuration.Seconds()), minSpareBytesPerSecond)
	t.setLinkRate(int64(linkRate))

	t.runProbed(func() {
		t.liftLimit()
		t.runProcedure(t.primarySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, Nodes: []*pb.NodeDescription{{Id: uint32(node)}}})
		wipeDisk(t, node)
		t.startNodes(node)
		t.waitForMetric(1, []kv.NodeID{node}, "catch_up_bytes_total")
		start, shippedBefore := t.getTime(), t.countShippedBytes()
		t.waitForStatus(node, "the end of the refill", func(status *pb.SiteStatus) bool { return status.Standby.GetRefill() == nil })
		usedShare := float64(t.countShippedBytes()-shippedBefore) / (linkRate * (t.getTime() - start).Seconds())
		t.report.addTarget("idle_link_percent", 100*(1-usedShare), maxIdlePercent)
		t.waitUntilLimitEnforced()
		neededBytes := t.fetchMetric(t.listStandbyNodes(), "catch_up_bytes_total") + liveRate*(t.getTime()-checkpointTime).Seconds()
		t.report.addTarget("link_bytes_per_needed_byte", float64(t.countShippedBytes()-bytesBefore)/neededBytes, maxLinkBytesPerByte)
		t.report.Details["refill_ms"] = toMilliseconds(t.getTime() - start)
	})
	t.setLinkRate(0)
}

func (t *trial) setLinkRate(bytesPerSecond int64) {
	t.updateLink(fmt.Sprintf("limiting the link to %d bytes per second", bytesPerSecond), func(link *localcluster.Link) {
		link.EastToWest.BytesPerSecond, link.WestToEast.BytesPerSecond = bytesPerSecond, bytesPerSecond
	})
}

func runRemoveStandbyNode(t *trial) {
	node := t.selectNode(t.standbySite)
	t.killNodes(node)
	t.waitUntil("a refusal that names the node and the remedy", func(ctx context.Context) error {
		mutation := &pb.Mutation{Kind: pb.Mutation_DELETE, Key: []byte("absent")}
		_, err := pb.NewKeyValueClient(t.connections[t.listPrimaryNodes()[0]]).Commit(ctx, &pb.CommitRequest{Mutations: []*pb.Mutation{mutation}})
		if text := fmt.Sprint(err); !strings.Contains(text, fmt.Sprintf("(node %d)", node)) || !strings.Contains(text, "plimsoll standby suspend") {
			return fmt.Errorf("the result is %q", text)
		}
		t.logf("%v", err)
		return nil
	})
	t.liftLimit()
	t.runProbed(func() {
		request := &pb.ProcedureRequest{Nodes: []*pb.NodeDescription{{Id: uint32(node)}}}
		t.require(adminclient.PrepareRemoval(t.ctx, t.clientConfig, t.findNode(node).Site, request, func(step string) { t.logf("  %s", step) }))
		t.removeNode(node)
		t.waitUntilLimitEnforced()
	})
}

func runAutoSuspend(t *trial) {
	t.waitUntilHealthy()
	t.liftLimit()
	t.runProbed(func() {
		t.cutLink(true, true)
		t.sleep(t.getLagLimit() + t.options.FaultDuration)
		t.waitForCommit()
		plan := t.runProcedure(t.standbySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, DryRun: true})
		if window := plan.LossWindow; window.GetBound() != pb.LossWindow_OPEN_ENDED {
			t.addViolation(checker.BoundedLoss, "the loss window is {%v}, although the primary still acknowledges commits", window)
		}
		t.cutLink(false, false)
		t.waitUntilLimitEnforced()
	})
}
