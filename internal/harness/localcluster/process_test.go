package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// newTestProcess returns a handle to the process "test" in directory, as a separate program would get it.
func newTestProcess(t *testing.T, directory string) *process {
	for _, name := range []string{"run", "logs"} {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name), 0o755))
	}
	p := (&Cluster{directory: directory}).newProcess("test")
	t.Cleanup(func() { require.NoError(t, p.kill()) })
	return p
}

func TestAnotherProgramCanFindAndKillAProcess(t *testing.T) {
	directory := t.TempDir()
	parent, other := newTestProcess(t, directory), newTestProcess(t, directory)
	command := exec.Command("sleep", "600")
	require.NoError(t, parent.start(command, false))
	require.NoError(t, other.start(exec.Command("sleep", "600"), false))
	if pid := other.getPID(); pid != command.Process.Pid {
		t.Fatalf("found PID %d, expected the first child, %d", pid, command.Process.Pid)
	}
	require.NoError(t, other.kill())
	<-parent.reaped
	if parent.getPID() != 0 || parent.getCrashes() != nil || parent.hasExitedUnexpectedly() {
		t.Errorf("after a requested kill: PID %d, crashes %v", parent.getPID(), parent.getCrashes())
	}
}

func TestReusedPIDIsNeverSignalled(t *testing.T) {
	p := newTestProcess(t, t.TempDir())
	unrelated := exec.Command("sleep", "600")
	require.NoError(t, unrelated.Start())
	require.NoError(t, os.WriteFile(p.pidPath, fmt.Appendln(nil, unrelated.Process.Pid), 0o644))

	if err := p.signal(syscall.SIGKILL); !errors.Is(err, errNotRunning) {
		t.Errorf("got error %v, expected %v", err, errNotRunning)
	}
	require.NoError(t, p.kill())
	require.NoError(t, unrelated.Process.Signal(syscall.SIGTERM))
	if err := unrelated.Wait(); err == nil || !strings.Contains(err.Error(), "terminated") {
		t.Errorf("the unrelated process ended with %v, expected the test's own SIGTERM", err)
	}
}

func TestCrashIsReportedWithItsLog(t *testing.T) {
	for script, expected := range map[string]string{
		"echo 'panic: broken invariant'; seq 10000; exit 2": "panic: broken invariant",
		"kill -KILL $$": "signal: killed",
	} {
		p := newTestProcess(t, t.TempDir())
		require.NoError(t, p.start(exec.Command("sh", "-c", script), false))
		<-p.reaped
		if err := p.getCrashes(); err == nil || !strings.Contains(err.Error(), expected) || !p.hasExitedUnexpectedly() {
			t.Errorf("%q: got crashes %v, expected %q", script, err, expected)
		}
	}
}

func TestUsageAccumulatesAcrossRestarts(t *testing.T) {
	p := newTestProcess(t, t.TempDir())
	var previous Usage
	for _, iterationCount := range []int{50_000, 10_000} {
		script := fmt.Sprintf("i=0; while [ $i -lt %d ]; do i=$((i+1)); done", iterationCount)
		require.NoError(t, p.start(exec.Command("sh", "-c", script), false))
		<-p.reaped
		usage := p.getUsage()
		if usage.CPUTime <= previous.CPUTime {
			t.Fatalf("CPU time went from %v to %v", previous.CPUTime, usage.CPUTime)
		}
		previous = usage
	}
}

func TestConcurrentClustersGetDisjointPorts(t *testing.T) {
	const clusterCount, nodeCount, preferredPort = 16, 30, 20000
	var owners sync.Map
	var group sync.WaitGroup
	for cluster := range clusterCount {
		group.Go(func() {
			ports, sockets, err := allocatePorts(nodeCount, preferredPort)
			if err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(sockets.release)
			for id := ports.getMaxNodeID(); id > 0; id-- {
				if owner, isTaken := owners.LoadOrStore(ports.getAddress(id, peerPort), cluster); isTaken {
					t.Errorf("clusters %d and %d share %s", owner, cluster, ports.getAddress(id, peerPort))
				}
			}
		})
	}
	group.Wait()
}

func TestCreateLeavesExistingFilesAlone(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "data")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	if _, err := Create(t.Context(), Options{Directory: directory}); err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Errorf("got error %v", err)
	}
	_, err := os.Stat(path)
	require.NoError(t, err)
}

func TestNewerFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, stateFileName), []byte(`{"format_version": 2}`), 0o644))
	if _, err := Open(directory, ""); err == nil || !strings.Contains(err.Error(), "format_version 2") {
		t.Errorf("got error %v, expected one that names the format version", err)
	}
}
