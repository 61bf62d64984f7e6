// Package bench drives a workload open loop, measures it and reports the result.
//
// A Session loads the data, runs any number of stages, and verifies all of them
// together. Benchmark is the sequence behind the bench command; drills and the
// demo use a Session directly, and inject faults while a Run is in progress.
//
// Invariants of the measurement:
//
//   - The intended start of every operation is fixed by the rate alone. Latency
//     runs from it, so time spent behind MaxInFlight or in retries counts.
//   - A transaction that is not acknowledged is a miss. It stays in the
//     percentiles, with the operation timeout as its latency.
//   - Everything is observed from outside the nodes: through the client, or from
//     the operating system.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// Defaults of Options.
const (
	DefaultMaxInFlight = 65536
	DefaultTimeout     = 30 * time.Second
)

// Options configures a Session. Only Workload is required.
type Options struct {
	Workload workload.Config
	// MaxInFlight bounds the concurrent operations of this generator.
	MaxInFlight int
	// Timeout bounds one operation, retries included.
	Timeout time.Duration
	// NoStandby omits the lag probe, the standby audit and the comparison of the sites.
	NoStandby bool
	// This process is generator GeneratorIndex of GeneratorCount. Generator 0 leads the others.
	GeneratorIndex, GeneratorCount int
	// ReadClusterUsage returns the cumulative usage of the nodes and the link
	// emulator. It is nil if they run on other machines.
	ReadClusterUsage func() Usage
	// QueueTimes is nil unless the store's clients report to it.
	QueueTimes *QueueTimes
	// Progress receives about one line per second.
	Progress io.Writer
}

// Session is one generator's part in a run of a workload. It runs one stage at a time.
type Session struct {
	options  Options
	workload *workload.Workload
	history  *workload.History
	// feed is nil unless this generator consumes the change feed.
	feed *feedConsumers
	// nextPhase gives each stage new hot sets.
	nextPhase workload.Phase
	// commandCount is the number of commands exchanged with the other generators.
	commandCount  int
	progressMutex sync.Mutex
}

// NewSession returns a Session that runs options.Workload against store.
func NewSession(store workload.Store, options Options) (*Session, error) {
	options.MaxInFlight = cmp.Or(options.MaxInFlight, DefaultMaxInFlight)
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	options.GeneratorCount = cmp.Or(options.GeneratorCount, 1)
	if options.Progress == nil {
		options.Progress = io.Discard
	}
	selected, err := workload.New(options.Workload, store)
	if err != nil {
		return nil, err
	}
	return &Session{options: options, workload: selected, history: workload.NewHistory(options.GeneratorIndex, options.GeneratorCount)}, nil
}

// Load writes the initial data, and returns once both sites hold it.
func (s *Session) Load(ctx context.Context) error {
	start := time.Now()
	var rowCount atomic.Uint64
	stopProgress := s.startProgress(func() string {
		return fmt.Sprintf("load: %d of about %d rows", rowCount.Load(), s.workload.InitialRowCount()/uint64(s.options.GeneratorCount))
	})
	err := s.workload.Load(ctx, s.history, &rowCount)
	stopProgress()
	if err != nil {
		return err
	}
	if err := s.waitForAllLoads(ctx); err != nil {
		return err
	}
	if err := s.synchronizeStandby(ctx); err != nil {
		return err
	}
	s.printProgress("load: %d rows in %.1f s", rowCount.Load(), time.Since(start).Seconds())
	return nil
}

// CommittedBytes returns the size of this generator's acknowledged writes so far. It may be called during a Run.
func (s *Session) CommittedBytes() int64 { return s.workload.CommittedBytes() }

// catchUpTimeout bounds the wait for the standby between stages.
const catchUpTimeout = 2 * time.Minute

func (s *Session) synchronizeStandby(ctx context.Context) error {
	if s.options.NoStandby {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	return s.workload.SynchronizeStandby(ctx)
}

// Verify checks the final state against the operations of all stages and all
// generators. No Run may be in progress.
func (s *Session) Verify(ctx context.Context, options workload.VerifyOptions) (workload.Verdict, error) {
	start := time.Now()
	followers, err := s.collectHistories(ctx)
	if err != nil {
		return workload.Verdict{}, err
	}
	histories := []*workload.History{s.history}
	for _, follower := range followers {
		histories = append(histories, follower.History)
	}
	if s.feed != nil {
		options.Feeds = s.feed.listLogs()
	}
	options.RowCount = new(atomic.Uint64)
	options.SkipStandby = options.SkipStandby || s.options.NoStandby
	stopProgress := s.startProgress(func() string { return fmt.Sprintf("verify: %d rows", options.RowCount.Load()) })
	verdict, err := s.workload.Verify(ctx, histories, options)
	stopProgress()
	for _, follower := range followers {
		verdict.Violations = append(verdict.Violations, follower.Violations...)
		verdict.ViolationCount += follower.ViolationCount
	}
	if verdict.DigestError != nil {
		s.printProgress("verify: compared the sites row by row: %v", verdict.DigestError)
	}
	s.printProgress("verify: %d rows in %.1f s, %d violations", verdict.RowCount, time.Since(start).Seconds(), verdict.ViolationCount)
	return verdict, err
}

func (s *Session) printProgress(format string, arguments ...any) {
	s.progressMutex.Lock()
	defer s.progressMutex.Unlock()
	_, _ = fmt.Fprintf(s.options.Progress, format+"\n", arguments...) // A lost progress line does not affect the result.
}

// startProgress prints the result of describe every second until stop is called.
func (s *Session) startProgress(describe func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { repeatEvery(ctx, time.Second, func() { s.printProgress("%s", describe()) }) })
	return func() {
		cancel()
		group.Wait()
	}
}

// repeatEvery calls action once per interval until ctx ends.
func repeatEvery(ctx context.Context, interval time.Duration, action func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			action()
		}
	}
}

// waitFor returns true after duration, or false as soon as ctx ends.
func waitFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
