package acceptance

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

const (
	// recoveriesPerBackupCrash lets the backup process live through most faults.
	recoveriesPerBackupCrash = 4
	randomRestoreCount       = 2
	maxForkRestoreCount      = 2
)

// continuousBackup is the `backup --continuous` process of a run.
type continuousBackup struct {
	directory               string
	process                 *os.Process
	wait                    func() (string, error)
	recoveryCount, gapCount int
	lastWindowStart         time.Time
}

type backupWindow struct{ Start, End struct{ Time time.Time } }

func (w backupWindow) contains(instant time.Time) bool {
	return !instant.Before(w.Start.Time) && !instant.After(w.End.Time)
}

// startBackup returns once the backup has its first base. With an odd seed, it takes no
// other unless there is a gap, so that a restore replays the log across every failover.
func (r *run) startBackup() {
	r.backup.directory = r.t.TempDir()
	r.startBackupProcess()
	r.t.Cleanup(r.killBackupProcess)
	r.waitForBackup()
}

func (r *run) startBackupProcess() {
	r.backup.process, r.backup.wait = r.startJob(nil, "backup", "--continuous", r.backup.directory,
		"--segment-interval", "500ms", "--base-interval", []string{"15s", "1d"}[r.options.seed%2])
}

func (r *run) killBackupProcess() {
	_ = r.backup.process.Kill() // An earlier exit is reported below.
	output, _ := r.backup.wait()
	r.logStep("the backup has logged:\n%s", output)
	if strings.Contains(output, "Error:") || strings.Contains(output, "panic:") {
		r.t.Error("the backup has exited")
	}
}

// crashBackupPeriodically counts a recovery from a fault.
func (r *run) crashBackupPeriodically() {
	if r.backup.recoveryCount++; r.backup.recoveryCount%recoveriesPerBackupCrash == 0 {
		r.killBackupProcess()
		r.startBackupProcess()
	}
}

// waitForBackup returns the restorable periods, once they include the time of the call.
func (r *run) waitForBackup() (windows []backupWindow) {
	now := time.Now()
	r.waitUntil("the backup is current", func() error {
		err := r.runCommand(&windows, "restore", "--list", r.backup.directory)
		if err == nil && windows[len(windows)-1].End.Time.Before(now) {
			return fmt.Errorf("it covers %v", windows)
		}
		return err
	})
	return windows
}

// recordRestoredStates restores the backup to random times, to the ends of failovers, and to the final state.
func (r *run) recordRestoredStates(finalEntries []exportedEntry) {
	windows := r.waitForBackup()
	r.logStep("the backup covers %v", windows)
	r.backup.gapCount, r.backup.lastWindowStart = len(windows)-1, windows[len(windows)-1].Start.Time
	var times []time.Time
	for _, index := range r.random.Perm(len(r.history.Forks)) {
		instant := r.history.StartTime.Add(r.history.Forks[index].End)
		if len(times) < maxForkRestoreCount && slices.ContainsFunc(windows, func(window backupWindow) bool { return window.contains(instant) }) {
			times = append(times, instant)
		}
	}
	for range randomRestoreCount {
		window := windows[r.random.IntN(len(windows))]
		times = append(times, window.Start.Time.Add(time.Duration(r.random.Float64()*float64(window.End.Time.Sub(window.Start.Time)))))
	}
	for _, instant := range times {
		r.recordRestoredState(instant)
	}
	entries := r.recordRestoredState(windows[len(windows)-1].End.Time)
	if !slices.EqualFunc(entries, finalEntries, func(a, b exportedEntry) bool { return a.ID == b.ID && a.State == b.State && a.Complete == b.Complete }) {
		r.t.Errorf("the %d restored reconciliation entries differ from the %d final ones", len(entries), len(finalEntries))
	}
}

func (r *run) recordRestoredState(instant time.Time) (entries []exportedEntry) {
	r.t.Run("restore", func(t *testing.T) {
		target := operator{t, localclustertest.Start(t, localcluster.Options{ShardCount: 4, PrimaryNodeCount: 1, OmitStandby: true})}
		var result struct {
			Timeline  history.TimelineID `json:",string"`
			Timestamp history.Timestamp  `json:",string"`
		}
		arguments := []string{"restore", r.backup.directory, "--to", instant.Format(time.RFC3339Nano)}
		err := target.runCommand(&result, arguments...)
		// Only a period that a gap follows can have commits that a fork has cut off.
		if instant.Before(r.backup.lastWindowStart) && strings.Contains(fmt.Sprint(err), "--include-lost-commits") {
			err = target.runCommand(&result, append(arguments, "--include-lost-commits")...)
		}
		target.requireNoError(err)
		rows := target.readAllRows(localclustertest.OpenClient(t, target.cluster), false)
		r.history.RestoredStates = append(r.history.RestoredStates, history.RestoredState{Time: instant.Sub(r.history.StartTime), Position: history.Position(result), Rows: rows})
		entries = target.exportEntries()
	})
	return entries
}
