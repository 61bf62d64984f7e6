package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// listBenchArguments adds the defaults for the flags that extra lacks.
func listBenchArguments(extra ...string) []string {
	arguments := append([]string{"bench"}, extra...)
	for flag, value := range map[string]string{"--rate": "200", "--duration": "2s", "--warm-up": "0s", "--scale": "0.002", "--output": "json"} {
		if !slices.Contains(extra, flag) {
			arguments = append(arguments, flag, value)
		}
	}
	return arguments
}

func expectVerifiedReport(t *testing.T, output string) (report bench.Report) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(output), &report))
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
	c := commandLine{t: t, directory: filepath.Join(t.TempDir(), "cluster")}
	closeAtCleanup(t, c.directory)
	c.run("local", "up", "--shards", "8", "--standby-nodes", "1", "--memory", "256MiB")
	expectVerifiedReport(t, c.run(listBenchArguments("--workload", "freight-hot", "--rate", "30")...))
	expectVerifiedReport(t, c.run(listBenchArguments("--workload", "freight-scan", "--rate", "30")...))
	expectVerifiedReport(t, c.run(listBenchArguments("--workload", "freight-heavy", "--clients", "4")...))

	var outputs [2]string
	var group errgroup.Group
	for index := range outputs {
		group.Go(func() (err error) {
			outputs[index], err = c.tryRun(listBenchArguments("--namespace", "shared", "--generator-count", "2", "--generator-index", strconv.Itoa(index))...)
			return err
		})
	}
	require.NoError(t, group.Wait())
	if leader, follower := expectVerifiedReport(t, outputs[0]), expectVerifiedReport(t, outputs[1]); leader.CommitCount != follower.CommitCount {
		t.Errorf("the generators' reports differ:\n%s\n%s", leader, follower)
	}
	c.expectFailure("choose another namespace", listBenchArguments("--namespace", "shared")...)
}

// The benchmark is not told of the failover. An event runs it, so that it ends before the verification starts.
func TestBenchChecksHistoryAcrossForcedFailover(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{StandbyNodeCount: 1})
	c := commandLine{t: t, directory: cluster.Directory()}
	clientConfig, err := cluster.LoadClientConfig()
	require.NoError(t, err)
	store, err := workload.OpenClientStore(t.Context(), clientConfig, 1)
	require.NoError(t, err)
	defer store.Close()
	session, err := bench.NewSession(store, bench.Options{Workload: workload.Config{Name: "freight", Scale: 0.002, Seed: 1, Namespace: "observed"}})
	require.NoError(t, err)

	retryCommand := func(arguments ...string) (err error) {
		for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
			if _, err = c.tryRun(arguments...); err == nil {
				break
			}
		}
		return err
	}
	failOver := func(context.Context) error {
		return errors.Join(retryCommand("promote", "--force", "--allow-fewer-replicas"), retryCommand("rejoin"))
	}
	report, err := session.RunBenchmark(t.Context(), bench.Benchmark{
		Stage: bench.Stage{Rate: 200, Duration: 3 * time.Second}, Events: []bench.Event{{Offset: time.Second, Action: failOver}}, Observed: &clientConfig,
	})
	require.NoError(t, err)
	if !report.Verified || report.ForcedFailoverCount != 1 || report.RecordedOperationCount == 0 {
		t.Errorf("expected a verified history with one forced failover:\n%s", report)
	}
	// A second run must ignore the first one's promotion and reconciliation log.
	if second := expectVerifiedReport(t, c.run(listBenchArguments("--check-history")...)); second.ForcedFailoverCount != 0 || second.RecordedOperationCount == 0 {
		t.Errorf("expected a recorded history without a failover:\n%s", second)
	}
}

func TestBenchRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	c := commandLine{t: t, directory: t.TempDir()}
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
