package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/harness/demo"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

func TestDemoVerifiesAndCleansUp(t *testing.T) {
	temporaryDirectory := t.TempDir()
	var narration bytes.Buffer
	command := exec.CommandContext(t.Context(), localclustertest.BuildBinary(t), "demo", "--output", "json")
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory, "GOMAXPROCS=2")
	command.Stderr = &narration
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v\n%s", err, &narration)
	}
	var report demo.Report
	require.NoError(t, json.Unmarshal(output, &report))
	if !report.Verified || report.CommitCount == 0 || report.LostCommitCount == 0 || report.ReconciliationEntryCount < report.LostCommitCount {
		t.Errorf("unexpected report: %+v\n%s", report, &narration)
	}
	if entries, err := os.ReadDir(temporaryDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the demo left %v behind (error %v)", entries, err)
	}
}
