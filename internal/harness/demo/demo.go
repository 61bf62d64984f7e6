// Package demo takes a temporary local cluster through a node failure and a site
// failover under load, narrates what happens, and verifies the result.
//
// It uses only what an operator and an application can use: the public client,
// the Admin service and signals. Every figure that it prints is measured.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

const (
	// The offered rate is far below capacity, so that the demo also runs on a busy laptop.
	ratePerCore, maxRate = 250, 10_000
	dataScale            = 0.004
	// timeout bounds the whole demo, which normally takes a fraction of a minute.
	timeout = 5 * time.Minute
)

// Options configures Run.
type Options struct {
	// Binary is the path of plimsoll. The default is the running executable.
	Binary string
	// Progress receives the description of each step.
	Progress io.Writer
}

// Report is the outcome of the demo.
type Report struct {
	Verified bool `json:"verified"`
	// CommitCount counts the acknowledged commits of all steps.
	CommitCount uint64 `json:"commit_count"`

	// These describe the healthy cluster.
	CommitsPerSecond float64 `json:"commits_per_second"`
	LatencyP50Ms     float64 `json:"latency_p50_ms"`
	LatencyP99Ms     float64 `json:"latency_p99_ms"`
	// LongestStallMs is the stall after the node kill.
	LongestStallMs float64 `json:"longest_stall_ms"`

	// PromotionMs runs from the loss of the primary site to the first commit on the new primary.
	PromotionMs int64 `json:"promotion_ms"`
	// LostCommitCount counts the acknowledged commits that the failover lost.
	LostCommitCount int `json:"lost_commit_count"`
	// ReconciliationEntryCount also includes lost commits that were never acknowledged.
	ReconciliationEntryCount int `json:"reconciliation_entry_count"`

	Violations []string `json:"violations"`
}

// demo is the state that the steps share.
type demo struct {
	Options
	report Report
	rate   float64

	cluster      *localcluster.Cluster
	clientConfig client.Config
	database     *client.Client
	store        *workload.ClientStore
	session      *bench.Session

	// failoverLoad runs from the loss of the primary site until it has rejoined.
	failoverLoad *bench.Run
	fork         workload.CommitPoint
	logEntries   []*pb.LostTransaction
}

// Run runs the demo and leaves no process or file behind. A wrong answer is
// reported through Report.Verified; an error means that a step did not finish.
func Run(ctx context.Context, options Options) (report Report, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	d := &demo{Options: options, rate: float64(min(ratePerCore*runtime.GOMAXPROCS(0), maxRate))}
	defer func() {
		cancel()
		err = errors.Join(err, d.cleanUp())
	}()
	steps := []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start both sites", d.startCluster},
		{"Commit freight transactions", d.runHealthyLoad},
		{"Kill a node under load", d.killNode},
		{"Lose the primary site under load", d.loseSite},
		{"Wait for the standby to take over", d.waitForFailover},
		{"Bring the old primary back as the standby", d.rejoinSite},
		{"Read the reconciliation log", d.readReconciliationLog},
		{"Verify", d.verify},
	}
	for index, step := range steps {
		fmt.Fprintf(d.Progress, "[%d/%d] %s\n", index+1, len(steps), step.title)
		if err := cmp.Or(step.run(ctx), ctx.Err()); err != nil {
			if errors.Is(ctx.Err(), context.Canceled) {
				err = context.Cause(ctx)
			}
			return d.report, fmt.Errorf("step %d (%s): %w", index+1, step.title, err)
		}
	}
	return d.report, nil
}

func (d *demo) printDetail(format string, arguments ...any) {
	fmt.Fprintf(d.Progress, "      %s\n", fmt.Sprintf(format, arguments...))
}

func (d *demo) cleanUp() error {
	var errs []error
	if d.failoverLoad != nil {
		d.failoverLoad.Wait()
	}
	if d.store != nil {
		errs = append(errs, d.store.Close())
	}
	if d.database != nil {
		errs = append(errs, d.database.Close())
	}
	if d.cluster != nil {
		errs = append(errs, d.cluster.CheckCrashes(), d.cluster.Close())
	}
	return errors.Join(errs...)
}
