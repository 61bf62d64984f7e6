package sim

import (
	"runtime"
	"testing"
)

func TestLostHistory(t *testing.T) {
	options := Options{standbyShapes: []siteShape{{1, 1}, {2, 1}, {3, 3}}}
	for _, kind := range historyLossKinds {
		t.Run(kind.name, func(t *testing.T) {
			requiredCounts := []string{"exported entry"}
			if kind.name == recoveryKindName {
				requiredCounts = append(requiredCounts, "timeline by recovery")
			}
			script := func(s *simulation, p *process) { s.loseHistory(p, kind) }
			runSeeds(t, options, script, min(max(runtime.GOMAXPROCS(0), 8), 16), requiredCounts...)
		})
	}
}
