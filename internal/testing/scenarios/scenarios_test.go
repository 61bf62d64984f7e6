//go:build slow

package scenarios

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

const (
	repositoryRoot = "../../.."
	scriptTimeout  = 10 * time.Minute
	// fixedBugRunCount correct runs in a row show that an open bug is fixed. One does not,
	// because a trigger on real processes can miss its moment. A run that fails is never repeated.
	fixedBugRunCount = 3
)

// downloadDependencies fetches what the scripts build, because their namespaces have no network.
func downloadDependencies(t *testing.T) {
	for _, arguments := range [][]string{
		{"go", "mod", "download"},
		{"scripts/build-previous-release.sh", "4d6bfe6"},
		{"scripts/build-previous-release.sh", "148423d"},
		{"scripts/build-previous-release.sh", "cf0baf1d"},
		{"scripts/build-previous-release.sh", "4ec7aff2"},
		{"scripts/build-previous-release.sh", "36b4e663"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = repositoryRoot
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%v:\n%s", arguments, output)
	}
}

// runIsolated runs the script in its own network, mount and PID namespaces, so none of its processes outlives it.
func (s script) runIsolated(t *testing.T, binary string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	arguments := []string{"--net", "--pid", "--mount-proc", "--kill-child"}
	if os.Geteuid() != 0 {
		arguments = append(arguments, "--map-root-user")
	}
	// The first shell stays, as the process that reaps the nodes.
	command := exec.CommandContext(ctx, "unshare", append(arguments, "bash", "-c", `ip link set lo up || exit 2; bash "$0"; exit`, s.path)...)
	// The path is short, because that of a Unix socket has at most 108 bytes.
	directory, err := os.MkdirTemp("", "scenario")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	command.Dir, command.Env = repositoryRoot, append(os.Environ(), "PLIMSOLL_BINARY="+binary, "TMPDIR="+directory)
	text, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, "start unshare: %v", err)
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(text))
}

func TestScenarios(t *testing.T) {
	downloadDependencies(t)
	binary := localclustertest.BuildBinary(t)
	for _, s := range listScripts(t) {
		t.Run(s.name, func(t *testing.T) {
			if !s.isExclusive {
				t.Parallel()
			}
			if os.Getenv("CONTROL") == "1" {
				s.expectedFailure = nil
			}
			exitCode, output := s.runIsolated(t, binary)
			mustShowBug := s.expectedFailure != nil && !s.isIntermittent
			for runCount := 1; mustShowBug && exitCode == exitCodeCorrect && runCount < fixedBugRunCount; runCount++ {
				t.Log(output)
				exitCode, output = s.runIsolated(t, binary)
			}
			t.Log(output)
			require.NoError(t, s.checkResult(exitCode, output[strings.LastIndexByte(output, '\n')+1:]))
		})
	}
}
