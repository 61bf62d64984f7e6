package sim

import (
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/base/timing"
)

func TestSeedsAtLargestIntervalScale(t *testing.T) {
	runSeeds(t, Options{minIntervalScale: timing.MaxIntervalScale, watchesFeed: true}, (*simulation).injectFaults, 100)
}
