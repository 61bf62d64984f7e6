package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/testing/knownissue"
)

func TestLargeCommitsArePacedBesideCallerAboveBaseQuota(t *testing.T) {
	const mediumBytes, largeBytes, largeCount = 20_000, 1 << 20, 64
	// startLargeCommits returns an error unless the pacer delays one of them, in the period after mediumCount commits of another caller.
	startLargeCommits := func(mediumCount int) error {
		var pacer writePacer
		medium, large := &Call{caller: pacer.callers.GetCaller("billing"), byteCount: mediumBytes}, &Call{caller: pacer.callers.GetCaller("customs"), byteCount: largeBytes}
		for range mediumCount {
			medium.caller.RequestCount.Add(1)
			pacer.tryAcquire(medium)
		}
		pacer.advanceClock(time.Unix(0, int64(pacingPeriod)), pacingPeriod)
		for range largeCount {
			if !pacer.tryAcquire(large) {
				return nil
			}
		}
		return fmt.Errorf("none of %d large commits was paced beside %d commits of %d bytes", largeCount, mediumCount, mediumBytes)
	}
	requireEqual(t, "the result below the base quota", startLargeCommits(minQuotaBytes/mediumBytes), nil)
	knownissue.RequireFailure(t, "none of 64 large commits was paced", startLargeCommits(2*minQuotaBytes/mediumBytes))
}
