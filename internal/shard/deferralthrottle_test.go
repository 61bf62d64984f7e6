package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferralEndsOnlyForFrequentWaits(t *testing.T) {
	const decisionCount = 100_000
	countDeferred := func(decisionsPerConflict int) (count int) {
		var throttle deferralThrottle
		for index := range decisionCount {
			if throttle.admitDecision() {
				if count++; index%decisionsPerConflict == 0 {
					throttle.recordWait()
				}
			}
		}
		return count
	}
	require.Equal(t, decisionCount, countDeferred(decisionsPerWait))
	require.Less(t, countDeferred(1), decisionCount/100)
	require.Greater(t, countDeferred(1), maxWaitBurstCount+1, "the deferral resumes")
}
