package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

func TestBoundsOfSeveralCallersFitSmallMemoryBudget(t *testing.T) {
	checkBounds := func(memory config.ByteSize) error {
		b := resolveBudgets(&config.Config{Budgets: config.Budgets{Memory: memory, WorkerCount: 1}}, config.Node{})
		if totalBytes := b.blockCacheBytes + b.workerBytes + b.requestBytes + b.responseBytes*reserveLimitPercent/100; totalBytes > int64(memory) {
			return fmt.Errorf("the bounds add up to %d MiB, above the budget of %v", totalBytes>>20, memory)
		}
		return nil
	}
	require.NoError(t, checkBounds(1024*config.MiB))
	knownissue.RequireFailure(t, "above the budget", checkBounds(512*config.MiB))
}
