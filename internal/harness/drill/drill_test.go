package drill_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/harness/checker"
	"github.com/jinhai-freight/plimsoll/internal/harness/drill"
	"github.com/jinhai-freight/plimsoll/internal/harness/drill/drilltest"
)

// TestRollbackOfAllDisksIsDetected shows that a drill can fail. No protocol survives this fault.
func TestRollbackOfAllDisksIsDetected(t *testing.T) {
	report, description := drilltest.RunSmallTrial(t, drill.RollbackScenario)
	index := slices.IndexFunc(report.Promises, func(result drill.PromiseResult) bool { return result.Promise == checker.Durability })
	violations := strings.Join(report.Promises[index].Violations, "\n")
	if report.Verified || !strings.Contains(violations, "freight: lost write") || !strings.Contains(violations, "absent from the final state") {
		t.Errorf("expected both workloads to report lost commits:\n%s", description)
	}
}

func TestFaultWithoutEffectFailsTheTrial(t *testing.T) {
	report, description := drilltest.RunSmallTrial(t, drill.NoDamageScenario)
	isKept := func(result drill.PromiseResult) bool { return result.Verdict == drill.Kept }
	if report.Verified || !strings.Contains(report.Error, "without logging") || slices.ContainsFunc(report.Promises, isKept) {
		t.Errorf("expected an error and no kept promise:\n%s", description)
	}
}
