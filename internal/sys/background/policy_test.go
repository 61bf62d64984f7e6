package background

import (
	"math"
	"testing"
	"time"
)

func TestCoreLimitFollowsLoopsAndDemand(t *testing.T) {
	var policy Policy
	var limit float64
	for _, phase := range []struct {
		name                            string
		loopCoreCount, demand, expected float64
	}{
		{"idle loops", 0, 0, 8},
		{"busy loops and few jobs", 2, 0.1, 0.8},
		{"twice the mean demand", 2, 0.6, 1.2},
		{"few jobs again", 2, 0.1, 0.8},
		{"a backlog of jobs", 2, 8, 2},
		{"a backlog beside less busy loops", 1, 8, 5},
	} {
		for range 15 {
			limit = policy.UpdateCoreLimit(8, Usage{
				Interval: time.Second, LoopTime: time.Duration(phase.loopCoreCount * 1e9), JobTime: time.Duration(min(phase.demand, limit) * 1e9),
			})
		}
		if math.Abs(limit-phase.expected) > 0.1 {
			t.Errorf("%s: the limit is %.2f cores after 15 s, expected %.1f", phase.name, limit, phase.expected)
		}
	}
}
