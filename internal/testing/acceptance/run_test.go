package acceptance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/testing/acceptance/history"
)

const (
	clientCount = 3
	// commitsBetweenFaults is how much load every state of the cluster must have taken before the next fault.
	commitsBetweenFaults = 30
)

// runOptions configures one run.
type runOptions struct {
	cluster         localcluster.Options
	seed            uint64
	rate            float64
	resolutionLimit time.Duration
	// maxHold bounds the random duration of a fault.
	maxHold time.Duration
}

// run is a cluster under recorded load. Only the test's goroutine uses it.
type run struct {
	operator
	// session is for the operations and random choices of the faults.
	*session
	options          runOptions
	history          history.History
	primary, standby string
	timeline         history.TimelineID
	removedNodes     []kv.NodeID
	hasWitness       bool
	stopWorkload     func()
	feeds            *feedConsumers
	backup           continuousBackup
	// recoveredTimelines have ended with `node recover`.
	recoveredTimelines []history.TimelineID
}

func startRun(t *testing.T, options runOptions) *run {
	options.cluster.Debug.FaultControls = true
	cluster := localclustertest.Start(t, options.cluster)
	var databases []*client.Client
	for range clientCount {
		databases = append(databases, localclustertest.OpenClient(t, cluster))
	}
	record := &recorder{startTime: time.Now()}
	r := &run{
		operator: operator{t, cluster},
		session:  &session{record, databases[0], 0, connectToSites(t, cluster), rand.New(rand.NewPCG(options.seed, 1<<32)), t.Context()},
		options:  options,
		history:  history.History{StartTime: record.startTime, LagLimit: options.cluster.LagLimit, ResolutionLimit: options.resolutionLimit},
		primary:  localcluster.East,
		standby:  localcluster.West,
	}
	r.hasWitness = options.cluster.HasWitness
	t.Cleanup(r.saveArtifacts)
	// The ballast never changes, so a catch-up that copies a shard exceeds the limit of P9.
	for tag := range tagCount {
		r.repeatOperation(func(ctx context.Context) *history.Operation { return r.writeLargeRows(ctx, "ballast/", tag) })
	}
	r.timeline = r.waitForStandby().Timeline
	r.history.FirstTimeline = r.timeline
	r.feeds = r.startFeeds()
	r.stopWorkload = startWorkload(record, databases, r.sites, sessionGroups, options.seed, options.rate)
	t.Cleanup(r.stopWorkload)
	r.startBackup()
	r.waitForRecovery()
	return r
}

func (r *run) logStep(format string, arguments ...any) {
	r.t.Helper()
	r.t.Logf("%v (%s): %s", r.getTime().Round(time.Millisecond), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// logSkippedFault records that the deployment does not allow a fault, or a step of one.
func (r *run) logSkippedFault(name, reasonFormat string, arguments ...any) {
	r.t.Helper()
	r.logStep("SKIPPED %s: %s", name, fmt.Sprintf(reasonFormat, arguments...))
}

// repeatOperation runs a recorded operation until it succeeds.
func (r *run) repeatOperation(start func(context.Context) *history.Operation) (operation *history.Operation) {
	r.t.Helper()
	r.waitUntil("an operation succeeds", func() error {
		ctx, cancel := context.WithTimeout(r.t.Context(), operationTimeout)
		defer cancel()
		if operation = start(ctx); operation.Outcome != history.Succeeded {
			return fmt.Errorf("%v: %s", operation, operation.Error)
		}
		return nil
	})
	return operation
}

// waitForStandby commits, and waits until the standby shows that commit.
func (r *run) waitForStandby() history.Position {
	r.t.Helper()
	commit := r.repeatOperation(r.commitColdRows).Commit
	r.waitUntil("the standby has a new commit", func() error {
		_, err := r.database.WaitForStandby(r.t.Context(), convertToResult(commit))
		return err
	})
	return commit
}

// probe records how long a read of all hot keys takes. A majority of every shard must be reachable.
func (r *run) probe(cause string) history.Position {
	r.t.Helper()
	start := r.getTime()
	operation := r.repeatOperation(func(ctx context.Context) *history.Operation {
		return r.view(ctx, r.startOperation("probe"), func(a *attempt) error {
			_, err := a.scanRange(client.PrefixRange([]byte(hotPrefix)))
			return err
		})
	})
	r.history.Probes = append(r.history.Probes, history.Probe{Interval: history.Interval{Start: start, End: operation.End}, Cause: cause})
	return operation.Attempts[len(operation.Attempts)-1].ReadPoint
}

func (r *run) waitForCommits() {
	r.t.Helper()
	expected := r.getAcknowledgedCount() + commitsBetweenFaults
	r.waitUntil("the workload commits", func() error {
		if count := r.getAcknowledgedCount(); count < expected {
			return fmt.Errorf("%d commits, expected %d", count, expected)
		}
		return nil
	})
}

func (r *run) waitForRecovery() {
	r.t.Helper()
	r.waitForStandby()
	r.crashBackupPeriodically()
	r.waitUntilHealthy()
	r.waitForCommits()
}

// hold lets a fault last for a random time.
func (r *run) hold() { time.Sleep(time.Duration(r.random.Int64N(int64(r.options.maxHold)))) }

// writeBulkData writes more than a small memory budget or log retention holds, and waits for the next checkpoints.
func (r *run) writeBulkData() {
	r.logStep("writing bulk data")
	for index := range 2 * tagCount {
		r.repeatOperation(func(ctx context.Context) *history.Operation { return r.writeLargeRows(ctx, "bulk/", index%tagCount) })
	}
	time.Sleep(checkpointAge)
}

func (r *run) listNodes(site string) []kv.NodeID {
	return slices.DeleteFunc(r.cluster.NodeIDsOf(site), func(node kv.NodeID) bool { return slices.Contains(r.removedNodes, node) })
}

// shuffleNodes returns the nodes of site in random order.
func (r *run) shuffleNodes(site string) []kv.NodeID {
	nodes := r.listNodes(site)
	r.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (r *run) startNodes(nodes ...kv.NodeID) {
	r.t.Helper()
	r.requireNoError(r.cluster.StartNodes(r.t.Context(), nodes...))
	r.requireNoError(r.cluster.WaitUntilListening(r.t.Context(), nodes...))
}

// buildApplyAllArguments names every pending entry, because clients have committed since the fork. The checks are those of --all.
func (r *run) buildApplyAllArguments() []string {
	arguments := []string{"reconcile", "apply", "--include-inserts", "--overwrite"}
	var ids []byte
	for _, entry := range listPendingEntries(r.exportEntries()) {
		ids = fmt.Appendln(ids, entry.ID)
	}
	if len(ids) == 0 {
		return append(arguments, "--all")
	}
	path := filepath.Join(r.t.TempDir(), "ids")
	r.requireNoError(os.WriteFile(path, ids, 0o600))
	return append(arguments, "--ids-from", path)
}

// applyEntriesConcurrently lets two operators apply the same entries at once, under load and while a node fails. It then stops the load.
func (r *run) applyEntriesConcurrently() {
	r.logStep("applying the lost transactions")
	r.history.ApplyTimestamp = r.probe("the last fault").Timestamp
	arguments := r.buildApplyAllArguments()
	var commands sync.WaitGroup
	for range 2 {
		// An entry is refused if the other command was first. The export says which ones were applied.
		commands.Go(func() { _ = r.runCommand(nil, arguments...) })
	}
	time.Sleep(time.Duration(r.random.Int64N(int64(100 * time.Millisecond))))
	node := r.shuffleNodes(r.primary)[0]
	r.requireNoError(r.cluster.Kill(node))
	r.startNodes(node)
	r.waitForRecovery()
	commands.Wait()
	r.stopWorkload()
}

// finish records the final state and checks the history.
func (r *run) finish() history.Counts {
	pendingEntries := r.exportEntries()
	r.applyEntriesConcurrently()
	r.checkApplyAllCompletes(pendingEntries)
	r.checkGuardedEntriesWereSkipped(pendingEntries)
	r.applyRemainingEntries()
	r.logStep("reading the final state")
	last := r.waitForStandby()
	r.finishFeeds(last)
	r.history.FinalTimeline = last.Timeline
	r.history.FinalRows, r.history.FinalStandbyRows = r.readAllRows(r.database, false), r.readAllRows(r.database, true)
	finalEntries := r.exportEntries()
	r.checkApplyOrder(finalEntries)
	for _, exported := range finalEntries {
		entry, err := exported.convertToHistory()
		r.requireNoError(err)
		if !r.isUndecidedAfterRecovery(exported, entry.Commit.Timeline) {
			r.history.LostEntries = append(r.history.LostEntries, entry)
		} else {
			r.history.UndecidedEntries = append(r.history.UndecidedEntries, entry)
		}
	}
	if err := errors.Join(r.runCommand(nil, "verify"), r.cluster.CheckCrashes()); err != nil {
		r.history.NodeProblems = append(r.history.NodeProblems, err.Error())
	}
	r.recordRestoredStates(finalEntries)
	r.history.Operations = r.operations
	report := history.Check(&r.history)
	r.logStep("%+v", report.Counts)
	for _, violation := range report.Violations {
		r.t.Error(violation)
	}
	return report.Counts
}

// saveArtifacts keeps the history and the nodes' logs of a failed run, for `go test -artifacts`.
func (r *run) saveArtifacts() {
	if !r.t.Failed() {
		return
	}
	r.history.Operations = r.operations
	encoded, err := json.Marshal(r.history)
	directory := r.t.ArtifactDir()
	r.requireNoError(errors.Join(err,
		os.WriteFile(filepath.Join(directory, "history.json"), encoded, 0o644),
		os.CopyFS(directory, os.DirFS(filepath.Dir(r.cluster.LogPath(1))))))
}
