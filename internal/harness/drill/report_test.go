package drill

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
)

func TestCombinedReportHasTheWorstFigures(t *testing.T) {
	newReport := func(stallMs, promotionMs, rate float64) Report {
		report := Report{Report: bench.Report{Verified: true, LongestStallMs: stallMs, CommitsPerSecond: rate}, PromotionMs: &promotionMs, LostCommitCount: new(3.0)}
		report.addTarget("promotion_ms", promotionMs, promotionTargetMs)
		return report
	}
	reports := []Report{newReport(900, 200, 1000), newReport(100, 1500, 990), newReport(300, 400, 800)}
	text, err := json.Marshal(combineReports(reports))
	if err != nil {
		t.Fatal(err)
	}
	summary, _, _ := strings.Cut(string(text), "trial_reports")
	for _, expected := range []string{
		`"verified":true`, `"longest_stall_ms":900`, `"promotion_ms":1500`, `"commits_per_second":800`, `"lost_commit_count":3`, `"value":1500,"limit":1000,"met":false`,
	} {
		if !strings.Contains(summary, expected) {
			t.Errorf("the report lacks %s: %s", expected, summary)
		}
	}
	if reports[2].Verified = false; combineReports(reports).Verified {
		t.Error("the report is verified although the last trial failed")
	}
}
