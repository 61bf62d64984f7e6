package sim

import (
	"runtime"
	"testing"
)

func TestSparesThatNeverStarted(t *testing.T) {
	runSeeds(t, Options{listsSpares: true}, (*simulation).injectFaults, min(max(3*runtime.GOMAXPROCS(0), 24), 60), unlistedSparesCountName+west)
}
