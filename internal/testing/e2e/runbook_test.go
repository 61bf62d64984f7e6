package e2e

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

const runbookCommandTimeout = 90 * time.Second

// runbookStep is a command of a console block, and the output lines shown below it.
type runbookStep struct {
	command        string
	expectedOutput []string
}

func parseRunbookSteps(section string) []runbookStep {
	var steps []runbookStep
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)\n```").FindAllStringSubmatch(section, -1) {
		for line := range strings.SplitSeq(block[1], "\n") {
			if command, isCommand := strings.CutPrefix(line, "$ "); isCommand {
				steps = append(steps, runbookStep{command: command})
			} else {
				last := &steps[len(steps)-1]
				last.expectedOutput = append(last.expectedOutput, line)
			}
		}
	}
	return steps
}

// TestRunbooks runs each section of the runbooks on a cluster of its own.
func TestRunbooks(t *testing.T) {
	text, err := os.ReadFile("../../../docs/operate/runbooks.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, section := range strings.Split(string(text), "\n## ")[1:] {
		title, _, _ := strings.Cut(section, "\n")
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			steps := parseRunbookSteps(section)
			if len(steps) == 0 {
				t.Fatal("the section has no commands")
			}
			cluster, workingDirectory := localclustertest.Start(t, localcluster.Options{}), t.TempDir()
			for _, step := range steps {
				step.run(t, cluster.Directory(), workingDirectory)
			}
		})
	}
}

func (step runbookStep) run(t *testing.T, clusterDirectory, workingDirectory string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), runbookCommandTimeout)
	defer cancel()
	const definition = `binary=$1 directory=$2; plimsoll() { "$binary" --dir "$directory" "$@"; }; `
	command := exec.CommandContext(ctx, "sh", "-c", definition+step.command, "sh", localclustertest.BuildBinary(t), clusterDirectory)
	command.Dir, command.WaitDelay = workingDirectory, time.Second
	output, err := command.CombinedOutput()
	mustFail := slices.ContainsFunc(step.expectedOutput, func(line string) bool { return strings.HasPrefix(line, "Error:") })
	if (err != nil) != mustFail {
		t.Fatalf("%s\nreturned error %v, and printed:\n%s", step.command, err, output)
	}
	pattern := ""
	for _, line := range step.expectedOutput {
		pattern += "(?s:.*)^" + strings.ReplaceAll(regexp.QuoteMeta(line), regexp.QuoteMeta("..."), ".*") + "$"
	}
	if !regexp.MustCompile("(?m)" + pattern).Match(output) {
		t.Fatalf("%s\nprinted:\n%s\nexpected these lines:\n%s", step.command, output, strings.Join(step.expectedOutput, "\n"))
	}
}
