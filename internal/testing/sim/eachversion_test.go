package sim

import (
	"fmt"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// runAtEachVersion is for rules that leases and observers make redundant in a test at version 4, but not at version 3.
func runAtEachVersion(t *testing.T, test func(*testing.T, version.Deployment)) {
	t.Parallel()
	for deploymentVersion := version.V3; deploymentVersion <= version.Latest; deploymentVersion++ {
		t.Run(fmt.Sprintf("version %d", deploymentVersion), func(t *testing.T) { test(t, deploymentVersion) })
	}
}
