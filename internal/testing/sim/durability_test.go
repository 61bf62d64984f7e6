package sim

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func TestDurableCommits(t *testing.T) {
	runSeeds(t, Options{hasDurability: true}, (*simulation).injectFaults, 40,
		"commit with DURABILITY_STANDBY", "commit with DURABILITY_PRIMARY", "read of a durable row", "deferred wait for the standby")
}

func TestDurableCommitsWithAutoFailover(t *testing.T) {
	options := Options{hasDurability: true, hasWitness: true, standbyShapes: leaseShapes, autoFailoverDelay: timing.MinAutoFailoverDelay}
	runSeeds(t, options, (*simulation).injectSiteLosses, 16, autoFailoverCountName, "state under a limit that has returned after waived commits")
}
