package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

var diskScenarios = []Scenario{
	{Name: "wipe-disk", Description: "restart a node with an empty disk, also while it is the only link to the newest commits", script: newDiskScript(wipeFault)},
	{Name: "old-disk", Description: "the same with an old copy of its disk", script: newDiskScript(oldDiskFault)},
	{Name: "corrupt-disk", Description: "the same with flipped bits in the synced part of its log", script: newDiskScript(corruptionFault)},
	{Name: "stalled-all-disks", Description: "hang the log writes of every primary node, so that commits time out and then complete", script: runStalledDisks},
	{Name: "full-disk", Description: "report low disk space on one primary node, and then on all", script: runFullDisk},
}

// diskFault kills a node and damages its disk.
type diskFault struct {
	// prepare, unless nil, runs some time before damage.
	prepare, damage func(*trial, kv.NodeID)
	// logMessage is what the node must log when it starts. It may be empty.
	logMessage string
}

var (
	wipeFault    = diskFault{damage: wipeDisk}
	oldDiskFault = diskFault{
		prepare:    func(t *trial, node kv.NodeID) { t.require(t.cluster.SaveDisk(node)) },
		damage:     restoreDisk,
		logMessage: "is a copy or was restored",
	}
	corruptionFault       = diskFault{damage: corruptLog, logMessage: "log is damaged"}
	randomCorruptionFault = diskFault{damage: corruptLogAtRandom}
)

func wipeDisk(t *trial, node kv.NodeID) {
	t.logf("killing node %d and wiping its disk", node)
	t.require(t.cluster.Wipe(node))
	if segments := t.listLogSegments(node); len(segments) > 0 {
		t.fail("node %d still has the log segments %v", node, segments)
	}
}

func restoreDisk(t *trial, node kv.NodeID) {
	t.logf("killing node %d and restoring an old copy of its disk", node)
	t.require(t.cluster.RestoreDisk(node))
}

// corruptLog damages the first record of each segment, which a starting node reads.
func corruptLog(t *trial, node kv.NodeID) {
	t.flipLogBits(node, func(int64) int64 { return 100 })
}

// corruptLogAtRandom may hit entries that are read only for replay, for a peer, or never.
// The number of segments depends on timing, so it must not affect the later draws of t.random.
func corruptLogAtRandom(t *trial, node kv.NodeID) {
	t.flipLogBits(node, rand.New(rand.NewPCG(t.random.Uint64(), 0)).Int64N)
}

// flipLogBits kills node, and flips one bit in each of its log segments.
func (t *trial) flipLogBits(node kv.NodeID, selectOffset func(size int64) int64) {
	t.killNodes(node)
	segments := t.listLogSegments(node)
	t.logf("flipping one bit in each of the %d log segments of node %d", len(segments), node)
	for _, path := range segments {
		// The file must keep its inode, or the node would take it for a restored copy.
		data, err := os.ReadFile(path)
		t.require(err)
		if len(data) == 0 {
			continue
		}
		data[selectOffset(int64(len(data)))] ^= 1
		t.require(os.WriteFile(path, data, 0o600))
	}
}

// listLogSegments returns the paths of node's log segments, oldest first.
func (t *trial) listLogSegments(node kv.NodeID) []string {
	paths, err := filepath.Glob(filepath.Join(t.findNode(node).DataDirectory, "wal", "*.wal"))
	t.require(err)
	return paths
}

func checkDeleted(paths []string) error {
	for _, path := range paths {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s still exists", path)
		}
	}
	return nil
}

// restartDamaged starts node, and confirms that it noticed fault.
func (t *trial) restartDamaged(fault diskFault, node kv.NodeID) {
	readLog := func() []byte {
		text, err := os.ReadFile(t.cluster.LogPath(node))
		t.require(err)
		return text
	}
	earlierLength := len(readLog())
	t.startNodes(node)
	if !bytes.Contains(readLog()[earlierLength:], []byte(fault.logMessage)) {
		t.fail("node %d started without logging %q", node, fault.logMessage)
	}
}

func (f diskFault) toNodeFault() nodeFault {
	return nodeFault{
		inject: f.damage,
		heal:   func(t *trial, node kv.NodeID) { t.restartDamaged(f, node) },
	}
}

func (t *trial) prepareDiskFault(fault diskFault, node kv.NodeID) {
	if fault.prepare != nil {
		fault.prepare(t, node)
		t.sleep(t.options.FaultDuration / 2)
		t.waitUntilHealthy()
	}
}

func newDiskScript(fault diskFault) func(*trial) {
	return func(t *trial) {
		node := t.selectNode(t.primarySite)
		t.prepareDiskFault(fault, node)
		t.failPrimaryNode(fault.toNodeFault(), node)
		start := t.getTime()
		t.restartDamaged(fault, node)
		t.waitUntilHealthy()
		t.report.Details["catch_up_ms"] = toMilliseconds(t.getTime() - start)
		if len(t.listPrimaryNodes()) == 3 {
			t.runFalseMajority(fault, node)
		}
	}
}

// runFalseMajority commits on damaged and one peer only, damages the former, and
// pauses the latter. The two nodes that remain lack these commits, and must wait.
func (t *trial) runFalseMajority(fault diskFault, damaged kv.NodeID) {
	peers := t.listPeers(damaged)
	current, stale := peers[0], peers[1]
	t.prepareDiskFault(fault, damaged)
	t.failPrimaryNode(partitionFault, stale)
	t.waitForCommit()
	pauseNode(t, current)
	fault.damage(t, damaged)
	partitionFault.heal(t, stale)
	t.restartDamaged(fault, damaged)

	if t.commitsWithin(t.options.FaultDuration) {
		t.addViolation(checker.FaultTolerance, "nodes %d and %d committed without node %d, which alone has the newest commits", damaged, stale, current)
	}
	t.startNodes(current)
	t.measureResolution(t.getTime(), current)
}

func runStalledDisks(t *trial) {
	nodes := t.listPrimaryNodes()
	t.setFaults(faults.Set{LogStalled: true}, nodes...)
	if t.commitsWithin(t.options.FaultDuration) {
		t.addViolation(checker.Durability, "a commit was acknowledged while no log could be written")
	}
	t.waitForMetric(t.options.FaultDuration.Seconds(), nodes[:1], "log_sync_stall_seconds")
	t.setFaults(faults.Set{}, nodes...)
	t.measureResolution(t.getTime(), nodes[0])
}

func runFullDisk(t *trial) {
	nodes := t.listPrimaryNodes()
	t.failPrimaryNode(newInjectedFault(func([]kv.NodeID) faults.Set { return faults.Set{LowDiskSpace: true} }), t.selectNode(t.primarySite))
	t.waitForCommit()
	start := t.getTime()
	t.setFaults(faults.Set{LowDiskSpace: true}, nodes...)
	// Reads go on, and the reserved space lets the prepared transactions finish.
	t.measureResolution(start, nodes[0])
	t.waitForRefusal("disk")
	t.waitUntil("a delete", func(ctx context.Context) error { return t.database.Delete(ctx, probeKey) })
	t.measureResolution(t.getTime(), nodes[0])
	t.report.Details["commits_per_second_while_full"] = t.measureCommitRate(t.options.FaultDuration)
	t.setFaults(faults.Set{}, nodes...)
}

// refusalTimeout ends the retries of a write that is expected to be refused.
const refusalTimeout = 300 * time.Millisecond

// waitForRefusal waits until a write fails with client.ErrThrottled, and a message that contains cause.
func (t *trial) waitForRefusal(cause string) {
	t.waitUntil("a refused write", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, refusalTimeout)
		defer cancel()
		_, err := t.commitProbe(ctx)
		if !errors.Is(err, client.ErrThrottled) || !strings.Contains(err.Error(), cause) {
			return fmt.Errorf("the result of a write is %q, expected a refusal that names %q", fmt.Sprint(err), cause)
		}
		t.logf("a write was refused: %v", err)
		return nil
	})
}
