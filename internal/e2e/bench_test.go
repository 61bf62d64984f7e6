package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/bench"
	"github.com/jinhai-freight/plimsoll/internal/localcluster/localclustertest"
)

func listBenchArguments(extra ...string) []string {
	return append([]string{"bench", "--rate", "200", "--duration", "2s", "--warm-up", "0s", "--scale", "0.002", "--output", "json"}, extra...)
}

func expectVerifiedReport(t *testing.T, output string) (report bench.Report) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(output), &report))
	if !report.Verified || report.VerifiedRowCount == 0 {
		t.Errorf("expected a verified run:\n%s", report)
	}
	return report
}

func TestBenchVerifiesAcrossNodeFailuresAndCleansUp(t *testing.T) {
	t.Parallel()
	dataParent, profileDirectory := t.TempDir(), t.TempDir()
	expectVerifiedReport(t, localclustertest.MustRunCommand(t, listBenchArguments("--shards", "8", "--standby-nodes", "1", "--memory", "256MiB",
		"--tls", "--kill-node-at", "1s", "--crash-all", "--data-parent", dataParent, "--profile-dir", profileDirectory)...))
	if entries, err := os.ReadDir(dataParent); err != nil || len(entries) > 0 {
		t.Errorf("bench left %v behind (error %v)", entries, err)
	}
	for _, name := range []string{"generator.cpu.pprof", "west-node4.cpu.pprof"} {
		if info, err := os.Stat(filepath.Join(profileDirectory, name)); err != nil || info.Size() == 0 {
			t.Errorf("profile %s is missing or empty (error %v)", name, err)
		}
	}
}

func TestBenchOnRunningCluster(t *testing.T) {
	t.Parallel()
	c := commandLine{t, filepath.Join(t.TempDir(), "cluster")}
	closeAtCleanup(t, c.directory)
	c.run("local", "up", "--shards", "8", "--standby-nodes", "1", "--memory", "256MiB")
	expectVerifiedReport(t, c.run(listBenchArguments("--workload", "freight-hot", "--rate", "30")...))
	expectVerifiedReport(t, c.run(listBenchArguments("--workload", "freight-heavy", "--clients", "4")...))

	var outputs [2]string
	var group errgroup.Group
	for index := range outputs {
		group.Go(func() (err error) {
			outputs[index], err = c.tryRun(listBenchArguments("--namespace", "shared", "--generator-count", "2", "--generator-index", strconv.Itoa(index))...)
			return err
		})
	}
	requireNoError(t, group.Wait())
	if leader, follower := expectVerifiedReport(t, outputs[0]), expectVerifiedReport(t, outputs[1]); leader.CommitCount != follower.CommitCount {
		t.Errorf("the generators' reports differ:\n%s\n%s", leader, follower)
	}
	c.expectFailure("choose another namespace", listBenchArguments("--namespace", "shared")...)
}

func TestBenchRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	c := commandLine{t, t.TempDir()}
	for flags, expected := range map[string]string{
		"--workload tpcc":     "freight, freight-hot, freight-heavy",
		"--rate -1":           "--rate must be",
		"--rate NaN":          "--rate must be",
		"--scale 0":           "scale must be",
		"--duration 0s":       "--duration",
		"--namespace a{b}":    "namespace must be",
		"--generator-index 1": "--generator-index",
		"--generator-count 2": "needs --namespace",
		"--kill-node-at 5s":   "below --duration",
		"--shards 8":          "--shards describes a new cluster",
	} {
		c.expectFailure(expected, listBenchArguments(strings.Fields(flags)...)...)
	}
}
