package drill

import (
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

const (
	// automaticDelay is auto_suspend_delay and auto_failover_delay.
	automaticDelay = 5 * time.Second
	// These targets run from the loss of the primary site.
	failoverTargetMs, failoverRecoveryTargetMs = 7000, 15000
	failoverRecoveryShare                      = 0.95
	// unshippedDuration is how long a site commits without its standby before it is lost.
	unshippedDuration = 500 * time.Millisecond
)

var siteLossScenarios = []Scenario{
	{
		Name: "lose-standby-site", Description: "kill the standby site, and then cut it off, with a witness and auto_suspend_delay", script: runLoseStandbySite,
		configure: func(options *localcluster.Options) {
			configureMemoryBudget(options)
			options.HasWitness, options.AutoSuspendDelay = true, automaticDelay
			if options.LagLimit != 0 {
				options.AutoSuspendDelay = max(options.LagLimit/2, time.Second)
			}
		},
	},
	{
		Name: "auto-failover", Description: "kill the primary site, and then pause the next one, with auto_failover_delay", script: runAutoFailovers,
		configure: func(options *localcluster.Options) {
			configureMemoryBudget(options)
			options.HasWitness, options.AutoFailoverDelay, options.AllowFewerReplicas = true, automaticDelay, true
		},
	},
}

// siteLoss makes a whole site silent. inject returns the function that ends that.
type siteLoss func(t *trial, site string) (heal func())

func killSite(t *trial, site string) (heal func()) {
	t.killNodes(t.cluster.NodeIDsOf(site)...)
	return func() { t.startNodes(t.cluster.NodeIDsOf(site)...) }
}

// pauseSite closes no connection, like a loss of power.
func pauseSite(t *trial, site string) (heal func()) {
	t.logf("pausing site %s", site)
	t.require(t.cluster.Pause(t.cluster.NodeIDsOf(site)...))
	return func() { t.startNodes(t.cluster.NodeIDsOf(site)...) }
}

// isolateSite leaves the site its clients.
func isolateSite(t *trial, site string) (heal func()) {
	t.cutLocations(locationCuts{betweenSites: true, primaryFromWitness: site == t.primarySite, standbyFromWitness: site == t.standbySite})
	return func() { t.cutLocations(locationCuts{}) }
}

// locationCuts is a partition of the two sites and the witness.
type locationCuts struct{ betweenSites, primaryFromWitness, standbyFromWitness bool }

func (t *trial) cutLocations(cuts locationCuts) {
	t.logf("cutting the links %+v", cuts)
	isEastCut, isWestCut := cuts.primaryFromWitness, cuts.standbyFromWitness
	if t.primarySite != localcluster.East {
		isEastCut, isWestCut = isWestCut, isEastCut
	}
	_, err := t.cluster.UpdateLink(t.ctx, func(link *localcluster.Link) {
		link.EastToWest.IsCut, link.WestToEast.IsCut = cuts.betweenSites, cuts.betweenSites
		link.EastToWitness.IsCut, link.WitnessToEast.IsCut = isEastCut, isEastCut
		link.WestToWitness.IsCut, link.WitnessToWest.IsCut = isWestCut, isWestCut
	})
	t.require(err)
}

func runLoseStandbySite(t *trial) {
	refusalsBefore := t.countLagRefusals()
	t.runProbed(func() {
		for _, lose := range []siteLoss{killSite, isolateSite} {
			t.waitUntilHealthy()
			t.liftLimit()
			heal := lose(t, t.standbySite)
			t.sleep(t.getLagLimit() + t.options.FaultDuration)
			t.waitForCommit()
			heal()
			t.waitUntilLimitEnforced()
		}
	})
	t.report.addTarget("refusals_without_standby", t.countLagRefusals()-refusalsBefore, 0)
}

func runAutoFailovers(t *trial) {
	t.runAutoFailover(killSite)
	t.runAutoFailover(pauseSite)
}

func (t *trial) waitUntilArmed() {
	t.waitUntilHealthy()
	t.waitForStatus(t.listStandbyNodes()[0], "an armed automatic failover", func(status *pb.SiteStatus) bool { return status.AutoFailover.GetArmed() })
}

// runAutoFailover loses the primary site, and sends no command until it is the standby and has caught up.
func (t *trial) runAutoFailover(lose siteLoss) {
	t.waitUntilArmed()
	oldTimeline, bytesBefore := t.waitForCommit().Timeline, t.session.CommittedBytes()
	t.cutLink(true, true)
	t.sleep(unshippedDuration)
	t.liftLimit()
	lossTime, lossOffset := t.getTime(), time.Duration(len(t.load.GetTimeline()))*bench.TimelineInterval
	heal := lose(t, t.primarySite)
	t.primarySite, t.standbySite = t.standbySite, t.primarySite
	var promotion *pb.Procedure
	t.waitForStatus(t.listPrimaryNodes()[0], "the automatic promotion", func(status *pb.SiteStatus) bool {
		promotion = status.SiteProcedure
		return status.Role == pb.SiteRole_PRIMARY && promotion.GetIsAutomatic()
	})
	t.report.addTarget("failover_ms", toMilliseconds(t.waitForNewTimeline(oldTimeline, func() {})-lossTime), failoverTargetMs)
	f := t.recordFork(oldTimeline, promotion, bytesBefore)
	t.measureRateRecovery(lossOffset)
	heal()
	t.cutLink(false, false)
	t.waitUntilLimitEnforced()
	t.waitForStandby()
	t.recordCatchUp(f.bytesBefore, 1, float64(t.countShippedBytes()-f.shippedBefore))
}

// measureRateRecovery waits until the commit rate has recovered from the failover of a site that was lost at lossOffset, a time of t.load.
func (t *trial) measureRateRecovery(lossOffset time.Duration) {
	for deadline := t.getTime() + failoverRecoveryTargetMs*time.Millisecond; ; t.sleep(bench.TimelineInterval) {
		// A site that is only cut off commits until its lease ends.
		if offset, isFound := t.findRecovery(lossOffset+automaticDelay, failoverRecoveryShare); isFound || t.getTime() >= deadline {
			t.report.addTarget("failover_recovery_ms", toMilliseconds(offset-lossOffset), failoverRecoveryTargetMs)
			return
		}
	}
}

// runRandomPartition cuts some of the three links between the locations. Only a primary that has lost both of its own is replaced.
func (t *trial) runRandomPartition() {
	choice := 1 + t.random.IntN(7)
	cuts := locationCuts{betweenSites: choice&1 != 0, primaryFromWitness: choice&2 != 0, standbyFromWitness: choice&4 != 0}
	if cuts == (locationCuts{betweenSites: true, primaryFromWitness: true}) {
		t.runAutoFailover(isolateSite)
		return
	}
	t.waitUntilArmed()
	before := t.waitForCommit()
	t.cutLocations(cuts)
	t.sleep(t.cluster.Config().AutoFailoverDelay.Duration + time.Second)
	t.cutLocations(locationCuts{})
	t.waitUntilArmed()
	if after := t.waitForCommit(); after.Timeline != before.Timeline {
		t.fail("cutting the links %+v changed the timeline from %x to %x", cuts, before.Timeline, after.Timeline)
	}
}

// followUnplannedFailover runs after the faults since start have been healed. They may have silenced all of the primary's nodes for long enough.
func (t *trial) followUnplannedFailover(start time.Duration) {
	if delay := t.cluster.Config().AutoFailoverDelay.Duration; delay == 0 || t.getTime()-start < delay {
		return
	}
	status := t.waitForStatus(t.listStandbyNodes()[0], "contact between the sites", func(status *pb.SiteStatus) bool {
		return status.Available && !status.LinkSilent && status.Role != pb.SiteRole_FENCED
	})
	if status.Role != pb.SiteRole_PRIMARY {
		return
	}
	t.logf("%s", health.DescribeLastAutoFailover(status))
	t.primarySite, t.standbySite = t.standbySite, t.primarySite
	t.liftLimit()
	t.limitLifted[len(t.limitLifted)-1].Start = start
	t.recordFork(client.TimelineID(status.Timelines[len(status.Timelines)-2]), status.SiteProcedure, 0)
	t.waitUntilLimitEnforced()
}
