//go:build slow

package drill

import (
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

// OrphansAtDefaultLagLimitScenario is orphaned-prepares without orphanLagLimit, which only a large PreparedCount needs.
var OrphansAtDefaultLagLimitScenario = Scenario{
	Name: "orphaned-prepares", script: runOrphanedPrepares,
	configure: func(options *localcluster.Options) { options.LagLimit = timing.DefaultLagLimit },
}
