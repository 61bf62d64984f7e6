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

func TestNodesOfOneHostShareItsMemoryByReplicas(t *testing.T) {
	deployment := &config.Config{Sites: []config.Site{{Name: "east", ReplicaCount: 3}, {Name: "west", ReplicaCount: 1}}}
	for _, host := range []string{"shared", "shared", "separate"} {
		for _, site := range deployment.Sites {
			deployment.Nodes = append(deployment.Nodes, config.Node{Site: site.Name, PeerAddress: host + ":1"})
		}
	}
	deployment.Nodes[5].PeerAddress = "alone:1"
	for index, expectedShare := range []float64{3.0 / 8, 1.0 / 8, 3.0 / 8, 1.0 / 8, 1, 1} {
		require.InDelta(t, expectedShare, computeReplicaShareOnHost(deployment, deployment.Nodes[index]), 1e-9, "node at index %d", index)
	}
}
