package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// Binaries that announce version 2 make a new primary choose that version.
func TestStoredVersion2RunsAtOldestVersion(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 1, initialBinaryVersion: version.V2, standbyShapes: []siteShape{{3, 3}}}
	require.NoError(t, checkScriptAlone(options, func(s *simulation, p *process) {
		requireStoredVersion := func(keyPrefix string, expected version.Deployment) {
			s.requirePut(p, s.machines[0], s.findKeyOfFirstShard(paddingPrefix+keyPrefix))
			p.sleep(2 * time.Second)
			for _, state := range s.monitor.siteStates {
				if state.DeploymentVersion != uint32(expected) {
					s.fail("deployment version", "site %q stores version %d, expected %d", state.Site, state.DeploymentVersion, expected)
				}
			}
		}
		requireStoredVersion("a", version.V2)
		for _, m := range s.machines {
			m.installLatestBinary()
		}
		requireStoredVersion("b", version.Oldest)
	}))
}
