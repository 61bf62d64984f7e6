package bench

import (
	"context"
	"encoding/json"
	"math"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload/workloadtest"
)

func newTestSession(t *testing.T, store workload.Store, options Options) *Session {
	t.Helper()
	options.Workload = workload.Config{Name: "freight", Scale: 0.0002, Seed: 1, Namespace: "test"}
	session, err := NewSession(store, options)
	if err != nil {
		t.Fatal(err)
	}
	return session
}

// runTestStage loads store, installs interceptor for the length of stage, and verifies.
func runTestStage(t *testing.T, options Options, stage Stage, interceptor func(*workloadtest.Commit)) Report {
	t.Helper()
	store := workloadtest.NewStore(4)
	session := newTestSession(t, store, options)
	if err := session.Load(t.Context()); err != nil {
		t.Fatal(err)
	}
	store.SetInterceptor(interceptor)
	measurement := session.Start(t.Context(), stage).Wait()
	store.SetInterceptor(nil)
	verdict, err := session.Verify(t.Context(), workload.VerifyOptions{})
	return session.NewReport(measurement, verdict, err)
}

// With one operation in flight, a closed loop would see a single slow transaction.
func TestLatencyRunsFromIntendedStart(t *testing.T) {
	var once sync.Once
	report := runTestStage(t, Options{MaxInFlight: 1}, Stage{Rate: 1000, Duration: 500 * time.Millisecond}, func(*workloadtest.Commit) {
		once.Do(func() { time.Sleep(600 * time.Millisecond) })
	})
	if !report.Verified || report.WithinLimits || report.LatencyP50Ms < 300 || report.LongestStallMs < 600 {
		t.Errorf("expected a verified run outside the limits, with p50 >= 300 ms and a stall >= 600 ms:\n%s", report)
	}
}

func TestRefusedTransactionsCountAsMisses(t *testing.T) {
	var refusedCount uint64
	report := runTestStage(t, Options{}, Stage{Rate: 1000, Duration: 500 * time.Millisecond}, func(commit *workloadtest.Commit) {
		if commit.Timestamp%20 == 0 {
			*commit = workloadtest.Commit{Err: client.ErrThrottled}
			refusedCount++
		}
	})
	if !report.Verified || report.WithinLimits || report.MissCountByCause["throttled"] != refusedCount || report.LatencyP99Ms != toMilliseconds(DefaultTimeout) {
		t.Errorf("expected a verified run with %d misses and the timeout as p99:\n%s", refusedCount, report)
	}
}

func TestLateOperationsAreDropped(t *testing.T) {
	var once sync.Once
	report := runTestStage(t, Options{MaxInFlight: 1}, Stage{Rate: 1000, Duration: 100 * time.Millisecond}, func(*workloadtest.Commit) {
		once.Do(func() { time.Sleep(maxStartDelay + 200*time.Millisecond) })
	})
	if !report.Verified || report.MissCountByCause["dropped"] < 98 {
		t.Errorf("expected a verified run in which all but the first two transactions were dropped:\n%s", report)
	}
}

func TestLostWriteFailsReport(t *testing.T) {
	var once sync.Once
	report := runTestStage(t, Options{}, Stage{Rate: 1000, Duration: 100 * time.Millisecond}, func(commit *workloadtest.Commit) {
		once.Do(func() { *commit = workloadtest.Commit{} })
	})
	if report.Verified || report.ViolationCount == 0 {
		t.Errorf("expected a violation:\n%s", report)
	}
}

// laggingStore has a distant standby that shows commits late.
type laggingStore struct {
	*workloadtest.Store
	lag, roundTrip time.Duration
}

func (s laggingStore) ProbeStandby(_ context.Context, _ []byte, timestamp client.Timestamp, onVisible func()) (client.Value, error) {
	time.Sleep(s.lag + s.roundTrip/2)
	onVisible()
	time.Sleep(s.roundTrip)
	return client.Value{Found: true, Version: timestamp}, nil
}

func TestLagExcludesGeneratorsRoundTrip(t *testing.T) {
	const lag, roundTrip = 100 * time.Millisecond, time.Second
	probe := newLagProbe(t.Context(), newTestSession(t, laggingStore{workloadtest.NewStore(4), lag, roundTrip}, Options{}).workload)
	start := time.Now()
	probe.measure([]byte("key"), 1, start, true)
	probe.pending.Wait()
	elapsed := time.Since(start)
	var measurement Measurement
	probe.stop(&measurement)
	samples, measuredRoundTrip := measurement.StandbyLag, measurement.StandbyRoundTrip
	if samples.Count != 1 || measuredRoundTrip < roundTrip || samples.Max > elapsed-roundTrip*3/2 || samples.Max+measuredRoundTrip/2 < lag+roundTrip/2 {
		t.Errorf("got %d samples of up to %v and a round trip of %v, expected one of %v and %v", samples.Count, samples.Max, measuredRoundTrip, lag, roundTrip)
	}
}

// rowlessStore has a standby that serves no row. It confirms commits if isLogging is set.
type rowlessStore struct {
	*workloadtest.Store
	isLogging bool
}

func (s rowlessStore) ProbeStandby(ctx context.Context, _ []byte, _ client.Timestamp, onVisible func()) (client.Value, error) {
	if s.isLogging {
		onVisible()
	}
	<-ctx.Done()
	return client.Value{}, ctx.Err()
}

func TestLagOfLoggedCommitEndsAtConfirmation(t *testing.T) {
	for _, isLogging := range []bool{true, false} {
		probe := newLagProbe(t.Context(), newTestSession(t, rowlessStore{workloadtest.NewStore(4), isLogging}, Options{}).workload)
		probe.measure([]byte("key"), 1, time.Now(), true)
		var measurement Measurement
		probe.stop(&measurement)
		if isShort := measurement.StandbyLag.Max < lagGracePeriod; isShort != isLogging || (measurement.UnreadLagSampleCount == 1) != isLogging {
			t.Errorf("isLogging is %t, and got a lag of %v and %d unread samples", isLogging, measurement.StandbyLag.Max, measurement.UnreadLagSampleCount)
		}
	}
}

func TestReportHasRequiredFields(t *testing.T) {
	var eventCount atomic.Int32
	countEvent := func(context.Context) error {
		eventCount.Add(1)
		return nil
	}
	report, err := newTestSession(t, laggingStore{workloadtest.NewStore(4), 100 * time.Millisecond, 0}, Options{}).RunBenchmark(t.Context(), Benchmark{
		Stage: Stage{Rate: 500, Duration: 2 * time.Second}, Events: []Event{{Action: countEvent}}, CrashAndRestart: countEvent,
	})
	if err != nil || !report.Verified || eventCount.Load() != 2 || *report.StandbyLagP50Ms < 80 || report.PrimaryAuditCount == 0 || report.StandbyAuditCount == 0 {
		t.Fatalf("expected a verified, audited run with 2 events and a lag >= 80 ms, got %d events, error %v:\n%s", eventCount.Load(), err, report)
	}
	var fields map[string]json.RawMessage
	if data, err := json.Marshal(report); err != nil || json.Unmarshal(data, &fields) != nil {
		t.Fatalf("the report does not encode: %v", err)
	}
	for _, name := range []string{
		"verified", "commits_per_second", "latency_p50_ms", "latency_p99_ms", "standby_lag_p99_ms",
		"standby_lag_max_ms", "longest_stall_ms", "cpu_us_per_commit", "disk_bytes_per_commit",
	} {
		if fields[name] == nil {
			t.Errorf("the report has no field %s", name)
		}
	}
}

func TestStopEndsOpenStage(t *testing.T) {
	session := newTestSession(t, workloadtest.NewStore(4), Options{})
	if err := session.Load(t.Context()); err != nil {
		t.Fatal(err)
	}
	run := session.Start(t.Context(), Stage{Rate: 1000})
	for !slices.ContainsFunc(run.GetTimeline(), func(count uint64) bool { return count > 0 }) {
		time.Sleep(10 * time.Millisecond)
	}
	stopCallTime := run.Elapsed()
	run.Stop()
	stopReturnTime := run.Elapsed()
	measurement := run.Wait()
	if measurement.Duration < stopCallTime || measurement.Duration > stopReturnTime {
		t.Errorf("the measured duration is %v, expected %v to %v", measurement.Duration, stopCallTime, stopReturnTime)
	}
	// An operation is due every 800 µs from time zero, and every fifth is a read.
	countDue := func(duration time.Duration) uint64 {
		operationCount := uint64(math.Ceil(float64(duration) / float64(800*time.Microsecond)))
		return operationCount - operationCount/5
	}
	if count, minimum, maximum := measurement.mergeLatency().Count, countDue(measurement.Duration), countDue(stopReturnTime); count < minimum || count > maximum {
		t.Errorf("%d transactions were scheduled in %v, expected %d to %d", count, measurement.Duration, minimum, maximum)
	}
}

func TestGeneratorsShareOneVerifiedRun(t *testing.T) {
	const generatorCount = 3
	store := workloadtest.NewStore(4)
	var reports [generatorCount]Report
	var group sync.WaitGroup
	for index := range reports {
		session := newTestSession(t, store, Options{GeneratorIndex: index, GeneratorCount: generatorCount})
		group.Go(func() {
			var err error
			if reports[index], err = session.RunBenchmark(t.Context(), Benchmark{Stage: Stage{Rate: 900, Duration: time.Second}}); err != nil {
				t.Errorf("generator %d: %v", index, err)
			}
		})
	}
	group.Wait()
	// A generator by itself commits 300 transactions.
	if !reports[0].Verified || reports[0].CommitCount <= 300 || reports[0].CommitCount > 903 {
		t.Errorf("expected a verified run with the commits of all generators:\n%s", reports[0])
	}
	if !reflect.DeepEqual(reports[1], reports[2]) || reports[1].CommitCount != reports[0].CommitCount {
		t.Errorf("the generators' reports differ:\n%s\n%s\n%s", reports[0], reports[1], reports[2])
	}
}

func TestStallTracker(t *testing.T) {
	first, second := []kv.ShardID{0}, []kv.ShardID{1}
	tracker := newStallTracker(2, 100)
	expectLongest := func(situation string, expected time.Duration) {
		t.Helper()
		if longest := tracker.getLongest(); longest != expected {
			t.Errorf("%s: the longest stall is %d, expected %d", situation, longest, expected)
		}
	}
	tracker.beginRequest(first, 0)
	tracker.finishRequest(first, 110, true)
	expectLongest("stall that starts in the warm-up", 10)

	tracker.beginRequest(first, 1000)
	tracker.beginRequest(first, 1000)
	tracker.finishRequest(first, 1020, true)
	tracker.finishRequest(first, 1035, true)
	expectLongest("idle time, then a slow request on a shard that makes progress", 20)

	tracker.beginRequest(first, 2000)
	tracker.beginRequest(second, 2020)
	tracker.finishRequest(second, 2025, true)
	tracker.finishRequest(first, 2050, true)
	expectLongest("progress on another shard", 50)

	tracker.beginRequest(second, 3000)
	tracker.finishRequest(second, 3001, false)
	tracker.beginRequest(second, 3100)
	tracker.finishRequest(second, 3101, true)
	expectLongest("quick refusal", 101)
}

func TestHistogramPercentiles(t *testing.T) {
	var merged, odd Histogram
	for step := time.Duration(1); step <= 100_000; step += 2 {
		odd.Add(step * 10 * time.Microsecond)
		merged.Add((step + 1) * 10 * time.Microsecond)
	}
	merged.Merge(odd)
	for _, percent := range []float64{0.01, 1, 50, 99, 99.9, 100} {
		exact := time.Duration(percent * float64(10*time.Millisecond))
		if actual := merged.Percentile(percent); actual < exact || actual > exact+exact/100 {
			t.Errorf("percentile %v is %v, expected at most 1%% above %v", percent, actual, exact)
		}
	}
}

func TestSearchRateFindsCapacity(t *testing.T) {
	for _, capacity := range []float64{0, 700, 32_000, 150_000, 1_100_000} {
		rate, err := searchRate(32_000, func(rate float64) (bool, error) { return rate <= capacity, nil })
		if err != nil || rate > max(capacity, minSearchRate) || rate*searchPrecision < capacity {
			t.Errorf("the search returned %v, %v for capacity %v", rate, err, capacity)
		}
	}
}
