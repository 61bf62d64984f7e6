package e2e

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/internal/base/version"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
)

var (
	releaseBinary = flag.String("release-binary", "", "absolute `path` of the previous release, from scripts/build-previous-release.sh")
	originBinary  = flag.String("origin-binary", "", "absolute `path` of an older release that creates the deployment, which -release-binary then runs unfinalized")
	upgradeRate   = flag.Int("upgrade-rate", 500, "commits per second that each of the two clients of TestReleaseUpgradesUnderLoad offers")
)

// startRelease starts a local cluster with the previous release. It returns that binary's command line and this one's.
func startRelease(t *testing.T, flags ...string) (previous, current commandLine) {
	if *releaseBinary == "" {
		t.Skip("needs -release-binary")
	}
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	previous, current = commandLine{t: t, directory: directory, binary: *releaseBinary}, commandLine{t: t, directory: directory}
	closeAtCleanup(t, directory)
	// A node repairs what it takes for damage from its peers, which would hide a misread format.
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*")) // The pattern is valid.
		for _, path := range paths {
			log, err := os.ReadFile(path)
			require.NoError(t, err)
			for line := range strings.Lines(string(log)) {
				if strings.Contains(line, "level=ERROR") || strings.Contains(line, "panic") || strings.Contains(line, "not part of the peer protocol") {
					t.Errorf("%s has: %s", filepath.Base(path), line)
				}
			}
		}
	})
	origin := commandLine{t: t, directory: directory, binary: cmp.Or(*originBinary, *releaseBinary)}
	origin.run(append([]string{"local", "up", "--shards", "4", "--memory", "256MiB"}, flags...)...)
	if *originBinary != "" {
		origin.run("local", "kill", "east", "west")
		previous.run("local", "up")
	}
	return previous, current
}

// getReleaseVersion returns the deployment version of the cluster that startRelease starts.
func getReleaseVersion(t *testing.T) version.Deployment {
	if *releaseBinary == "" {
		t.Skip("needs -release-binary")
	}
	return commandLine{t: t, directory: t.TempDir(), binary: cmp.Or(*originBinary, *releaseBinary)}.getBinaryVersion()
}

func skipWithoutRollingUpgrade(t *testing.T) {
	if getReleaseVersion(t) < version.Oldest {
		t.Skip("the release has no rolling upgrade")
	}
}

func (c commandLine) getBinaryVersion() version.Deployment {
	build := runForJSON[struct {
		DeploymentVersion version.Deployment `json:"deployment_version"`
	}](c, "version")
	// The first release prints none.
	return max(build.DeploymentVersion, version.V1)
}

// runFreight repeats short benchmarks until isDone is set. No transaction may fail.
func (c commandLine) runFreight(name string, completedCount *atomic.Int64, isDone *atomic.Bool) error {
	for index := 0; !isDone.Load(); index++ {
		output, err := c.tryRun(listBenchArguments("--rate", fmt.Sprint(*upgradeRate), "--duration", "10s", "--namespace", fmt.Sprint(name, index))...)
		var report bench.Report
		if err == nil {
			err = json.Unmarshal([]byte(output), &report)
		}
		if completedCount.Add(1); err != nil || !report.Verified || report.MissCount > 0 {
			isDone.Store(true)
			return fmt.Errorf("the %s client: expected a verified run without misses (error %w):\n%s", name, err, output)
		}
	}
	return nil
}

func TestReleaseBelowOldestVersionRefusesRollingUpgrade(t *testing.T) {
	if getReleaseVersion(t) >= version.Oldest {
		t.Skip("the release has a rolling upgrade")
	}
	previous, current := startRelease(t, "--standby-nodes", "1", "--tls")
	historyScenario{commandLine: previous}.putInBothSites("common")
	// Node 4 has peers only in the other site.
	for _, node := range []string{"1", "4"} {
		previous.run("local", "kill", node)
		directory := filepath.Join(previous.directory, "data", "node-"+node)
		hashes := hashFiles(t, directory)
		current.expectFailure("stop all nodes of both sites", "start", "--node", node)
		require.Equal(t, hashes, hashFiles(t, directory))
		previous.run("local", "restart", node)
		previous.waitForOutput("", "status", "--check")
	}
	historyScenario{commandLine: previous}.putInBothSites("later")
	previous.waitForOutput("are equal", "verify")
}

// Release cf0baf1d ignores the fields of a reverse scan and of a range delete.
func TestReleaseRefusesRangeFeaturesWithUpgradeSteps(t *testing.T) {
	if getReleaseVersion(t) != version.V3 || (commandLine{t: t, directory: t.TempDir(), binary: *releaseBinary}).getBinaryVersion() != version.V3 {
		t.Skip("needs a deployment of cf0baf1d")
	}
	previous, current := startRelease(t, "--primary-nodes", "1", "--no-standby")
	previous.run("txn", "put row/1 first", "put row/2 second")
	current.expectFailure("has no reverse scans: upgrade all nodes", "scan", "row/", "--reverse")
	current.expectFailure("has no range deletes: upgrade all nodes", "delete", "--atomic", "--start", "row/", "--end", "row0")
	current.expectFailure("has no range deletes: upgrade all nodes", "txn", "put row/3 third", "delete-prefix row/")
	current.expectFailure("a key is empty", "put", "", "value")
	current.expectOutput("row/1\tfirst\nrow/2\tsecond\n", "scan")
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(data)
		return err
	}))
	return hashes
}

func TestReleaseStandbyIsPromotedWithoutFinalization(t *testing.T) {
	previous, current := startRelease(t, "--standby-replicas", "3")
	historyScenario{commandLine: previous}.putInBothSites("common")
	previous.run("local", "kill", "west", "east")
	current.run("local", "restart", "west")
	current.waitForOutput("is the primary", "promote", "--force", "--allow-unreported-loss")
	current.run("put", "later", "1")
	current.run("local", "restart", "east")
	current.waitForOutput("Done", "rejoin", "--site", "east")
	current.waitForOutput("are equal", "verify")
	current.expectOutput("common\t1\nlater\t1\n", "scan")
	current.waitForOutput("on both sites", "upgrade", "finalize")
	current.waitForOutput("No problems", "status", "--check", "--strict")
}

func TestReleaseCrashedUnderLoadMigratesWithoutEntries(t *testing.T) {
	previous, current := startRelease(t)
	var load errgroup.Group
	load.Go(func() error {
		_, err := previous.tryRun(listBenchArguments("--rate", "2000", "--duration", "12s")...)
		return err
	})
	time.Sleep(10 * time.Second)
	historyScenario{commandLine: previous}.putInBothSites("common")
	previous.run("local", "kill", "west")
	previous.run("put", "unshipped", "1")
	previous.run("local", "kill", "east")
	current.run("local", "restart", "west", "east")
	current.waitForOutput("on both sites", "upgrade", "finalize")
	_ = load.Wait() // The outage can make the benchmark fail.
	current.waitForOutput("1", "get", "--standby", "unshipped")
	current.waitForOutput("are equal", "verify")
	current.waitForOutput("No problems", "status", "--check", "--strict")
	require.Empty(t, current.run("reconcile", "export"))
}

// A standby below version 3 has no commit digests, so it continues by a refill.
func TestReleaseStandbyCatchesUpAfterForcedFinalization(t *testing.T) {
	previous, current := startRelease(t)
	statements := []string{"txn"}
	for index := range 32 {
		statements = append(statements, fmt.Sprintf("put key%d 1", index))
	}
	previous.run(statements...)
	historyScenario{commandLine: previous}.putInBothSites("common")
	previous.run("local", "kill", "west")
	previous.run("put", "key0", "unshipped")
	previous.run("local", "kill", "east")
	current.run("local", "restart", "east")
	// A site that starts alone waits for the other site's observers.
	current.run("standby", "suspend", "--allow-unreported-loss")
	current.run("standby", "resume")
	current.run("upgrade", "finalize", "--force")
	current.run("local", "restart", "west")
	current.waitForOutput("unshipped", "get", "--standby", "key0")
	current.waitForOutput("are equal", "verify")
	current.waitForOutput("No problems", "status", "--check", "--strict")
	require.Empty(t, current.run("reconcile", "export"))
}

func TestReleaseUpgradesUnderLoad(t *testing.T) {
	skipWithoutRollingUpgrade(t)
	previous, current := startRelease(t, "--standby-nodes", "2", "--tls")
	var completedCount atomic.Int64
	var isDone atomic.Bool
	var clients errgroup.Group
	clients.Go(func() error { return previous.runFreight("previous", &completedCount, &isDone) })
	clients.Go(func() error { return current.runFreight("current", &completedCount, &isDone) })
	stopClients := func() {
		isDone.Store(true)
		require.NoError(t, clients.Wait())
	}
	defer stopClients()
	// That is long enough for every replica to write a checkpoint.
	waitForBenchmarks := func() {
		expected := completedCount.Load() + 3
		waitUntil(t, func() (bool, string) {
			return completedCount.Load() >= expected || isDone.Load(), "the benchmarks do not finish"
		})
	}
	restartSequentially := func(c commandLine, nodes ...string) {
		for _, node := range nodes {
			c.run("local", "restart", node)
			current.waitForOutput("", "status", "--check")
		}
	}

	waitForBenchmarks()
	restartSequentially(current, "4", "1")
	current.waitForOutput("mixed versions", "status", "--check")
	current.expectFailure("mixed versions", "status", "--check", "--strict")
	current.expectFailure(fmt.Sprint("supports only deployment version ", previous.getBinaryVersion()), "upgrade", "finalize")
	restartSequentially(current, "2", "3", "5")
	waitForBenchmarks()
	restartSequentially(previous, "1", "2", "3", "4", "5")
	restartSequentially(current, "5", "4", "3", "2", "1")
	current.expectOutput(fmt.Sprintf("is %d on both sites", version.Latest), "upgrade", "finalize")
	current.waitForOutput("No problems", "status", "--check", "--strict")
	waitForBenchmarks()
	restartSequentially(current, "1", "4")
	stopClients()
	current.run("verify")

	current.run("local", "kill", "1")
	previous.expectFailure(fmt.Sprint("format version is ", version.Latest), "start", "--node", "1")
}

// advanceCommitTimes returns the export released with the commit times of the export current, which must be from earliest to their released values.
// A release has dated an entry by its last shard, which can be late. The current code takes the earliest of the same stored times.
func advanceCommitTimes(t *testing.T, released, current string, earliest time.Time) string {
	t.Helper()
	field := regexp.MustCompile(`"commit_time":"[^"]*"`)
	parseTime := func(match string) time.Time {
		parsed, err := time.Parse(`"commit_time":"`+time.RFC3339+`"`, match)
		require.NoError(t, err)
		return parsed
	}
	matches := field.FindAllString(current, -1)
	require.Len(t, matches, len(field.FindAllString(released, -1)))
	return field.ReplaceAllStringFunc(released, func(match string) string {
		replacement := matches[0]
		matches = matches[1:]
		if replacement != match {
			require.WithinRange(t, parseTime(replacement), earliest, parseTime(match))
		}
		return replacement
	})
}

func TestReleaseDataOpensAndItsCommandsWork(t *testing.T) {
	previous, current := startRelease(t, "--standby-replicas", "3")
	expectVerifiedReport(t, previous.run(listBenchArguments()...))
	timeBeforeLoss := time.Now().Add(-time.Second)
	previous.run("put", "account", "100")
	previous.run("verify")
	previous.run("local", "link", "--cut")
	previous.run("txn", "put invoice/1 due", "add account 1")
	previous.run("txn", "put invoice/2 due", "add account 10")
	previous.run("promote", "--force", "--site", "west")
	previous.run("local", "link", "--reset")
	previous.waitForOutput("Done", "rejoin", "--site", "east")
	// From version 2 on, the pending entries are a warning.
	previous.waitForOutput("", "status", "--check")
	backups := []string{filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")}
	previous.run("backup", backups[0])
	// A backup has no versions, on which these fields depend.
	versionFields := regexp.MustCompile(`"changed_(key_count|since_fork)":\w+`)
	exportEntries := func(c commandLine) string { return versionFields.ReplaceAllString(c.run("reconcile", "export"), "") }
	rows, entries := previous.run("export"), ""
	// A released node does not repeat a read of the log that it has refused during an election.
	waitUntil(t, func() (bool, string) {
		output, err := previous.tryRun("reconcile", "export")
		if err != nil {
			require.ErrorContains(t, err, "cannot reach a majority of the control group")
		}
		entries = versionFields.ReplaceAllString(output, "")
		return err == nil, fmt.Sprint(err)
	})
	if count := strings.Count(entries, "\n"); count != 2 {
		t.Fatalf("the reconciliation log has %d entries, expected 2", count)
	}
	// The previous release prints both, so that an added field is no difference.
	expectContents := func(c commandLine) {
		t.Helper()
		c.binary = previous.binary
		if c.run("export") != rows {
			t.Fatal("the rows differ from those of the previous release")
		}
		if actual := exportEntries(c); actual != entries {
			t.Fatalf("the reconciliation entries are:\n%sexpected:\n%s", actual, entries)
		}
	}

	previous.run("local", "kill", "east", "west")
	current.run("local", "up")
	entries = advanceCommitTimes(t, entries, exportEntries(current), timeBeforeLoss)
	expectContents(current)
	current.waitForOutput("on both sites", "upgrade", "finalize")
	current.waitForOutput("", "status", "--check")
	expectContents(current)
	previous.run("backup", backups[1])
	for _, backup := range backups {
		for _, binary := range []string{previous.binary, current.binary} {
			restored := commandLine{t: t, directory: filepath.Join(t.TempDir(), "restored")}
			closeAtCleanup(t, restored.directory)
			restored.run("local", "up", "--shards", "3", "--primary-nodes", "1", "--no-standby", "--memory", "256MiB")
			commandLine{t, restored.directory, binary}.run("restore", backup)
			expectContents(restored)
		}
	}

	// The entries create rows, so the previous release needs their IDs.
	application := []string{"reconcile", "apply"}
	for _, match := range regexp.MustCompile(`(?m)^\{"id":"([^"]+)"`).FindAllStringSubmatch(previous.run("reconcile", "export", "--pending"), -1) {
		application = append(application, match[1])
	}
	previous.run(application...)
	previous.expectOutput("111", "get", "account")
	previous.run("delete", "invoice/1")
	previous.expectOutput("invoice/2", "scan", "invoice/")
	previous.run("switchover")
	previous.waitForOutput("No problems", "status", "--check")
	previous.run("verify")
}
