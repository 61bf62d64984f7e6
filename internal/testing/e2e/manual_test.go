package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

func TestGettingStartedCommandsRun(t *testing.T) {
	var script strings.Builder
	for _, block := range shellBlockPattern.FindAllStringSubmatch(readFile(t, "../../../docs/start/getting-started.md"), -1) {
		script.WriteString(block[1])
	}
	directory := t.TempDir()
	closeAtCleanup(t, filepath.Join(directory, "plimsoll-data"))
	require.NoError(t, os.Symlink(localclustertest.BuildBinary(t), filepath.Join(directory, "plimsoll")))

	shell := exec.CommandContext(t.Context(), "sh", "-exc", script.String())
	shell.Dir = directory
	shell.Env = append(os.Environ(), "PATH="+directory+string(os.PathListSeparator)+os.Getenv("PATH"), "GOMAXPROCS=2")
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, value := range []string{"booked", "500", "delivered"} {
		if !strings.Contains(string(output), "\n"+value+"\n") {
			t.Errorf("no get printed %q:\n%s", value, output)
		}
	}
}
