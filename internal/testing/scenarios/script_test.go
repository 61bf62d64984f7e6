package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// The exit codes of a script. Any other is a setup error.
const (
	exitCodeCorrect = 0
	exitCodeFault   = 1
)

var (
	expectedFailurePattern = regexp.MustCompile(`(?m)^# expected-failure: (.+)$`)
	intermittentPattern    = regexp.MustCompile(`(?m)^# intermittent: .+$`)
	exclusivePattern       = regexp.MustCompile(`(?m)^# exclusive: .+$`)
)

// script is one testdata/NAME/run.sh.
type script struct {
	name, path string
	// expectedFailure matches the result line of an open bug. It is nil for a fixed one.
	expectedFailure *regexp.Regexp
	// isIntermittent means that the open bug does not show in every run.
	isIntermittent bool
	// isExclusive means that no other script may run at the same time.
	isExclusive bool
}

func listScripts(t *testing.T) (scripts []script) {
	t.Helper()
	directory, err := filepath.Abs("testdata")
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "run.sh"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		parsed := script{name: filepath.Base(filepath.Dir(path)), path: path, isIntermittent: intermittentPattern.Match(source), isExclusive: exclusivePattern.Match(source)}
		if match := expectedFailurePattern.FindSubmatch(source); match != nil {
			parsed.expectedFailure, err = regexp.Compile(string(match[1]))
			require.NoError(t, err, path)
		}
		scripts = append(scripts, parsed)
	}
	return scripts
}

// checkResult returns an error unless the script behaved correctly or, for an open bug, failed in exactly that way.
func (s script) checkResult(exitCode int, resultLine string) error {
	switch {
	case exitCode == exitCodeCorrect && (s.expectedFailure == nil || s.isIntermittent):
		return nil
	case exitCode == exitCodeCorrect:
		return fmt.Errorf("the script passed: remove its expected-failure line and its known issue: %s", resultLine)
	case exitCode == exitCodeFault && s.expectedFailure != nil && s.expectedFailure.MatchString(resultLine):
		return nil
	default:
		return fmt.Errorf("exit code %d: %s", exitCode, resultLine)
	}
}

func TestOnlyTheDeclaredFailureIsTolerated(t *testing.T) {
	fixed, open := script{}, script{expectedFailure: regexp.MustCompile("starved")}
	intermittent := script{expectedFailure: open.expectedFailure, isIntermittent: true}
	const exitCodeSetupError = 2
	require.NoError(t, fixed.checkResult(exitCodeCorrect, "PASS"))
	require.Error(t, fixed.checkResult(exitCodeFault, "FAIL: starved"))
	require.NoError(t, open.checkResult(exitCodeFault, "FAIL: starved"))
	require.Error(t, open.checkResult(exitCodeFault, "FAIL: a commit is lost"))
	require.Error(t, open.checkResult(exitCodeSetupError, "ERROR: starved"))
	require.Error(t, open.checkResult(exitCodeCorrect, "PASS"))
	require.NoError(t, intermittent.checkResult(exitCodeCorrect, "PASS"))
}

func TestKnownIssuesNameEveryExpectedFailure(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/known-issues.md")
	require.NoError(t, err)
	for _, s := range listScripts(t) {
		isListed := regexp.MustCompile("`" + regexp.QuoteMeta(s.name) + "`").Match(page)
		require.Equal(t, s.expectedFailure != nil, isListed, "known-issues.md must name scenario %s exactly if it has an expected-failure line", s.name)
	}
}
