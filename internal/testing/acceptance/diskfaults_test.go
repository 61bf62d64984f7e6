package acceptance

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// diskFault changes the data directory of a stopped node.
type diskFault func(*run, kv.NodeID)

// forgettingFaults make a node forget entries that it has acknowledged.
var forgettingFaults = []diskFault{(*run).emptyDisk, (*run).reinitializeDisk, (*run).restoreOldDisk, (*run).damageLog}

func (r *run) emptyDisk(node kv.NodeID) {
	r.logStep("emptying the disk of node %d", node)
	r.feeds.hasDiscardedLogs = true
	r.requireNoError(r.cluster.Wipe(node))
}

// reinitializeDisk is the mistake of a script that runs `init` whenever the directory is empty.
func (r *run) reinitializeDisk(node kv.NodeID) {
	r.emptyDisk(node)
	if configured, _ := r.cluster.Config().FindNode(node); configured.JoinsLater {
		r.logSkippedFault("the init of an empty disk", "the command refuses node %d, which has joins_later", node)
		return
	}
	r.logStep("initializing node %d again", node)
	r.requireNoError(r.runCommand(nil, "init", "--node", fmt.Sprint(node)))
}

func (r *run) restoreOldDisk(node kv.NodeID) {
	r.logStep("restoring an old disk of node %d", node)
	r.feeds.hasDiscardedLogs = true
	r.requireNoError(r.cluster.RestoreDisk(node))
}

// damageLog overwrites the start of every segment, which includes the one that a node checks when it starts.
func (r *run) damageLog(node kv.NodeID) {
	r.logStep("damaging the log of node %d", node)
	r.feeds.hasDiscardedLogs = true
	segments, err := filepath.Glob(filepath.Join(r.getDataDirectory(node), "wal", "*.wal"))
	r.requireNoError(err)
	offset := r.random.Int64N(100)
	for _, path := range segments {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		r.requireNoError(err)
		_, err = file.WriteAt([]byte("damage"), offset)
		r.requireNoError(err)
		r.requireNoError(file.Close())
	}
}

// deleteTables leaves the log, which may no longer reach back to the first entry.
func (r *run) deleteTables(node kv.NodeID) {
	r.logStep("deleting the tables of node %d", node)
	r.feeds.hasDiscardedLogs = true
	r.requireNoError(os.RemoveAll(filepath.Join(r.getDataDirectory(node), "base")))
}

func (r *run) loseDiskOfCurrentNodeAtRandom() {
	r.loseDiskOfCurrentNode(forgettingFaults[r.random.IntN(len(forgettingFaults))])
}

// loseDiskOfCurrentNode makes commits that only the nodes that are up have, and then damages the disk
// of one and stops the others. The damaged node must not form a majority with the node that missed them.
func (r *run) loseDiskOfCurrentNode(damage diskFault) {
	nodes := r.shuffleNodes(r.primary)
	lagging, damaged, intact := nodes[0], nodes[1], nodes[2:]
	r.requireNoError(r.cluster.SaveDisk(damaged))
	r.requireNoError(r.cluster.Kill(lagging))
	r.observeMinorityFault("killing node %d", lagging)
	r.waitForCommits()
	r.requireNoError(r.cluster.Kill(nodes[1:]...))
	damage(r, damaged)
	start := r.getTime()
	r.startNodes(lagging, damaged)
	time.Sleep(2 * time.Second) // Long enough for an election.
	r.observeMajorityOutage(start)
	r.startNodes(intact...)
	r.probe("the return of the intact nodes")
}

// loseDisk damages the disk of one node of either site, while the others run.
func (r *run) loseDisk() {
	node := r.shuffleNodes([]string{r.primary, r.standby}[r.random.IntN(2)])[0]
	r.requireNoError(r.cluster.SaveDisk(node))
	r.hold()
	r.requireNoError(r.cluster.Kill(node))
	choices := append([]diskFault{(*run).deleteTables}, forgettingFaults...)
	choices[r.random.IntN(len(choices))](r, node)
	r.startNodes(node)
	r.probe("a lost disk")
}
