package sim

import (
	"fmt"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
)

// runAtEachVersion runs test at every deployment version that a node supports.
func runAtEachVersion(t *testing.T, test func(*testing.T, version.Deployment)) {
	t.Parallel()
	for deploymentVersion := version.Oldest; deploymentVersion <= version.Latest; deploymentVersion++ {
		t.Run(fmt.Sprintf("version %d", deploymentVersion), func(t *testing.T) { test(t, deploymentVersion) })
	}
}
