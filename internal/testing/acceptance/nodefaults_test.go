package acceptance

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

// Each fault starts from a healthy deployment with 3 replicas in the primary, and undoes itself.

func (r *run) setFaults(set faults.Set, nodes ...kv.NodeID) {
	r.t.Helper()
	r.requireNoError(r.cluster.SetFaults(r.t.Context(), set, nodes...))
}

// observeMinorityFault probes and holds a fault that leaves every shard a majority.
func (r *run) observeMinorityFault(format string, arguments ...any) {
	r.t.Helper()
	r.logStep(format, arguments...)
	r.probe(fmt.Sprintf(format, arguments...))
	r.hold()
}

// observeMajorityOutage holds a fault that has left no shard a majority since start.
func (r *run) observeMajorityOutage(start time.Duration) {
	r.hold()
	r.history.MajorityOutages = append(r.history.MajorityOutages, history.Interval{Start: start, End: r.getTime()})
}

func (r *run) killCoordinator() { r.measureCatchUp(func() {}) }

// truncateLogBehindNode makes a node catch up by a row diff, if the log's retention is small.
func (r *run) truncateLogBehindNode() {
	if r.options.cluster.Budgets.LogRetention == 0 {
		r.logSkippedFault("the row diff of truncate-log", "the default log_retention holds all missed entries")
	}
	r.measureCatchUp(r.writeBulkData)
}

// measureCatchUp kills a node that holds prepared transactions, and restarts it after whileDown.
func (r *run) measureCatchUp(whileDown func()) {
	node, start := r.shuffleNodes(r.primary)[0], r.getTime()
	r.setFaults(faults.Set{HeldCommitCount: 20}, node)
	time.Sleep(time.Duration(r.random.Int64N(int64(300 * time.Millisecond))))
	r.requireNoError(r.cluster.Kill(node))
	r.observeMinorityFault("killing node %d", node)
	whileDown()
	restartTime := r.getTime()
	r.startNodes(node)
	r.waitForRecovery()
	status, err := r.fetchSiteStatus(r.primary)
	r.requireNoError(err)
	// A row diff starts at the node's last checkpoint, so the node has missed the commits since then.
	catchUp := history.CatchUp{Interval: history.Interval{Start: start - checkpointAge, End: r.getTime()}, Cause: fmt.Sprint("the restart of node ", node)}
	catchUp.TransferDuration = catchUp.End - restartTime
	for _, reported := range status.Nodes {
		if reported.ID == node {
			catchUp.TransferredBytes = reported.CatchUpBytes
		}
	}
	r.logStep("node %d fetched %d bytes", node, catchUp.TransferredBytes)
	r.history.CatchUps = append(r.history.CatchUps, catchUp)
}

// checkpointAge is the checkpoint interval plus the time that a checkpoint stays behind.
const checkpointAge = 15 * time.Second

func (r *run) pauseNode() {
	node := r.shuffleNodes(r.primary)[0]
	r.requireNoError(r.cluster.Pause(node))
	r.observeMinorityFault("pausing node %d", node)
	r.requireNoError(r.cluster.Resume(node))
}

func (r *run) restartNodesSequentially() {
	for _, node := range r.shuffleNodes(r.primary) {
		r.logStep("restarting node %d", node)
		r.requireNoError(r.cluster.Stop(r.t.Context(), node))
		r.startNodes(node)
		r.probe("a graceful restart")
	}
}

// impairNode gives one node a network or disk fault. Clients still reach it.
func (r *run) impairNode() {
	nodes := r.shuffleNodes(r.primary)
	sets := []faults.Set{
		{DropTo: nodes[1:], DropFrom: nodes[1:]},
		{DropTo: r.cluster.NodeIDs(), DropFrom: r.cluster.NodeIDs()},
		{DropTo: nodes[1:]},
		{DropFrom: nodes[1:]},
		{DropTo: nodes[1:2], DropFrom: nodes[1:2]},
		{DropTo: r.listNodes(r.standby), DropFrom: r.listNodes(r.standby)},
		{LogStalled: true},
		{LogDelayMilliseconds: 150},
		{LowDiskSpace: true},
	}
	set := sets[r.random.IntN(len(sets))]
	r.setFaults(set, nodes[0])
	r.observeMinorityFault("giving node %d the fault %v", nodes[0], set)
	r.setFaults(faults.Set{}, nodes[0])
}

// stallMajority stalls all logs but one, and then either releases them or drops the stalled writes by a crash.
func (r *run) stallMajority() {
	nodes, crashes := r.shuffleNodes(r.primary)[1:], r.random.IntN(2) == 0
	r.logStep("stalling the logs of the nodes %v (crash: %t)", nodes, crashes)
	r.setFaults(faults.Set{LogStalled: true}, nodes...)
	r.observeMajorityOutage(r.getTime())
	if crashes {
		r.requireNoError(r.cluster.Kill(nodes...))
		r.startNodes(nodes...)
	} else {
		r.setFaults(faults.Set{}, nodes...)
	}
	r.probe("stalling a majority")
}

// crashSites kills the primary or both sites, and starts the nodes in random order.
func (r *run) crashSites() {
	nodes := r.shuffleNodes(r.primary)
	if r.random.IntN(2) == 0 {
		nodes = append(nodes, r.shuffleNodes(r.standby)...)
	}
	r.logStep("killing the nodes %v", nodes)
	r.setFaults(faults.Set{LogDelayMilliseconds: 20}, nodes...) // A crash loses the delayed writes, as a power failure would.
	time.Sleep(100 * time.Millisecond)
	r.requireNoError(r.cluster.Kill(nodes...))
	r.startNodes(nodes[1:]...)
	r.observeMinorityFault("restarting all but node %d", nodes[0])
	r.startNodes(nodes[0])
}

// overlapFaults changes the state of random nodes in quick succession, without waiting for any recovery.
func (r *run) overlapFaults() {
	defer r.forbidDiscardedState()()
	nodes := slices.Concat(r.shuffleNodes(r.primary), r.shuffleNodes(r.standby)[:1])
	isDown := map[kv.NodeID]bool{}
	for range 12 {
		node, other := nodes[r.random.IntN(len(nodes))], nodes[r.random.IntN(len(nodes))]
		choice := r.random.IntN(6)
		r.logStep("overlapping fault %d on node %d (down: %t, peer: %d)", choice, node, isDown[node], other)
		switch {
		case isDown[node]:
			r.startNodes(node)
			isDown[node] = false
		case choice == 0:
			r.requireNoError(r.cluster.Kill(node))
			isDown[node] = true
		case choice == 1:
			r.requireNoError(r.cluster.Pause(node))
			isDown[node] = true
		default:
			sets := []faults.Set{{}, {DropTo: []kv.NodeID{other}}, {DropTo: nodes, DropFrom: nodes}, {LogStalled: true}}
			r.setFaults(sets[choice-2], node)
		}
		time.Sleep(time.Duration(r.random.Int64N(int64(700 * time.Millisecond))))
	}
	r.startNodes(nodes...)
	r.setFaults(faults.Set{}, nodes...)
	r.probe("overlapping faults")
}

// changeStandbyReplicaCount changes the membership while a node of that site crashes.
func (r *run) changeStandbyReplicaCount() {
	count := 1 + r.random.IntN(3)
	status, err := r.fetchSiteStatus(r.standby)
	r.requireNoError(err)
	if status.ReplicaCount == count {
		r.logSkippedFault("the membership change of standby-replicas", "the replica count is already %d", count)
	}
	r.logStep("setting the standby's replica count to %d", count)
	r.runDuringCrash(r.standby, func() { _ = r.runCommand(nil, "site", "set-replicas", fmt.Sprint(count), "--site", r.standby) })
	r.setReplicaCount(r.standby, count)
}

// replaceNode adds a node to the primary and removes another, while a node crashes.
func (r *run) replaceNode() {
	removed := r.shuffleNodes(r.primary)[0]
	added, err := r.cluster.AddNode(r.t.Context(), r.primary)
	r.requireNoError(err)
	r.logStep("replacing node %d with node %d", removed, added)
	for _, arguments := range [][]string{{"node", "add", fmt.Sprint(added)}, {"node", "remove", fmt.Sprint(removed), "--site", r.primary}} {
		r.runDuringCrash(r.primary, func() { _ = r.runCommand(nil, arguments...) })
		r.repeatCommand(nil, arguments...)
	}
	r.removedNodes = append(r.removedNodes, removed)
	r.requireNoError(r.cluster.Kill(removed))
}

// runDuringCrash kills and restarts a node of site at a random moment after the start of command.
func (r *run) runDuringCrash(site string, command func()) {
	node, delay := r.shuffleNodes(site)[0], time.Duration(r.random.Int64N(int64(600*time.Millisecond)))
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		command()
	}()
	time.Sleep(delay)
	r.logStep("killing node %d", node)
	r.requireNoError(r.cluster.Kill(node))
	r.startNodes(node)
	<-finished
}
