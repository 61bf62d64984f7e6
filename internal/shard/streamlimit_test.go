package shard

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

func TestStreamHoldsCheckpointsOnlyWhileWritesOfAnySizeAreAccepted(t *testing.T) {
	const shipped kv.Timestamp = 7
	c := checkpointer{budgets: &budgets{deltaBytes: 1000 * kv.MaxTransactionBytes}}
	for c.budgets.usedDeltaBytes = 0; !c.budgets.isDeltaFull(); c.budgets.usedDeltaBytes += kv.MaxTransactionBytes {
		maxWriteBytes := c.budgets.getMaxWriteBytes()
		if isHeld := c.getStreamLimit(shipped) == shipped; isHeld != (maxWriteBytes == 0) {
			t.Fatalf("with deltas of %d bytes and a write limit of %d bytes, the stream holds checkpoints: %t", c.budgets.usedDeltaBytes, maxWriteBytes, isHeld)
		}
	}
}
