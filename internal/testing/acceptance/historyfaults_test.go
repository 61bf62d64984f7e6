package acceptance

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// restorePrimary puts earlier copies of all of the primary's disks back, under load, and fails over. The primary
// refuses writes before it stops, so the standby has every acknowledged commit, and all promises apply.
func (r *run) restorePrimary() {
	oldNodes, newNodes := r.listNodes(r.primary), r.listNodes(r.standby)
	r.requireNoError(r.cluster.Pause(oldNodes...))
	for _, node := range oldNodes {
		r.requireNoError(r.cluster.SaveDisk(node))
	}
	r.requireNoError(r.cluster.Resume(oldNodes...))
	r.hold()
	r.waitForRecovery()
	r.setFaults(faults.Set{ApplyStalled: true}, newNodes...)
	r.observeStandbyOutage()
	r.requireNoError(r.cluster.Kill(oldNodes...))
	r.setFaults(faults.Set{}, newNodes...)
	for _, node := range oldNodes {
		r.restoreOldDisk(node)
	}
	// A restored site waits for every node in the file, so the operator deletes the removed ones.
	changed := *r.cluster.Config()
	changed.Nodes = slices.DeleteFunc(slices.Clone(changed.Nodes), func(node config.Node) bool { return slices.Contains(r.removedNodes, node.ID) })
	// Their replacements must count toward replica_count, or the file is invalid.
	for index := range changed.Nodes {
		changed.Nodes[index].JoinsLater = false
	}
	r.runWithConfig(&changed, func() { r.startNodes(oldNodes...) })
	r.waitForRole(r.primary, "FENCED")
	if err := r.runCommand(nil, "status", "--check"); !strings.Contains(fmt.Sprint(err), "has a different history") {
		r.t.Errorf("status --check returned %v, expected different histories", err)
	}
	r.promoteStandby(false)
	r.setReplicaCount(r.primary, 3)
	r.rejoinStandby(r.random.IntN(2) == 0)
}

// recoverPrimary wipes two of the primary's three nodes under load, and runs `node recover` once. One of them has
// stopped syncing before, so the survivor's log has the votes of every acknowledged commit. Each must stay live or be exported:
// whole if that log proves the commit, and otherwise at least as undecided prepares.
func (r *run) recoverPrimary() {
	nodes := r.shuffleNodes(r.primary)
	if len(nodes) != 3 {
		r.logSkippedFault("recover-primary", "the primary has %d nodes, expected 3", len(nodes))
		return
	}
	lost := nodes[:2]
	r.logStep("recovering the primary without nodes %v", lost)
	r.requireNoError(r.cluster.Kill(lost[0]))
	r.waitForStandby()
	r.waitForCommits()
	start := r.getTime()
	r.requireNoError(r.cluster.Wipe(lost...))
	survivorLog := r.copyLog(nodes[2])
	r.requireNoError(r.runCommand(nil, "node", "recover", "--lost", fmt.Sprintf("%d,%d", lost[0], lost[1]), "--force"))
	status, err := r.fetchSiteStatus(r.primary)
	r.requireNoError(err)
	result := status.Procedure
	r.logStep("%+v", result)
	r.history.Forks = append(r.history.Forks, history.Fork{
		Interval: history.Interval{Start: start, End: r.getTime()}, IsForced: true,
		Timeline: result.Timeline, Parent: history.Position{Timeline: r.timeline, Timestamp: result.ForkTimestamp},
		LossWindow:       &history.Interval{Start: time.UnixMilli(result.LossWindow.StartUnixMs).Sub(r.startTime), End: history.OpenEnd},
		UncommittedVotes: r.listUncommittedVotes(survivorLog),
	})
	r.recoveredTimelines, r.timeline = append(r.recoveredTimelines, r.timeline), result.Timeline
	r.startNodes(lost...)
}

// isUndecidedAfterRecovery reports whether entry has only some prepares of a transaction that `node recover` or `rejoin --lost` has interrupted.
// Such an entry cannot be applied. It stands for an acknowledged commit only if the survivor's log lacked the proof of that commit.
func (r *run) isUndecidedAfterRecovery(entry exportedEntry, timeline history.TimelineID) bool {
	return entry.OutcomeUnknown && !entry.Complete && slices.Contains(r.recoveredTimelines, timeline)
}
