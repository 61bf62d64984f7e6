package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/jinhai-freight/plimsoll/internal/harness/breakdown"
	"github.com/jinhai-freight/plimsoll/internal/harness/workload"
)

// KindLatency describes the transactions of one kind.
type KindLatency struct {
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
}

func summarizeKinds(latencies map[string]*Histogram) map[string]KindLatency {
	summaries := make(map[string]KindLatency, len(latencies))
	for kind, latency := range latencies {
		summaries[kind] = KindLatency{toMilliseconds(latency.Percentile(50)), toMilliseconds(latency.Percentile(99))}
	}
	return summaries
}

// Report is the result of a benchmark. Scripts depend on its JSON field names;
// README.md defines them. A nil field was not measured.
type Report struct {
	Workload        string  `json:"workload"`
	Scale           float64 `json:"scale"`
	Seed            uint64  `json:"seed"`
	ShardCount      int     `json:"shard_count"`
	GeneratorCount  int     `json:"generator_count"`
	OfferedRate     float64 `json:"offered_rate"`
	DurationSeconds float64 `json:"duration_seconds"`

	Verified         bool    `json:"verified"`
	WithinLimits     bool    `json:"within_limits"`
	CommitsPerSecond float64 `json:"commits_per_second"`
	CommitCount      uint64  `json:"commit_count"`

	LatencyP50Ms            float64                `json:"latency_p50_ms"`
	LatencyP99Ms            float64                `json:"latency_p99_ms"`
	LatencyP999Ms           float64                `json:"latency_p999_ms"`
	LatencyMaxMs            float64                `json:"latency_max_ms"`
	OneShardLatencyP50Ms    float64                `json:"one_shard_latency_p50_ms"`
	OneShardLatencyP99Ms    float64                `json:"one_shard_latency_p99_ms"`
	OneShardLatencyP999Ms   float64                `json:"one_shard_latency_p999_ms"`
	CrossShardLatencyP50Ms  float64                `json:"cross_shard_latency_p50_ms"`
	CrossShardLatencyP99Ms  float64                `json:"cross_shard_latency_p99_ms"`
	CrossShardLatencyP999Ms float64                `json:"cross_shard_latency_p999_ms"`
	LatencyByKind           map[string]KindLatency `json:"latency_by_kind"`
	GeneratorWaits          map[string]KindLatency `json:"generator_waits"`
	Floor                   *Floor                 `json:"floor"`
	IdleFloor               *Floor                 `json:"idle_floor"`

	MissCount        uint64            `json:"miss_count"`
	MissCountByCause map[string]uint64 `json:"miss_count_by_cause,omitempty"`
	RetryCount       uint64            `json:"retry_count"`

	ReadsPerSecond   float64 `json:"reads_per_second"`
	ReadLatencyP50Ms float64 `json:"read_latency_p50_ms"`
	ReadLatencyP99Ms float64 `json:"read_latency_p99_ms"`
	ReadMissCount    uint64  `json:"read_miss_count"`

	StandbyLagP50Ms      *float64 `json:"standby_lag_p50_ms"`
	StandbyLagP99Ms      *float64 `json:"standby_lag_p99_ms"`
	StandbyLagMaxMs      *float64 `json:"standby_lag_max_ms"`
	StandbyRoundTripMs   *float64 `json:"standby_round_trip_ms"`
	UnreadLagSampleCount uint64   `json:"unread_lag_sample_count"`
	LongestStallMs       float64  `json:"longest_stall_ms"`

	CPUUsPerCommit           *float64 `json:"cpu_us_per_commit"`
	ClientCPUUsPerCommit     *float64 `json:"client_cpu_us_per_commit"`
	PrimaryCPUUsPerCommit    *float64 `json:"primary_cpu_us_per_commit"`
	StandbyCPUUsPerCommit    *float64 `json:"standby_cpu_us_per_commit"`
	LinkCPUUsPerCommit       *float64 `json:"link_cpu_us_per_commit"`
	DiskBytesPerCommit       *float64 `json:"disk_bytes_per_commit"`
	LogBytesPerCommit        *float64 `json:"log_bytes_per_commit"`
	CheckpointBytesPerCommit *float64 `json:"checkpoint_bytes_per_commit"`
	CompactionBytesPerCommit *float64 `json:"compaction_bytes_per_commit"`
	DebtBytesPerCommit       *float64 `json:"compaction_debt_bytes_per_commit"`
	UnmergedBytesPerCommit   *float64 `json:"unmerged_bytes_per_commit"`

	PrimaryAuditCount      uint64   `json:"primary_audit_count"`
	StandbyAuditCount      uint64   `json:"standby_audit_count"`
	AuditErrorCount        uint64   `json:"audit_error_count"`
	VerifiedRowCount       uint64   `json:"verified_row_count"`
	UnknownOutcomeCount    int      `json:"unknown_outcome_count"`
	RecordedOperationCount int      `json:"recorded_operation_count,omitempty"`
	ForcedFailoverCount    int      `json:"forced_failover_count,omitempty"`
	LostCommitCount        int      `json:"lost_commit_count,omitempty"`
	ViolationCount         int      `json:"violation_count"`
	Violations             []string `json:"violations,omitempty"`
	VerifyError            string   `json:"verify_error,omitempty"`

	Trials []Trial     `json:"trials,omitempty"`
	Feed   *FeedReport `json:"feed,omitempty"`

	Breakdown *breakdown.Report `json:"breakdown,omitempty"`
}

// NewReport combines the measurement of one stage with the results of Verify.
func (s *Session) NewReport(m Measurement, verdict workload.Verdict, verifyErr error) Report {
	latency := m.mergeLatency()
	report := Report{
		Workload:        s.options.Workload.Name,
		Scale:           s.options.Workload.Scale,
		Seed:            s.options.Workload.Seed,
		ShardCount:      s.workload.ShardCount(),
		GeneratorCount:  s.options.GeneratorCount,
		OfferedRate:     m.Rate,
		DurationSeconds: roundFigure(m.Duration.Seconds()),

		Verified:         verifyErr == nil && verdict.ViolationCount == 0,
		WithinLimits:     m.isWithinLimits(),
		CommitsPerSecond: m.computeRate(m.CommitCount),
		CommitCount:      m.CommitCount,

		LatencyP50Ms:            toMilliseconds(latency.Percentile(50)),
		LatencyP99Ms:            toMilliseconds(latency.Percentile(99)),
		LatencyP999Ms:           toMilliseconds(latency.Percentile(99.9)),
		LatencyMaxMs:            toMilliseconds(latency.Max),
		OneShardLatencyP50Ms:    toMilliseconds(m.OneShardLatency.Percentile(50)),
		OneShardLatencyP99Ms:    toMilliseconds(m.OneShardLatency.Percentile(99)),
		OneShardLatencyP999Ms:   toMilliseconds(m.OneShardLatency.Percentile(99.9)),
		CrossShardLatencyP50Ms:  toMilliseconds(m.CrossShardLatency.Percentile(50)),
		CrossShardLatencyP99Ms:  toMilliseconds(m.CrossShardLatency.Percentile(99)),
		CrossShardLatencyP999Ms: toMilliseconds(m.CrossShardLatency.Percentile(99.9)),
		LatencyByKind:           summarizeKinds(m.LatencyByKind),
		GeneratorWaits:          summarizeKinds(map[string]*Histogram{"start": &m.StartDelay, "client_queue": &m.ClientQueue}),

		MissCountByCause: m.MissCountByCause,
		RetryCount:       m.RetryCount,
		ReadsPerSecond:   m.computeRate(m.ReadCount),
		ReadLatencyP50Ms: toMilliseconds(m.ReadLatency.Percentile(50)),
		ReadLatencyP99Ms: toMilliseconds(m.ReadLatency.Percentile(99)),
		ReadMissCount:    m.ReadMissCount,
		LongestStallMs:   toMilliseconds(m.LongestStall),

		PrimaryAuditCount:   m.AuditCounts[workload.Primary],
		StandbyAuditCount:   m.AuditCounts[workload.Standby],
		AuditErrorCount:     m.AuditErrorCount,
		VerifiedRowCount:    verdict.RowCount,
		UnknownOutcomeCount: verdict.UnknownCount,
		LostCommitCount:     len(verdict.LostCommits),
		ViolationCount:      verdict.ViolationCount,
		Violations:          verdict.Violations,
	}
	for _, count := range m.MissCountByCause {
		report.MissCount += count
	}
	if verifyErr != nil {
		report.VerifyError = verifyErr.Error()
	}
	if m.StandbyLag.Count > 0 {
		report.StandbyLagP50Ms = new(toMilliseconds(m.StandbyLag.Percentile(50)))
		report.StandbyLagP99Ms = new(toMilliseconds(m.StandbyLag.Percentile(99)))
		report.UnreadLagSampleCount = m.UnreadLagSampleCount
		report.StandbyRoundTripMs = new(toMilliseconds(m.StandbyRoundTrip))
		report.StandbyLagMaxMs = new(toMilliseconds(m.StandbyLag.Max))
	}
	if m.CommitCount > 0 {
		report.setUsage(m.Usage, float64(m.CommitCount))
	}
	return report
}

func (r *Report) setUsage(usage Usage, commitCount float64) {
	perCommit := func(cpu time.Duration) *float64 { return new(roundFigure(float64(cpu.Microseconds()) / commitCount)) }
	r.ClientCPUUsPerCommit = perCommit(usage.ClientCPU)
	if usage.PrimaryCPU == 0 {
		return // The nodes run elsewhere, or the system does not report their usage.
	}
	r.CPUUsPerCommit = perCommit(usage.ClientCPU + usage.PrimaryCPU + usage.StandbyCPU + usage.LinkCPU)
	r.PrimaryCPUUsPerCommit = perCommit(usage.PrimaryCPU)
	r.StandbyCPUUsPerCommit = perCommit(usage.StandbyCPU)
	r.LinkCPUUsPerCommit = perCommit(usage.LinkCPU)
	divide := func(byteCount int64) *float64 { return new(math.Round(float64(byteCount) / commitCount)) }
	stored := usage.StorageBytes
	// The counters of a restarted node begin at zero.
	r.DiskBytesPerCommit, r.LogBytesPerCommit = divide(usage.DiskBytes), divide(max(stored[logWrittenMetric], 0))
	r.CheckpointBytesPerCommit = divide(max(stored[baseWrittenMetric]-stored[compactedMetric], 0))
	r.CompactionBytesPerCommit = divide(max(stored[compactedMetric], 0))
	r.DebtBytesPerCommit, r.UnmergedBytesPerCommit = divide(stored[compactionDebtMetric]), divide(stored[upperRunMetric])
}

// computeRate returns count per second of the window.
func (m *Measurement) computeRate(count uint64) float64 {
	if m.Duration == 0 {
		return 0
	}
	return roundFigure(float64(count) / m.Duration.Seconds())
}

func roundFigure(value float64) float64 { return math.Round(value*100) / 100 }

func toMilliseconds(duration time.Duration) float64 { return roundFigure(duration.Seconds() * 1000) }

// String formats r for a terminal.
func (r Report) String() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-15s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	const percentiles = "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms"
	addLine("workload", "%s at scale %g on %d shards, %g s", r.Workload, r.Scale, r.ShardCount, r.DurationSeconds)
	addLine("commits", "%.0f/s of %.0f/s offered, %d misses, %d retries", r.CommitsPerSecond, r.OfferedRate, r.MissCount, r.RetryCount)
	addLine("latency", percentiles, r.LatencyP50Ms, r.LatencyP99Ms, r.LatencyP999Ms)
	addLine("  one shard", percentiles, r.OneShardLatencyP50Ms, r.OneShardLatencyP99Ms, r.OneShardLatencyP999Ms)
	addLine("  cross-shard", percentiles, r.CrossShardLatencyP50Ms, r.CrossShardLatencyP99Ms, r.CrossShardLatencyP999Ms)
	addKinds := func(latencies map[string]KindLatency, suffix string) {
		for _, kind := range slices.Sorted(maps.Keys(latencies)) {
			addLine("  "+kind, "p50 %.2f ms, p99 %.2f ms%s", latencies[kind].P50Ms, latencies[kind].P99Ms, suffix)
		}
	}
	addKinds(r.LatencyByKind, "")
	addKinds(r.GeneratorWaits, " of waiting in the generator")
	if r.Floor != nil {
		addLine("floor", "%v", r.Floor)
		addLine("  when idle", "%v", r.IdleFloor)
	}
	addLine("reads", "%.0f/s, p50 %.2f ms, p99 %.2f ms, %d misses", r.ReadsPerSecond, r.ReadLatencyP50Ms, r.ReadLatencyP99Ms, r.ReadMissCount)
	if r.StandbyLagMaxMs != nil {
		addLine("standby lag", "p50 %.0f ms, p99 %.0f ms, max %.0f ms", *r.StandbyLagP50Ms, *r.StandbyLagP99Ms, *r.StandbyLagMaxMs)
	}
	if r.UnreadLagSampleCount > 0 {
		addLine("standby reads", "%d lag samples were confirmed, but their rows could not be read", r.UnreadLagSampleCount)
	}
	if r.Feed != nil {
		addLine("change feed", "%d transactions, delay p50 %.0f ms, p99 %.0f ms, max %.0f ms", r.Feed.TransactionCount, r.Feed.DelayP50Ms, r.Feed.DelayP99Ms, r.Feed.DelayMaxMs)
	}
	addLine("longest stall", "%.0f ms", r.LongestStallMs)
	if r.CPUUsPerCommit != nil {
		addLine("per commit", "%.1f µs of CPU (client %.1f, primary %.1f, standby %.1f, link %.1f), %.0f bytes to disk", *r.CPUUsPerCommit,
			*r.ClientCPUUsPerCommit, *r.PrimaryCPUUsPerCommit, *r.StandbyCPUUsPerCommit, *r.LinkCPUUsPerCommit, *r.DiskBytesPerCommit)
		addLine("  disk", "%.0f bytes to logs, %.0f to checkpoints, %.0f to compactions", *r.LogBytesPerCommit, *r.CheckpointBytesPerCommit, *r.CompactionBytesPerCommit)
		addLine("  deferred", "%+.0f bytes of compaction debt, %+.0f of unmerged runs", *r.DebtBytesPerCommit, *r.UnmergedBytesPerCommit)
	}
	addLine("within limits", "%t (p99 at most %v, lag at most %v)", r.WithinLimits, latencyLimit, lagLimit)
	addLine("verified", "%t (%d rows, %d primary and %d standby audits, %d violations)",
		r.Verified, r.VerifiedRowCount, r.PrimaryAuditCount, r.StandbyAuditCount, r.ViolationCount)
	if r.RecordedOperationCount > 0 {
		addLine("history", "%d recorded operations, %d forced failovers, %d lost commits", r.RecordedOperationCount, r.ForcedFailoverCount, r.LostCommitCount)
	}
	for _, violation := range r.Violations {
		addLine("  violation", "%s", violation)
	}
	if r.VerifyError != "" {
		addLine("  error", "%s", r.VerifyError)
	}
	if r.Breakdown != nil {
		text.WriteString(r.Breakdown.String())
	}
	return text.String()
}
