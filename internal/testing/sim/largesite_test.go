package sim

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/gateway/epochrelay"
)

func TestSeedsWithEpochRelays(t *testing.T) {
	options := Options{primaryNodeCount: 8, shardCount: 4, minRelayedNodeCount: 1}
	runSeeds(t, options, (*simulation).injectFaults, 24, relayedEpochCountName, mergedFetchCountName)
}

func TestSeedsInLargeSite(t *testing.T) {
	options := Options{primaryNodeCount: epochrelay.MinRelayedNodeCount + 1, shardCount: 200, reportsDiskUsage: true}
	runSeeds(t, options, (*simulation).injectFaults, 2, relayedEpochCountName, mergedFetchCountName)
}
