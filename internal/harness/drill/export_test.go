package drill

import (
	"context"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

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
		lostTimestamp := t.fetchTimestamp()
		t.killNodes(nodes...)
		for _, node := range nodes {
			restoreDisk(t, node)
		}
		t.startNodes(nodes...)
		// After a restore of both sites, no arbiter can exclude that the originals run.
		t.waitUntil("the override for the restored sites", func(context.Context) error {
			_, err := t.tryProcedure(t.primarySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_SUSPEND_STANDBY, AllowUnreportedLoss: true})
			return err
		})
		t.runProcedure(t.primarySite, &pb.ProcedureRequest{Kind: pb.ProcedureKind_RESUME_STANDBY})
		t.waitUntilLimitEnforced()
		// A client never reads the standby below a timestamp that it has seen. Each control term skips a range of epochs.
		for t.fetchTimestamp() <= lostTimestamp {
			t.killNodes(t.listPrimaryNodes()...)
			t.startNodes(t.listPrimaryNodes()...)
		}
	}}
	NoDamageScenario = Scenario{Name: "no-damage", script: newDiskScript(diskFault{damage: killFault.inject, logMessage: corruptionFault.logMessage})}
)
