package drill

import (
	"fmt"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

var witnessScenarios = []Scenario{
	{
		Name: "lose-witness", Description: "kill, pause, cut off and wipe the witness, and give it an old disk", script: runLoseWitness,
		configure: func(options *localcluster.Options) {
			configureMemoryBudget(options)
			configureWitness(options)
		},
	},
	{
		Name: "suspend-with-witness", Description: "suspend-standby with a witness: reads go on, and no override is needed",
		script: runSuspendStandby, configure: configureWitness,
	},
	{
		Name: "split-brain-witness", Description: "split-brain with a witness that both sites reach",
		script: runSplitBrain, configure: configureWitness,
	},
	{
		Name: "switchover-witness", Description: "switchover-broken-link with a witness, measuring resolution during the outage",
		script: runBrokenSwitchover, configure: configureWitness,
	},
}

func configureWitness(options *localcluster.Options) { options.HasWitness = true }

func (t *trial) hasWitness() bool { return t.cluster.Config().Witness != nil }

// getMaxLeaseWait returns how long a promotion may wait for the old primary's read lease.
func (t *trial) getMaxLeaseWait() time.Duration {
	if t.hasWitness() {
		return timing.ComputeMaxLeaseWait(min(t.getLagLimit(), timing.WitnessLeaseDuration))
	}
	return timing.ComputeMaxLeaseWait(t.getLagLimit())
}

// witnessFault makes the witness unreachable from both sites, until healWitness.
type witnessFault struct {
	description string
	inject      func(*trial) error
}

var witnessFaults = []witnessFault{
	{"killing", func(t *trial) error { return t.cluster.Kill(kv.WitnessNode) }},
	{"pausing", func(t *trial) error { return t.cluster.Pause(kv.WitnessNode) }},
	{"cutting off", func(t *trial) error { return t.setWitnessCut(true) }},
	{"wiping", func(t *trial) error { return t.cluster.Wipe(kv.WitnessNode) }},
	{"restoring the first disk of", func(t *trial) error { return t.cluster.RestoreDisk(kv.WitnessNode) }},
}

func (t *trial) injectWitnessFault(fault witnessFault) {
	if !t.hasSavedWitnessDisk {
		t.hasSavedWitnessDisk = true
		t.require(t.cluster.SaveDisk(kv.WitnessNode))
	}
	t.logf("%s the witness", fault.description)
	t.require(fault.inject(t))
}

func (t *trial) healWitness() {
	t.logf("repairing the witness")
	t.require(t.setWitnessCut(false))
	t.require(t.cluster.StartNodes(t.ctx, kv.WitnessNode))
}

func (t *trial) setWitnessCut(isCut bool) error {
	_, err := t.cluster.UpdateLink(t.ctx, func(link *localcluster.Link) {
		link.EastToWitness.IsCut, link.WitnessToEast.IsCut = isCut, isCut
		link.WestToWitness.IsCut, link.WitnessToWest.IsCut = isCut, isCut
	})
	return err
}

// waitForWitness waits until every node reports that the witness votes, or that it does not.
func (t *trial) waitForWitness(isVoting bool) {
	for _, node := range append(t.listPrimaryNodes(), t.listStandbyNodes()...) {
		t.waitForStatus(node, fmt.Sprintf("a witness whose voting is %t", isVoting), func(status *pb.SiteStatus) bool {
			return health.IsWitnessVoting(status.Witness) == isVoting
		})
	}
}

func (t *trial) countLagRefusals() float64 {
	return t.fetchMetric(t.listPrimaryNodes(), "throttled_requests_total", "lag")
}

func runLoseWitness(t *trial) {
	refusalsBefore := t.countLagRefusals()
	t.runProbed(func() {
		for index, fault := range witnessFaults {
			t.injectWitnessFault(fault)
			t.waitForWitness(false)
			if index == 0 {
				// No lease or limit may depend on the witness.
				t.sleep(t.getLagLimit() + t.options.FaultDuration)
			}
			t.waitForCommit()
			t.healWitness()
			t.waitForWitness(true)
		}
	})
	t.report.addTarget("refusals_without_witness", t.countLagRefusals()-refusalsBefore, 0)
}
