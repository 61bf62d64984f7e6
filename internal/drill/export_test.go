package drill

import "time"

// These scenarios must fail. Their tests are external, because drilltest imports this package.
var (
	RollbackScenario = Scenario{Name: "rollback", script: func(t *trial) {
		nodes := t.cluster.NodeIDs()
		t.killNodes(nodes...)
		for _, node := range nodes {
			t.require(t.cluster.SaveDisk(node))
		}
		t.startNodes(nodes...)
		t.waitUntilHealthy()
		for t.measureCommitRate(time.Second) == 0 {
		}
		// An operation that spans the rollback can make the history malformed, which ends its check before P1.
		t.stopRecorder()
		t.killNodes(nodes...)
		for _, node := range nodes {
			restoreDisk(t, node)
		}
		t.startNodes(nodes...)
	}}
	NoDamageScenario = Scenario{Name: "no-damage", script: newDiskScript(diskFault{damage: killFault.inject, logMessage: corruptionFault.logMessage})}
)
