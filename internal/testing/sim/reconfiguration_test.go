package sim

import (
	"runtime"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

func TestRollingUpgrades(t *testing.T) {
	options := Options{initialBinaryVersion: version.Oldest}
	runSeeds(t, options, (*simulation).injectFaultsDuringUpgrade, min(100, 10*runtime.GOMAXPROCS(0)), upgradeCountName)
}
