package reconcile_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
)

func TestRestoredEntryIsExportedAndAppliedFirst(t *testing.T) {
	t.Parallel()
	// The first failover raises the source's timestamps above the target's.
	source, directory := startWithLostScripts(t), t.TempDir()
	source.loseCommits(localcluster.West, localcluster.East, func() { source.runScript("put order first") })
	source.runCommand("backup", directory)

	c := startCluster(t, localcluster.Options{PrimaryNodeCount: 1, StandbyNodeCount: 1, ShardCount: 2, LagLimit: time.Minute})
	c.runCommand("restore", directory)
	c.runCommand("verify")
	c.loseCommits(localcluster.East, localcluster.West, func() { c.runScript("put order second") })
	lines := slices.Collect(strings.Lines(c.runCommand("reconcile", "export")))
	if len(lines) != 2 || !strings.Contains(lines[0], `"first"`) {
		t.Fatalf("the export is %q, expected the restored entry and then the other", lines)
	}
	if rest := c.runCommand("reconcile", "export", "--after", source.listEntries()[0].Id); rest != lines[1] {
		t.Errorf("the export after the restored entry is %q, expected %q", rest, lines[1])
	}
	c.runCommand("reconcile", "apply", "--ids-from", c.writePendingIDs(), "--include-inserts", "--overwrite")
	c.requireValues(map[string]string{"order": "second"})
}
