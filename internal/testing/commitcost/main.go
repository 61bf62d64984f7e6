// Command commitcost counts the work of a freight commit, independently of the machine's load.
//
// It runs three whole nodes, the client and the benchmark's generator in one process with one
// processor, on real sockets and files. Built with the tag faketime, the Go runtime advances the
// clock only when all goroutines wait. Batches then have the same size at any speed, even under
// Valgrind. scripts/count-instructions.sh builds it that way.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/harness/bench"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

var (
	rate           = flag.Float64("rate", 37_500, "commits per second of virtual time")
	duration       = flag.Duration("duration", 10*time.Second, "length of the measured window, in virtual time")
	warmUp         = flag.Duration("warm-up", 2*time.Second, "unmeasured load before the window")
	scale          = flag.Float64("scale", 0.02, "size of the workload's data")
	shardCount     = flag.Int("shards", 16, "number of shards")
	workerCount    = flag.Int("workers", 2, "shard workers of each node")
	hasStandby     = flag.Bool("standby", false, "also run a standby of three nodes, without a delay between the sites")
	verifiesResult = flag.Bool("verify", true, "verify all rows after the window")
)

// gcPercent gives about as many collections per commit as a node's own heap sizing does at the peak.
const gcPercent = 200

func main() {
	flag.Parse()
	// With the tag faketime, the runtime puts a binary header before each write to the descriptors 1 and 2.
	descriptor, err := syscall.Dup(syscall.Stdout)
	if err != nil {
		panic(err)
	}
	output := os.NewFile(uintptr(descriptor), "stdout")
	slog.SetDefault(slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelError})))
	if err := runBenchmark(output); err != nil {
		fmt.Fprintln(output, "error:", err)
		os.Exit(1)
	}
}

func runBenchmark(output io.Writer) error {
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(gcPercent)
	// Otherwise each node would size the process's heap for itself.
	if err := os.Setenv("GOGC", fmt.Sprint(gcPercent)); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "plimsoll-commitcost-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	deployment, err := createDeployment(directory)
	if err != nil {
		return err
	}
	ctx, stopNodes := context.WithCancel(context.Background())
	nodes, ctx := errgroup.WithContext(ctx)
	clientConfig := startNodes(ctx, nodes, deployment)
	err = runWorkload(ctx, clientConfig, output)
	stopNodes()
	return errors.Join(err, nodes.Wait())
}

func runWorkload(ctx context.Context, clientConfig client.Config, output io.Writer) error {
	store, err := openStore(ctx, clientConfig)
	if err != nil {
		return err
	}
	defer store.Close()
	session, err := bench.NewSession(store, bench.Options{
		Workload: workload.Config{Name: "freight", Scale: *scale, Seed: 1, Namespace: "commitcost"}, NoStandby: !*hasStandby,
	})
	if err != nil {
		return err
	}
	if err := session.Load(ctx); err != nil {
		return err
	}
	run := session.Start(ctx, bench.Stage{Rate: *rate, WarmUp: *warmUp, Duration: *duration})
	time.Sleep(*warmUp)
	before, errBefore := readCounters()
	measurement := run.Wait()
	after, errAfter := readCounters()
	if err := errors.Join(errBefore, errAfter); err != nil {
		return err
	}
	report := session.NewReport(measurement, workload.Verdict{}, nil)
	fmt.Fprintf(output, "%d commits, %d misses, p50 %.2f ms and p99 %.2f ms of virtual time\n", report.CommitCount, report.MissCount, report.LatencyP50Ms, report.LatencyP99Ms)
	fmt.Fprintln(output, "per commit:", after.formatIncrease(before, report.CommitCount))
	if !*verifiesResult {
		return nil
	}
	verdict, err := session.Verify(ctx, workload.VerifyOptions{})
	if err == nil && verdict.ViolationCount > 0 {
		return fmt.Errorf("verification found %d violations: %q", verdict.ViolationCount, verdict.Violations)
	}
	return err
}
