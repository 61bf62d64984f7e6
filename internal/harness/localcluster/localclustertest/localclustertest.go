// Package localclustertest runs local clusters and the plimsoll binary in tests.
package localclustertest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/sys/slowtest"
)

const (
	// binaryVariable names a prebuilt binary to test, such as one built with -race.
	binaryVariable = "PLIMSOLL_TEST_BINARY"
	// Defaults that let several clusters run at once on a small machine.
	defaultShardCount = 8
	defaultMaxProcs   = 2
	defaultMemory     = 256 * config.MiB
	logTailBytes      = 4 << 10
)

// BuildBinary returns the path of plimsoll, built from this module once per test process.
// It marks t as a slow test.
func BuildBinary(t testing.TB) string {
	t.Helper()
	slowtest.Require(t)
	path, err := buildBinaryOnce()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildBinaryOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	output, err := exec.Command("go", "list", "-f", "{{.Module.Dir}}", "github.com/jinhai-freight/plimsoll/cmd/plimsoll").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	root := strings.TrimSpace(string(output))
	if err := statSources(root); err != nil {
		return "", err
	}
	// Test packages share one path, so that only the first of them links the binary.
	path := filepath.Join(root, "bin", "plimsoll-test")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	if output, err := exec.Command("go", "build", "-C", root, "-buildvcs=false", "-o", path, "./cmd/plimsoll").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build plimsoll: %w\n%s", err, output)
	}
	return path, nil
})

// statSources makes the binary's sources inputs of the test, so that `go test`
// does not reuse a cached result after they change.
func statSources(root string) error {
	var errs []error
	for _, directory := range []string{"api", "client", "cmd", "internal"} {
		errs = append(errs, filepath.WalkDir(filepath.Join(root, directory), func(path string, _ fs.DirEntry, err error) error {
			if err == nil && filepath.Ext(path) == ".go" {
				_, err = os.Stat(path)
			}
			return err
		}))
	}
	return errors.Join(errs...)
}

// Start returns a writable cluster that is closed when the test ends. Unless
// options say otherwise, it has 8 shards and small budgets. The test fails if a
// process crashes, and a failed test prints the end of each node's log.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	cluster := Create(t, options)
	if err := cluster.Up(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := cluster.WaitUntilStarted(t.Context()); err != nil {
		t.Fatal(err)
	}
	return cluster
}

// Create is Start without starting the nodes.
func Create(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	options.Binary = BuildBinary(t)
	options.ShardCount = cmp.Or(options.ShardCount, defaultShardCount)
	options.MaxProcs = cmp.Or(options.MaxProcs, defaultMaxProcs)
	options.Budgets.Memory = cmp.Or(options.Budgets.Memory, defaultMemory)
	cluster, err := localcluster.Create(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.CheckCrashes(); err != nil {
			t.Error(err)
		} else if t.Failed() {
			printLogs(t, cluster)
		}
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

func printLogs(t testing.TB, cluster *localcluster.Cluster) {
	for _, id := range cluster.NodeIDs() {
		if text, err := os.ReadFile(cluster.LogPath(id)); err == nil {
			t.Logf("end of the log of node %d:\n%s", id, text[max(0, len(text)-logTailBytes):])
		}
	}
}

// OpenClient returns an admin client of cluster that is closed when the test ends.
func OpenClient(t testing.TB, cluster *localcluster.Cluster) *client.Client {
	t.Helper()
	clientConfig, err := cluster.LoadClientConfig()
	if err != nil {
		t.Fatal(err)
	}
	database, err := client.Open(t.Context(), clientConfig)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { database.Close() })
	return database
}

// RunCommand runs plimsoll with arguments and returns its stdout. On a non-zero
// exit code, the error includes its stderr.
func RunCommand(t testing.TB, arguments ...string) (string, error) {
	t.Helper()
	return RunBinary(t, BuildBinary(t), arguments...)
}

// RunBinary is RunCommand with another build of plimsoll.
func RunBinary(t testing.TB, binary string, arguments ...string) (string, error) {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), binary, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		return stdout.String(), fmt.Errorf("plimsoll %s: %w\n%s", arguments[0], err, &stderr)
	}
	return stdout.String(), nil
}

// MustRunCommand is RunCommand for a command that must succeed.
func MustRunCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	stdout, err := RunCommand(t, arguments...)
	if err != nil {
		t.Fatalf("%v\n%s", err, stdout)
	}
	return stdout
}
