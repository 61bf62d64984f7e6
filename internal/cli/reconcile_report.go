package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

// settleReport writes the result of an apply or dismiss to stdout. It keeps no refusal in memory, because there can be millions.
type settleReport struct {
	*app
	output *bufio.Writer
	// settledText and refusedText follow "N entries".
	settledText, refusedText  string
	settledCount, failedCount int
	// firstFailures are repeated in the command's error.
	firstFailures []string
	lastProgress  time.Time
	// incompleteReason says why --all may have missed entries.
	incompleteReason string
}

// maxReportedFailures bounds the entries that the error names. If there are more, stdout has all.
const maxReportedFailures = 100

func newSettleReport(a *app, state pb.LostTransaction_State, isDryRun bool) *settleReport {
	verb := strings.ToLower(state.String())
	r := &settleReport{app: a, output: bufio.NewWriter(a.stdout), settledText: verb, refusedText: "were not " + verb, lastProgress: time.Now()}
	if isDryRun {
		r.settledText, r.refusedText = "would be "+verb, "would not be "+verb
	}
	return r
}

// recordResult counts the entry with the given ID. failure is empty if it was settled.
func (r *settleReport) recordResult(id, failure string) {
	if failure == "" {
		r.settledCount++
	} else {
		r.recordFailure(id + ": " + failure)
	}
	if time.Since(r.lastProgress) >= time.Second {
		r.lastProgress = time.Now()
		_ = r.output.Flush() // The last Flush returns the error again.
		r.reportProgress("%d entries done, %d refused", r.settledCount, r.failedCount)
	}
}

func (r *settleReport) recordFailure(line string) {
	if r.failedCount++; r.failedCount <= maxReportedFailures {
		r.firstFailures = append(r.firstFailures, line)
	}
	switch {
	case r.isJSON():
		prefix := ","
		if r.failedCount == 1 {
			prefix = `{"failures":[`
		}
		encoded, _ := json.Marshal(line) // Every string can be encoded.
		fmt.Fprintf(r.output, "%s%s", prefix, encoded)
	case r.failedCount == maxReportedFailures+1:
		fmt.Fprintf(r.output, "%s\n%s\n", strings.Join(r.firstFailures, "\n"), line)
	case r.failedCount > maxReportedFailures:
		fmt.Fprintln(r.output, line)
	}
}

// finish writes the counts, and returns the command's error. interruption is nil if every entry has a result.
func (r *settleReport) finish(interruption error) error {
	switch {
	case interruption != nil && r.failedCount == 0:
		return interruption
	case r.isJSON():
		if r.failedCount == 0 {
			fmt.Fprint(r.output, `{"failures":[`)
		}
		fmt.Fprintf(r.output, `],"settled_count":%d,"failed_count":%d}`+"\n", r.settledCount, r.failedCount)
	default:
		fmt.Fprintf(r.output, "%d entries %s.\n", r.settledCount, r.settledText)
	}
	var refusal, omission error
	if r.failedCount > maxReportedFailures {
		r.firstFailures = append(r.firstFailures, fmt.Sprintf("and %d more; stdout lists all", r.failedCount-maxReportedFailures))
	}
	if r.failedCount > 0 {
		refusal = fmt.Errorf("%d entries %s:\n  %s", r.failedCount, r.refusedText, strings.Join(r.firstFailures, "\n  "))
	}
	if r.incompleteReason != "" {
		omission = fmt.Errorf("--all may have missed lost transactions, because %s: see `plimsoll status`, and run the command again", r.incompleteReason)
	}
	return cmp.Or(r.output.Flush(), interruption, errors.Join(refusal, omission))
}
