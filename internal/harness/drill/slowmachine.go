package drill

import (
	"math"
	"os"
	"slices"
	"sync"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/sys/scheduling"
)

const (
	// minSlowMachineNodeCount leaves a healthy majority of peers beside a slow and a dead node.
	minSlowMachineNodeCount = 4
	// busyLoopsPerCore leave the node about a third of its cores.
	busyLoopsPerCore = 2
	// settlingSecondCount is the number of seconds of a fault that count only for its worst second.
	settlingSecondCount = 2

	// The targets.
	slowMachineHandoverMs                        = 1000
	slowMachineP99Ms, slowMachineBesideDeadP99Ms = 200, 300
	settledP99Ratio                              = 1.3
)

var slowMachineScenarios = []Scenario{{
	Name: "slow-machine", Description: "take CPU from a primary node, from the control leader, and from a node beside a dead one", script: runSlowMachine,
	configure: func(options *localcluster.Options) {
		options.PrimaryNodeCount = max(options.PrimaryNodeCount, minSlowMachineNodeCount)
	},
}}

// coreLayout sets cores aside for each primary node. With too few, the nodes share them.
type coreLayout struct {
	all, shared []int
	byNode      map[kv.NodeID][]int
}

// newCoreLayout leaves a third of cores to the standby, the link and the load generator.
func newCoreLayout(cores []int, primaries []kv.NodeID) coreLayout {
	perNode := max(2*len(cores)/3/len(primaries), 1)
	reservedCount := min(perNode*len(primaries), max(len(cores)-1, 1))
	layout := coreLayout{all: cores, shared: cores[min(reservedCount, len(cores)-1):], byNode: map[kv.NodeID][]int{}}
	for index, node := range primaries {
		layout.byNode[node] = cores[index*perNode%reservedCount:][:perNode]
	}
	return layout
}

func (t *trial) applyCoreLayout(layout coreLayout) {
	for _, node := range t.cluster.NodeIDs() {
		cores, isPrimary := layout.byNode[node]
		if !isPrimary {
			cores = layout.shared
		}
		_, processID := t.cluster.GetState(node)
		t.require(scheduling.SetCores(processID, cores))
	}
}

// ownCoresMutex is held while the affinity of this process is narrowed.
var ownCoresMutex sync.Mutex

func runSlowMachine(t *trial) {
	cores, err := scheduling.ListCores()
	t.require(err)
	layout := newCoreLayout(cores, t.listPrimaryNodes())
	t.applyCoreLayout(layout)
	// A small load does not disturb the nodes, and other trials may share this process.
	if t.options.Rate >= maxRecordedRate {
		ownCoresMutex.Lock()
		defer ownCoresMutex.Unlock()
		t.require(scheduling.SetCores(os.Getpid(), layout.shared))
		defer func() { _ = scheduling.SetCores(os.Getpid(), layout.all) }() // The verifier also works on fewer cores.
	}
	t.sleep(t.options.WarmUp)
	healthyMs := getMedianP99Ms(t.observeSeconds(func() { t.sleep(t.options.FaultDuration) }))
	t.report.Details["healthy_p99_ms"] = healthyMs

	nodes := t.listPrimaryNodes()
	ordinary := nodes[len(nodes)-1]
	t.slowDownNode("ordinary", ordinary, layout, healthyMs, slowMachineP99Ms)
	t.slowDownNode("control_leader", kv.NodeID(t.fetchStatus(ordinary).ControlLeader), layout, healthyMs, slowMachineP99Ms)

	dead := t.selectFellowVoter(ordinary)
	t.failPrimaryNode(killFault, dead)
	degradedMs := getMedianP99Ms(t.observeSeconds(func() { t.sleep(t.options.FaultDuration) }))
	t.report.Details["dead_node_p99_ms"] = degradedMs
	t.slowDownNode("beside_dead_node", ordinary, layout, degradedMs, slowMachineBesideDeadP99Ms)
	t.startNodes(dead)
	t.applyCoreLayout(layout)
}

// slowDownNode runs busy loops on the cores of node for FaultDuration, and then observes its return. name prefixes the figures.
func (t *trial) slowDownNode(name string, node kv.NodeID, layout coreLayout, healthyMs, targetMs float64) {
	t.waitUntilLeading(node)
	slow := t.observeSeconds(func() {
		t.logf("taking CPU from node %d", node)
		start := t.getTime()
		stop, err := localcluster.StartBusyLoops(busyLoopsPerCore*len(layout.byNode[node]), layout.byNode[node])
		t.require(err)
		defer stop()
		handover := t.measureHandover(node, start)
		t.report.addTarget(name+"_handover_ms", toMilliseconds(handover), slowMachineHandoverMs)
		t.waitForStatus(node, "a longer wait for a core", func(status *pb.SiteStatus) bool {
			return slices.ContainsFunc(status.Nodes, func(own *pb.NodeStatus) bool { return kv.NodeID(own.Id) == node && own.CpuWaitUs >= minStarvedWaitUs })
		})
		t.sleep(t.options.FaultDuration - (t.getTime() - start))
	})
	returning := t.observeSeconds(func() {
		t.logf("node %d has its CPU again", node)
		t.waitUntilLeading(node)
		t.sleep(t.options.FaultDuration)
	})
	t.report.addTarget(name+"_worst_p99_ms", getWorstP99Ms(slow), targetMs)
	t.report.addTarget(name+"_settled_p99_ms", getMedianP99Ms(slow[min(settlingSecondCount, len(slow)):]), math.Round(settledP99Ratio*healthyMs))
	t.report.addTarget(name+"_return_worst_p99_ms", getWorstP99Ms(returning), targetMs)
	var missCount uint64
	for _, second := range slices.Concat(slow, returning) {
		missCount += second.MissCount
	}
	t.report.addTarget(name+"_miss_count", float64(missCount), 0)
}

// minStarvedWaitUs is far below the kernel's time slice, for which a thread waits behind a busy loop.
const minStarvedWaitUs = 200

// measureHandover returns when node, since start, has led nothing. It gives up after FaultDuration, because its peers may be as slow.
func (t *trial) measureHandover(node kv.NodeID, start time.Duration) time.Duration {
	observer := t.listPeers(node)[0]
	if state, _ := t.cluster.GetState(observer); state != localcluster.Running {
		observer = t.listPeers(node)[1]
	}
	for t.getTime()-start < t.options.FaultDuration {
		if t.fetchMetric([]kv.NodeID{node}, "leaders") == 0 && kv.NodeID(t.fetchStatus(observer).ControlLeader) != node {
			break
		}
		t.sleep(50 * time.Millisecond)
	}
	return t.getTime() - start
}

// observeSeconds returns the seconds of load that end while action runs.
func (t *trial) observeSeconds(action func()) []bench.Second {
	first := len(t.load.ListSeconds())
	action()
	return t.load.ListSeconds()[first:]
}

func listSortedP99Ms(seconds []bench.Second) []float64 {
	values := make([]float64, max(len(seconds), 1))
	for index, second := range seconds {
		values[index] = toMilliseconds(second.LatencyP99)
	}
	slices.Sort(values)
	return values
}

func getMedianP99Ms(seconds []bench.Second) float64 { return listSortedP99Ms(seconds)[len(seconds)/2] }

func getWorstP99Ms(seconds []bench.Second) float64 { return slices.Max(listSortedP99Ms(seconds)) }
