package acceptance

import (
	"fmt"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// outlastCloseRecords stops the change streams until the primary has paused its close records,
// reads a new snapshot and cuts the link until past the read lease. The standby then returns, is suspended or is promoted.
func (r *run) outlastCloseRecords() {
	defer r.setWitness(false)()
	r.logStep("stopping the streams until the watermark stalls")
	stopped := faults.Set{StreamBytesPerSecond: map[kv.ShardID]int{}}
	for shard := range kv.ShardID(r.database.ShardCount()) {
		stopped.StreamBytesPerSecond[shard] = 0
	}
	r.setFaults(stopped, r.listNodes(r.standby)...)
	r.observeStandbyOutage()
	r.waitUntilWatermarkStalls()
	r.probeSnapshot("pausing the close records")
	r.changeLink("--cut")
	cutTime := r.getTime()
	r.setFaults(faults.Set{}, r.listNodes(r.standby)...)
	time.Sleep(r.history.LagLimit + 500*time.Millisecond)
	r.waitUntilWatermarkStalls()
	r.requireNoReads(r.listNodes(r.primary))
	silence := history.Interval{Start: cutTime, End: r.getTime()}
	r.history.StandbyOutages, r.history.StandbySilences = append(r.history.StandbyOutages, silence), append(r.history.StandbySilences, silence)
	switch r.random.IntN(3) {
	case 0:
		r.changeLink("--reset")
	case 1:
		r.repeatCommand(nil, "standby", "suspend", "--site", r.primary)
		r.waitForCommits()
		r.changeLink("--reset")
		r.repeatCommand(nil, "standby", "resume", "--site", r.primary)
	default:
		r.promoteStandby(false)
		r.setReplicaCount(r.primary, 3)
		r.changeLink("--reset")
		r.rejoinStandby(false)
	}
}

func (r *run) waitUntilWatermarkStalls() {
	const standstillTime = 2 * time.Second
	// The workload's snapshots raise the watermark. Between them, only close records would.
	r.waitUntil("the watermark stalls", func() error {
		before := r.fetchWatermark()
		time.Sleep(standstillTime)
		if after := r.fetchWatermark(); after != before {
			return fmt.Errorf("the watermark rose from %d to %d within %v", before, after, standstillTime)
		}
		return nil
	})
}

func (r *run) fetchWatermark() history.Timestamp {
	status, err := r.fetchSiteStatus(r.primary)
	r.requireNoError(err)
	return status.Watermark
}

// probeSnapshot records how long it takes to open a snapshot of the primary.
func (r *run) probeSnapshot(cause string) {
	start := r.getTime()
	snapshot, err := r.database.OpenSnapshot(r.t.Context(), client.SnapshotOptions{Unconfirmed: true})
	r.requireNoError(err)
	snapshot.Close()
	r.history.Probes = append(r.history.Probes, history.Probe{Interval: history.Interval{Start: start, End: r.getTime()}, Cause: cause})
}

// recoverStandbyQuorums empties all but intactCount of the standby's disks, and crashes a node during the copies.
func (r *run) recoverStandbyQuorums(intactCount int) {
	nodes := r.shuffleNodes(r.standby)[intactCount:]
	r.requireNoError(r.cluster.Kill(nodes...))
	for _, node := range nodes {
		r.emptyDisk(node)
	}
	if !r.hasWitness {
		// The site has lost its vote, and no witness admits the new instance.
		r.repeatCommand(nil, "standby", "suspend", "--site", r.primary, "--allow-unreported-loss")
		defer r.resumeStandby()
	}
	r.startNodes(nodes...)
	r.hold()
	r.runDuringCrash(r.standby, func() {})
	r.waitForStandby()
}

// resumeStandby returns once the standby knows that the lag limit is in force, and so can be promoted without the override.
func (r *run) resumeStandby() {
	r.repeatCommand(nil, "standby", "resume", "--site", r.primary)
	r.waitUntil("the lag limit is in force", func() error {
		status, err := r.fetchSiteStatus(r.primary)
		if reason := status.Standby.LimitLiftedReason; err == nil && reason != "" {
			return fmt.Errorf("the lag limit is lifted: %s", reason)
		}
		return err
	})
	r.waitForStandby()
}

// restoreDiskBetweenQuorumRecoveries returns a disk of the standby from before its last quorum recovery.
func (r *run) restoreDiskBetweenQuorumRecoveries() {
	// A site without any disk restarts from the configuration file, which still lists the removed nodes.
	recoverQuorum := func() {
		r.recoverStandbyQuorums(max(r.random.IntN(2), min(len(r.removedNodes), 1)))
		r.waitForRecovery()
	}
	recoverQuorum()
	node := r.shuffleNodes(r.standby)[0]
	r.requireNoError(r.cluster.SaveDisk(node))
	recoverQuorum()
	r.requireNoError(r.cluster.Kill(node))
	r.restoreOldDisk(node)
	r.startNodes(node)
}

// loseDiskAfterPromotion promotes a standby whose followers may still lack a base. No shard may
// then have a single voter, and the site must survive the loss of a disk as soon as it commits (P1).
func (r *run) loseDiskAfterPromotion() {
	r.setReplicaCount(r.standby, 3)
	r.recoverStandbyQuorums(1)
	oldNodes := r.listNodes(r.primary)
	r.requireNoError(r.cluster.Kill(oldNodes...))
	r.promoteStandby(false)
	promoted, err := r.fetchSiteStatus(r.primary)
	r.requireNoError(err)
	for index, shard := range promoted.Shards {
		if len(shard.Voters) == 1 {
			r.t.Errorf("P1: after the promotion, shard %d has the replicas %+v, expected at least 2 voters", index, shard)
		}
	}
	r.waitForCommits()
	node := r.shuffleNodes(r.primary)[0]
	r.requireNoError(r.cluster.Kill(node))
	r.emptyDisk(node)
	r.startNodes(append(oldNodes, node)...)
	r.rejoinStandby(false)
}

// switchOverDuringOutage requires that a single command waits for the end of a short outage of the link.
func (r *run) switchOverDuringOutage() {
	const outageBefore, outageAfter = 1200 * time.Millisecond, 500 * time.Millisecond
	r.setReplicaCount(r.standby, 3)
	r.waitForRecovery()
	r.logStep("switching over while the link is cut for %v", outageBefore+outageAfter)
	r.changeLink("--cut")
	time.Sleep(outageBefore)
	restored := make(chan error, 1)
	time.AfterFunc(outageAfter, func() { restored <- r.runCommand(nil, "local", "link", "--reset") })
	err := r.tryChangingPrimary(r.getTime(), "switchover", "--site", r.primary)
	r.requireNoError(<-restored)
	r.requireNoError(err)
}

// replaceStandbyDisk requires that one command keeps the primary writing, and that the limit returns without another.
func (r *run) replaceStandbyDisk() {
	node := r.shuffleNodes(r.standby)[0]
	r.repeatCommand(nil, "standby", "suspend", "--node", fmt.Sprint(node), "--site", r.primary)
	r.requireNoError(r.cluster.Kill(node))
	r.emptyDisk(node)
	time.Sleep(r.history.LagLimit)
	r.waitForCommits()
	r.startNodes(node)
	r.waitUntil("the lag limit is in force", func() error {
		status, err := r.cluster.FetchStatus(r.t.Context(), r.listNodes(r.primary)[0])
		if reason := status.GetStandby().GetLimitLiftedReason(); reason != "" {
			return fmt.Errorf("it is lifted: %s", reason)
		}
		return err
	})
}
