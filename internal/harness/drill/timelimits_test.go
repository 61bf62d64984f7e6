//go:build slow

package drill_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/drill"
	"github.com/jinhai-freight/plimsoll/internal/harness/drill/drilltest"
)

// TestTimeLimits runs drills with the probe's default timeout, and allows no repeated switchover
// and no refusal after the loss of the witness, the standby or one of its nodes. Each needs four idle cores.
func TestTimeLimits(t *testing.T) {
	scenarios := []drill.Scenario{drill.OrphansAtDefaultLagLimitScenario}
	for _, name := range []string{
		"rolling-restart", "rereplication", "slow-refill", "pinned-snapshots", "large-reads", "large-writes", "invalid-requests",
		"low-disk-restart", "restart-standby-node", "remove-standby-node", "auto-suspend", "switchover", "lose-witness", "lose-standby-site",
		"lose-standby-node", "lose-standby-node-refill",
	} {
		scenario, err := drill.FindScenario(name)
		require.NoError(t, err)
		scenarios = append(scenarios, scenario)
	}
	for _, scenario := range scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			report, description := drilltest.RunTrial(t, scenario, 0)
			require.True(t, report.Verified, description)
			for _, target := range report.Targets {
				isRequired := target.Name == "switchover_refusal_count" || strings.HasPrefix(target.Name, "refusals_without_") ||
					target.Name == "refusals_for_standby" && strings.HasPrefix(scenario.Name, "lose-standby-node")
				require.False(t, isRequired && !target.IsMet, description)
			}
		})
	}
}
