package drill

import (
	"context"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

const (
	promotionTargetMs       = 1000
	switchoverStallTargetMs = 1000
	// promotionProbeInterval is the resolution of promotion_ms.
	promotionProbeInterval = 20 * time.Millisecond
)

var failoverScenarios = []Scenario{
	{Name: "forced-failover", Description: "kill the primary with a different unshipped tail on each shard, promote, rejoin", script: func(t *trial) { t.runForcedFailover(t.getLagLimit() / 5) }},
	{Name: "forced-failover-backlog", Description: "the same with a backlog of 90% of the lag limit", script: func(t *trial) { t.runForcedFailover(t.getLagLimit() * 9 / 10) }},
	{Name: "forced-failover-late", Description: "kill the primary, and promote once its read lease has expired", script: runLateFailover},
	{Name: "split-brain", Description: "cut the link and promote while the old primary keeps its clients", script: runSplitBrain},
	{Name: "double-failover", Description: "force a failover, rejoin, and force one back", script: runDoubleFailover},
	{Name: "crash-during-rejoin", Description: "kill nodes of both sites while the old primary rejoins", script: runCrashDuringRejoin},
	{Name: "switchover", Description: "exchange the roles of the sites twice", script: runSwitchover},
	{Name: "switchover-broken-link", Description: "request a switchover that cannot finish", script: runBrokenSwitchover},
}

// fork is a forced promotion.
type fork struct {
	// point holds the abandoned timeline and the fork timestamp.
	point      workload.CommitPoint
	lossWindow checker.Interval
	// bytesBefore is Session.CommittedBytes when shipping stopped.
	bytesBefore int64
	// shippedBefore is countShippedBytes at the promotion.
	shippedBefore int64
}

func (t *trial) runForcedFailover(backlog time.Duration) {
	f := t.failPrimarySite(backlog, 0)
	t.sleep(t.options.FaultDuration)
	t.rejoin(f)
}

func runLateFailover(t *trial) {
	t.rejoin(t.failPrimarySite(t.getLagLimit()/5, t.getMaxLeaseWait()))
}

// failPrimarySite stops the shards' streams one after the other within backlog,
// kills the primary site and promotes the standby after promotionDelay.
func (t *trial) failPrimarySite(backlog, promotionDelay time.Duration) *fork {
	const stepCount = 8
	bytesBefore, start, shards := t.session.CommittedBytes(), t.getTime(), t.random.Perm(t.database.ShardCount())
	stopped := faults.Set{StreamBytesPerSecond: make(map[kv.ShardID]int)}
	t.logf("stopping the change streams within %v", backlog)
	for step := range stepCount {
		// The first step stops one shard, and the last all but one.
		for _, shard := range shards[:1+step*max(len(shards)-2, 0)/(stepCount-1)] {
			stopped.StreamBytesPerSecond[kv.ShardID(shard)] = 0
		}
		t.require(t.cluster.SetFaults(t.ctx, stopped, t.listStandbyNodes()...))
		t.sleep(start + backlog*time.Duration(step+1)/stepCount - t.getTime())
	}
	t.killNodes(t.listPrimaryNodes()...)
	silenceStart := t.getTime()
	t.sleep(promotionDelay)
	f := t.promoteStandby(bytesBefore, silenceStart, func() {})
	t.setFaults(faults.Set{}, t.listPrimaryNodes()...)
	return f
}

// promoteStandby forces a promotion, and measures the time to the first commit on the new timeline.
// The old primary has been silent since silenceStart. onFork runs once the new timeline has started.
func (t *trial) promoteStandby(bytesBefore int64, silenceStart time.Duration, onFork func()) *fork {
	status := t.fetchStatus(t.listStandbyNodes()[0])
	// The promotion time excludes the growth of a smaller standby, which depends on the data size.
	oldTimeline, isSmaller := client.TimelineID(status.Timeline), status.RedundancyWait != ""
	t.liftLimit()
	start, onFork := t.getTime(), sync.OnceFunc(onFork)
	var procedure *pb.Procedure
	end := t.waitForNewTimeline(oldTimeline, func() {
		request := &pb.ProcedureRequest{Kind: pb.ProcedureKind_PROMOTE, Force: true, AllowFewerReplicas: isSmaller}
		var err error
		procedure, err = t.followProcedure(t.standbySite, request, func(step *pb.Procedure) {
			if step.Timeline != 0 {
				onFork()
			}
		})
		t.require(err)
		onFork()
	})
	t.primarySite, t.standbySite = t.standbySite, t.primarySite
	raiseFigure(&t.report.PromotionMs, new(toMilliseconds(end-start)))
	remainingLease := max(silenceStart+t.getMaxLeaseWait()-start, 0)
	t.report.addTarget("promotion_ms", toMilliseconds(end-start), promotionTargetMs+toMilliseconds(remainingLease))
	return t.recordFork(oldTimeline, procedure, bytesBefore)
}

// recordFork follows promotion, which has ended oldTimeline.
func (t *trial) recordFork(oldTimeline client.TimelineID, promotion *pb.Procedure, bytesBefore int64) *fork {
	f := &fork{
		point:      workload.CommitPoint{Timeline: oldTimeline, Timestamp: client.Timestamp(promotion.ForkTimestamp)},
		lossWindow: t.convertLossWindow(promotion.LossWindow), bytesBefore: bytesBefore, shippedBefore: t.countShippedBytes(),
	}
	t.forks = append(t.forks, f)
	return f
}

// waitForNewTimeline runs step, and returns the time of the first acknowledgment from another timeline than oldTimeline.
func (t *trial) waitForNewTimeline(oldTimeline client.TimelineID, step func()) (commitTime time.Duration) {
	ctx, cancel := context.WithTimeout(t.ctx, waitTimeout)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel()
	firstCommit := make(chan time.Duration, 1)
	probes.Go(func() { t.probeForNewTimeline(ctx, oldTimeline, firstCommit) })
	step()
	select {
	case commitTime = <-firstCommit:
	case <-ctx.Done():
		t.fail("wait for a commit on the promoted site: %w", ctx.Err())
	}
	return commitTime
}

// probeForNewTimeline starts a commit every promotionProbeInterval, so that none's backoff
// counts. It sends the time of the first acknowledgment from another timeline than oldTimeline.
func (t *trial) probeForNewTimeline(ctx context.Context, oldTimeline client.TimelineID, firstCommit chan<- time.Duration) {
	var probes sync.WaitGroup
	defer probes.Wait()
	var once sync.Once
	for ; ctx.Err() == nil; time.Sleep(promotionProbeInterval) {
		probes.Go(func() {
			if result, err := t.commitProbe(ctx); err == nil && result.Timeline != oldTimeline {
				once.Do(func() { firstCommit <- t.getTime() })
			}
		})
	}
}

func (t *trial) convertLossWindow(window *pb.LossWindow) checker.Interval {
	interval := t.recorder.ConvertLossWindow(window)
	if window.GetBound() == pb.LossWindow_OPEN_ENDED {
		t.addViolation(checker.BoundedLoss, "the loss window is open-ended, although the lag limit was in force")
	} else if window.GetBound() != pb.LossWindow_EMPTY {
		t.report.Details["loss_window_ms"] = toMilliseconds(interval.End - interval.Start)
	}
	return interval
}

// rejoin makes the old primary the standby, and measures what crosses the link until it has caught up.
func (t *trial) rejoin(f *fork) {
	start := t.getTime()
	t.startNodes(t.listStandbyNodes()...)
	t.report.Details["restart_ms"] = toMilliseconds(t.getTime() - start)
	t.waitUntilFenced()
	t.runProcedure(t.standbySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN})
	t.waitUntilLimitEnforced()
	t.waitForStandby()
	t.report.Details["rejoin_ms"] = toMilliseconds(t.getTime() - start)
	t.recordCatchUp(f.bytesBefore, 1, float64(t.countShippedBytes()-f.shippedBefore))
}

// waitUntilFenced waits until the old primary has fenced itself, as it must on contact.
func (t *trial) waitUntilFenced() {
	for _, node := range t.listStandbyNodes() {
		t.waitForStatus(node, "the fence", func(status *pb.SiteStatus) bool { return status.Role != pb.SiteRole_PRIMARY })
	}
}

func runSplitBrain(t *trial) {
	oldPrimaries, bytesBefore := t.listPrimaryNodes(), t.session.CommittedBytes()
	t.cutLink(true, true)
	silenceStart := t.getTime()
	t.sleep(t.getLagLimit() / 10)
	// The old primary stops between the fork and the end of the promotion, which waits for its read lease.
	var countAtFork float64
	f := t.promoteStandby(bytesBefore, silenceStart, func() { countAtFork = t.fetchMetric(oldPrimaries, "commits_total") })
	if t.hasWitness() {
		// The witness tells it of the promotion.
		t.waitUntilFenced()
	} else {
		t.waitForStatus(oldPrimaries[0], "a lag above the limit", func(status *pb.SiteStatus) bool {
			return status.Standby.GetLagMs() > uint64((t.getLagLimit() * 5 / 4).Milliseconds())
		})
	}
	// The Go client has moved on, but the recorder also writes to each node directly.
	t.report.Details["old_primary_commit_count"] = t.fetchMetric(oldPrimaries, "commits_total") - countAtFork
	if t.report.Details["old_primary_commit_count"] == 0 && !t.hasWitness() {
		t.fail("the old primary acknowledged nothing after the fork")
	}
	t.cutLink(false, false)
	t.rejoin(f)
}

func runDoubleFailover(t *trial) {
	for range 2 {
		t.runForcedFailover(t.getLagLimit() / 5)
		t.waitUntilHealthy()
	}
}

func runCrashDuringRejoin(t *trial) {
	f := t.failPrimarySite(t.getLagLimit()/5, 0)
	t.sleep(t.options.FaultDuration)
	t.startNodes(t.listStandbyNodes()...)
	t.waitUntilFenced()
	// The first crash is right after the request was replicated, the others at random later steps.
	t.beginRejoin()
	for round := range 4 {
		nodes := t.listStandbyNodes()
		if round == 2 {
			nodes = t.listPrimaryNodes()
		} else if round%2 == 1 {
			nodes = []kv.NodeID{nodes[t.random.IntN(len(nodes))]}
		}
		t.killNodes(nodes...)
		t.startNodes(nodes...)
		t.sleep(time.Duration(t.random.Int64N(int64(500 * time.Millisecond))))
	}
	t.rejoin(f)
}

// beginRejoin returns at the first report of the procedure, which is then in the control group's log.
func (t *trial) beginRejoin() {
	t.logf("starting the rejoin of site %s", t.standbySite)
	t.waitUntil("the start of the rejoin", func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := t.connections[t.listStandbyNodes()[0]].RunProcedure(ctx, &pb.ProcedureRequest{Kind: pb.ProcedureKind_REJOIN, RequestId: t.random.Uint64() | 1})
		if err != nil {
			return err
		}
		procedure, err := stream.Recv()
		if err == nil && procedure.State != pb.Procedure_RUNNING {
			t.fail("the first report of the rejoin is {%v}, expected a running procedure", procedure)
		}
		return err
	})
}

func runSwitchover(t *trial) {
	t.report.stallTargetMs = switchoverStallTargetMs
	for range 2 {
		t.switchOver()
		t.sleep(t.options.FaultDuration)
	}
}

var switchoverRequest = &pb.ProcedureRequest{Kind: pb.ProcedureKind_SWITCHOVER, Force: true}

func (t *trial) switchOver() {
	before := t.waitForCommit()
	refusalCount, err := localcluster.RunSwitchover(func() error {
		_, err := t.tryProcedure(t.primarySite, switchoverRequest)
		return err
	})
	t.require(err)
	t.report.addTarget("switchover_refusal_count", float64(refusalCount), 0)
	t.primarySite, t.standbySite = t.standbySite, t.primarySite
	if after := t.waitForCommit(); after.Timeline == before.Timeline {
		t.fail("commits are still on timeline %x after the switchover", after.Timeline)
	}
	t.waitUntilLimitEnforced()
	t.waitUntilHealthy()
}

// runBrokenSwitchover requests a switchover at the moment at which shipping breaks, and again later.
func runBrokenSwitchover(t *trial) {
	before := t.waitForCommit()
	t.cutLink(true, false)
	for range 2 {
		if _, err := t.tryProcedure(t.primarySite, switchoverRequest); err == nil {
			t.fail("the switchover succeeded although the standby received nothing")
		}
		if t.hasWitness() {
			// This takes reads, which outlast the outage only under the witness's lease.
			t.measureResolution(t.getTime(), t.listPrimaryNodes()[0])
		}
	}
	t.waitPastLagLimit(true)
	t.cutLink(false, false)
	t.measureWriteResumption()
	if after := t.waitForCommit(); after.Timeline != before.Timeline {
		t.fail("the failed switchover changed the timeline from %x to %x", before.Timeline, after.Timeline)
	}
}
