package drill

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// A random scenario lasts randomDurationFactor times FaultDuration.
const randomDurationFactor = 8

var randomScenarios = []Scenario{
	{
		Name: "random", Description: "overlapping node, disk and link faults in both sites, chosen by --seed", script: runRandomFaults,
		// A short log makes some of the returning nodes need a row diff.
		configure: func(options *localcluster.Options) {
			options.Budgets.LogRetention = cmp.Or(options.Budgets.LogRetention, config.MinLogRetention)
		},
	},
	{
		Name: "random-failover", Description: "the same between partitions of the three locations and changes of the primary", script: runRandomFailovers,
		configure: func(options *localcluster.Options) {
			options.StandbyReplicaCount = config.DefaultPrimaryReplicaCount
			options.HasWitness, options.AutoFailoverDelay = true, automaticDelay
		},
	},
}

// transientFaults lose no data, so any number of them may overlap.
var transientFaults = []nodeFault{
	killFault, killFault, pauseFault, partitionFault, outboundPartitionFault, inboundPartitionFault, stalledDiskFault,
	partialPartitionFault,
	slowDiskFault,
}

var diskFaults = []diskFault{wipeFault, oldDiskFault, randomCorruptionFault}

func runRandomFaults(t *trial) {
	for end := t.getTime() + randomDurationFactor*t.options.FaultDuration; t.getTime() < end; {
		t.runRandomRound()
	}
}

func runRandomFailovers(t *trial) {
	for end := t.getTime() + randomDurationFactor*t.options.FaultDuration; t.getTime() < end; {
		t.runRandomRound()
		t.waitUntilHealthy()
		t.waitForCommit()
		if t.random.IntN(2) == 0 {
			t.switchOver()
		} else {
			t.runForcedFailover(t.getLagLimit()/5 + t.drawDuration(t.getLagLimit()/2))
		}
	}
	for end := t.getTime() + randomDurationFactor*t.options.FaultDuration/2; t.getTime() < end; {
		t.runRandomRound()
		if t.random.IntN(3) > 0 {
			t.runRandomPartition()
		} else {
			t.runAutoFailover([]siteLoss{killSite, pauseSite}[t.random.IntN(2)])
		}
	}
}

func (t *trial) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(t.random.Int64N(int64(limit)))
}

// runRandomRound injects up to three overlapping faults and heals them. Half of
// the rounds begin before the nodes have recovered from the previous one.
func (t *trial) runRandomRound() {
	// Two thirds of the faults are on the primary.
	nodes := slices.Concat(t.cluster.NodeIDs(), t.listPrimaryNodes())
	isHealthy := t.random.IntN(2) == 0
	if isHealthy {
		t.waitUntilHealthy()
	}
	var heals []func()
	roundStart := t.getTime()
	if t.hasWitness() && t.random.IntN(3) == 0 {
		t.injectWitnessFault(witnessFaults[t.random.IntN(len(witnessFaults))])
		heals = append(heals, t.healWitness)
	}
	isFaulty := make(map[kv.NodeID]bool)
	for range 1 + t.random.IntN(3) {
		node, fault := nodes[t.random.IntN(len(nodes))], transientFaults[t.random.IntN(len(transientFaults))]
		switch choice := t.random.IntN(10); {
		case choice == 0:
			t.cutLink(t.random.IntN(2) == 0, t.random.IntN(2) == 0)
			isHealthy, heals = false, append(heals, func() { t.cutLink(false, false) })
			continue
		case isFaulty[node]:
			continue
		case choice <= 4 && isHealthy:
			// Damage is survivable only while all other replicas are intact.
			damage := diskFaults[t.random.IntN(len(diskFaults))]
			t.prepareDiskFault(damage, node)
			fault = damage.toNodeFault()
		}
		start := t.getTime()
		fault.inject(t, node)
		if peers := t.listPeers(node); isHealthy && t.findNode(node).Site == t.primarySite {
			// The site must get past one fault while it lasts. The last peer is outside a partial partition.
			t.measureResolution(start, peers[len(peers)-1])
		}
		isHealthy, isFaulty[node], heals = false, true, append(heals, func() { fault.heal(t, node) })
		t.sleep(t.drawDuration(t.options.FaultDuration / 4))
	}
	t.sleep(t.drawDuration(t.options.FaultDuration / 2))
	for _, index := range t.random.Perm(len(heals)) {
		heals[index]()
		t.sleep(t.drawDuration(t.options.FaultDuration / 8))
	}
	t.followUnplannedFailover(roundStart)
	if t.random.IntN(2) == 0 {
		t.measureResolution(t.getTime(), t.listPrimaryNodes()[0])
	}
}
