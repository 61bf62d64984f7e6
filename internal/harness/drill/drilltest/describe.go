package drilltest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/harness/drill"
)

// A failure message starts with its cause and is short, because CI truncates long output.
const (
	maxStepCount    = 25
	maxLogLineCount = 5
	maxLineLength   = 240
)

var loadLinePattern = regexp.MustCompile(`^(load|verify): |commits/s`)

func describeVerdict(report drill.Report) string {
	text := fmt.Sprintf("verified: %t, recorded operations: %d, error: %q\n", report.Verified, report.RecordedOperationCount, report.Error)
	for _, result := range report.Promises {
		for _, violation := range result.Violations {
			text += fmt.Sprintf("%s is broken: %s\n", result.Promise, violation)
		}
	}
	return text
}

// describeSteps returns the end of the progress output, without the load generator's lines.
func describeSteps(progress string) string {
	return "last steps:\n" + selectLastLines(progress, maxStepCount, func(line string) bool { return !loadLinePattern.MatchString(line) })
}

// describeNodeLogs returns the last warnings and errors in the logs that a failed trial has left in directory.
func describeNodeLogs(directory string) (text string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*", "logs", "node-*.log")) // The only error is a malformed pattern.
	for _, path := range paths {
		log, err := os.ReadFile(path)
		if err != nil {
			return text + err.Error()
		}
		text += filepath.Base(path) + ":\n" + selectLastLines(string(log), maxLogLineCount, func(line string) bool { return !strings.Contains(line, "INFO") })
	}
	return text
}

// selectLastLines returns the last lineCount lines of text for which isSelected holds.
func selectLastLines(text string, lineCount int, isSelected func(line string) bool) string {
	lines := slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return line == "" || !isSelected(line) })
	var result strings.Builder
	for _, line := range lines[max(0, len(lines)-lineCount):] {
		fmt.Fprintf(&result, "  %.*s\n", maxLineLength, line)
	}
	return result.String()
}
