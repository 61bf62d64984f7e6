package sim

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

func TestRollingUpgrades(t *testing.T) {
	for initialVersion := version.Oldest; initialVersion < version.Latest; initialVersion++ {
		t.Run(fmt.Sprintf("from version %d", initialVersion), func(t *testing.T) {
			options := Options{initialBinaryVersion: initialVersion}
			runSeeds(t, options, (*simulation).injectFaultsDuringUpgrade, min(100, 10*runtime.GOMAXPROCS(0)), upgradeCountName)
		})
	}
}
