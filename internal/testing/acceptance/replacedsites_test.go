package acceptance

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// TestPromisesAcrossDestroyedDisks replaces the standby, and then rejoins a primary that has lost a shard.
func TestPromisesAcrossDestroyedDisks(t *testing.T) {
	t.Parallel()
	cluster := localcluster.Options{ShardCount: 4, LagLimit: 3 * time.Second}
	r := startRun(t, runOptions{cluster: cluster, seed: 3, rate: 300, resolutionLimit: promisedResolutionLimit, maxHold: time.Second})
	for _, injectFault := range []func(*run){(*run).attachEmptyStandby, (*run).rejoinWithDestroyedShards} {
		injectFault(r)
		r.waitForRecovery()
	}
	if counts := r.finish(); counts.LostAcknowledged == 0 {
		t.Errorf("the surviving shards had nothing to export: %+v", counts)
	}
}

// attachEmptyStandby empties all of the standby's disks, and attaches the new instance while the primary commits.
func (r *run) attachEmptyStandby() {
	// A site without any disk restarts from the configuration file, which still lists the removed nodes.
	if len(r.removedNodes) > 0 {
		r.logSkippedFault("attach-standby", "the configuration file lists the removed nodes %v", r.removedNodes)
		return
	}
	r.logStep("attaching an empty standby")
	nodes := r.listNodes(r.standby)
	r.requireNoError(r.cluster.Kill(nodes...))
	for _, node := range nodes {
		r.emptyDisk(node)
	}
	r.requireNoError(r.runCommand(nil, "standby", "suspend", "--site", r.primary, "--allow-unreported-loss"))
	r.requireNoError(r.runCommand(nil, "standby", "attach", "--site", r.primary))
	r.waitForCommits()
	r.startNodes(nodes...)
}

// rejoinWithDestroyedShards destroys the only replica of some shards, fails over, and runs `rejoin --lost`. The standby
// has received those shards' commits before, so each later commit, which is on other shards, must be exported whole.
func (r *run) rejoinWithDestroyedShards() {
	r.setReplicaCount(r.primary, 1)
	r.waitForRecovery()
	status, err := r.fetchSiteStatus(r.primary)
	r.requireNoError(err)
	oldNodes, newNodes, lost := r.listNodes(r.primary), r.listNodes(r.standby), status.Shards[0].Leader
	r.setFaults(faults.Set{ApplyStalled: true}, newNodes...)
	r.observeStandbyOutage()
	r.requireNoError(r.cluster.Kill(lost))
	r.emptyDisk(lost)
	r.setFaults(faults.Set{}, newNodes...)
	r.repeatCommand(nil, "standby", "suspend", "--site", r.primary)
	r.commitOnOtherNode(status, lost)
	r.requireNoError(r.cluster.Kill(oldNodes...))
	r.recoveredTimelines = append(r.recoveredTimelines, r.timeline)
	r.promoteWithoutLeaseProof()
	r.history.Forks[len(r.history.Forks)-1].IsLimitLifted = true
	r.startNodes(oldNodes...)
	r.requireNoError(r.runCommand(nil, "rejoin", "--site", r.standby, "--lost", fmt.Sprint(lost)))
	r.setReplicaCount(r.primary, 3)
}

// commitOnOtherNode commits a row of a shard that excluded does not lead in status, if there is one.
func (r *run) commitOnOtherNode(status siteStatus, excluded kv.NodeID) {
	for tag := range tagCount {
		if key := formatCounterKey(tag, 0); status.Shards[r.database.ShardOfKey([]byte(key))].Leader != excluded {
			r.repeatOperation(func(ctx context.Context) *history.Operation {
				return r.commit(ctx, "add to a counter", func(a *attempt, _ *client.OneShot) { a.add(key, 1, false) })
			})
			return
		}
	}
	r.logSkippedFault("the commit of rejoin-lost", "node %d leads the shards of all counters", excluded)
}
