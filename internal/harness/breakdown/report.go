package breakdown

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/harness/scrape"
)

// commitStage is a whole commit in its gateway, which includes the other stages.
const commitStage = "commit"

// Report says where the time went. Scripts depend on its JSON field names.
type Report struct {
	// Stages covers the nodes that have coordinated commits.
	Stages   []Stage   `json:"stages"`
	Machines []Machine `json:"machines"`
	// SlowestSecond counts from the start of the window. That second had the highest mean of the stage "commit".
	SlowestSecond int `json:"slowest_second"`
}

// Stage has the times of one stage. The percentiles are interpolated within the histogram's buckets.
type Stage struct {
	Name   string  `json:"name"`
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	MeanMs float64 `json:"mean_ms"`
	// These are the means in the second with the median commit time, and in Report.SlowestSecond.
	TypicalSecondMs float64 `json:"typical_second_ms"`
	SlowestSecondMs float64 `json:"slowest_second_ms"`
}

// Machine describes one node and the machine on which it runs. Nodes that share a machine repeat its figures.
type Machine struct {
	Node kv.NodeID `json:"node"`
	Site string    `json:"site"`
	// CPUPercent divides the machine's cores among cpuModes.
	CPUPercent map[string]float64 `json:"cpu_percent"`
	// NodeCores is the node's own CPU use, and WaitingThreads the mean number of its threads that wait for a core.
	NodeCores      float64 `json:"node_cores"`
	WaitingThreads float64 `json:"waiting_threads"`
	// These are shares of the time. WorkerPercent is that of the busiest worker.
	GatewayPercent float64 `json:"gateway_percent"`
	WorkerPercent  float64 `json:"worker_percent"`
	LogSyncPercent float64 `json:"log_sync_percent"`

	SentMBPerSecond      float64 `json:"sent_mb_per_second"`
	SentPacketsPerSecond float64 `json:"sent_packets_per_second"`
	ReadMBPerSecond      float64 `json:"read_mb_per_second"`
	WrittenMBPerSecond   float64 `json:"written_mb_per_second"`
	// MeanMs has the node's mean for each stage.
	MeanMs map[string]float64 `json:"mean_ms"`
}

// cpuModes are the labels of plimsoll_machine_cpu_seconds_total.
var cpuModes = []string{"user", "kernel", "interrupts", "disk_wait", "steal", "idle"}

// machineStages are the stages that show which machine the others wait for.
var machineStages = []string{commitStage, stagetime.Epoch.String(), stagetime.Quorum.String(), stagetime.LogSync.String()}

func listStageNames() []string {
	names := []string{commitStage}
	for stage := range stagetime.StageCount {
		names = append(names, stage.String())
	}
	return names
}

// getSeries returns the series of a stage's histogram that has suffix.
func getSeries(stage, suffix string) scrape.Series {
	if stage == commitStage {
		return scrape.Series{Name: "commit_duration_seconds" + suffix}
	}
	return scrape.Series{Name: "stage_duration_seconds" + suffix, Labels: stage}
}

// divide returns a figure with two decimals, which is zero if divisor is.
func divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(100*dividend/divisor) / 100
}

func computeMeanMs(values scrape.Values, stage string) float64 {
	return divide(1000*values[getSeries(stage, "_sum")], values[getSeries(stage, "_count")])
}

// computeQuantileMs returns the highest bound if the quantile is above it.
func computeQuantileMs(values scrape.Values, stage string, quantile float64) float64 {
	rank, bucket := quantile*values[getSeries(stage, "_count")], getSeries(stage, "_bucket")
	var lowerBound, lowerCount float64
	for _, bound := range stagetime.Bounds {
		bucket.UpperBound = bound.Seconds()
		count := values[bucket]
		if count >= rank {
			return divide(1000*(lowerBound*(count-rank)+bucket.UpperBound*(rank-lowerCount)), count-lowerCount)
		}
		lowerBound, lowerCount = bucket.UpperBound, count
	}
	return 1000 * lowerBound
}

func (r *recording) summarize() *Report {
	report, total := &Report{}, scrape.Values{}
	for _, node := range r.nodes {
		report.Machines = append(report.Machines, node.summarize())
		if node.total[getSeries(commitStage, "_count")] > 0 {
			total.AddScaled(node.total, 1)
		}
	}
	// The first element has no start, and so no increases.
	seconds := []int{0}
	for second, period := range r.periods {
		if period[getSeries(commitStage, "_count")] > 0 {
			seconds = append(seconds, second)
		}
	}
	slices.SortStableFunc(seconds, func(first, second int) int {
		return cmp.Compare(computeMeanMs(r.periods[first], commitStage), computeMeanMs(r.periods[second], commitStage))
	})
	report.SlowestSecond = seconds[len(seconds)-1]
	for _, stage := range listStageNames() {
		report.Stages = append(report.Stages, Stage{
			Name: stage, P50Ms: computeQuantileMs(total, stage, 0.5), P99Ms: computeQuantileMs(total, stage, 0.99), MeanMs: computeMeanMs(total, stage),
			TypicalSecondMs: computeMeanMs(r.periods[seconds[len(seconds)/2]], stage), SlowestSecondMs: computeMeanMs(r.periods[report.SlowestSecond], stage),
		})
	}
	return report
}

func (n *nodeRecord) summarize() Machine {
	const cpuMetric, busyMetric = "machine_cpu_seconds_total", "loop_busy_seconds_total"
	getRate := func(name, labels string, factor float64) float64 {
		return divide(factor*n.total.Get(name, labels), n.total[elapsedSeries])
	}
	machine := Machine{
		Node: n.ID, Site: n.Site, CPUPercent: map[string]float64{}, MeanMs: map[string]float64{},
		NodeCores: getRate("process_cpu_seconds_total", "", 1), WaitingThreads: getRate("run_queue_seconds_total", "", 1),
		GatewayPercent: getRate(busyMetric, "gateway", 100), LogSyncPercent: getRate("stage_duration_seconds_sum", stagetime.LogSync.String(), 100),
		SentMBPerSecond: getRate("machine_sent_bytes_total", "", 1e-6), SentPacketsPerSecond: getRate("machine_sent_packets_total", "", 1),
		ReadMBPerSecond: getRate("disk_read_bytes_total", "", 1e-6), WrittenMBPerSecond: getRate("disk_written_bytes_total", "", 1e-6),
	}
	var cpuSeconds float64
	for series, value := range n.total {
		switch {
		case series.Name == cpuMetric:
			cpuSeconds += value
		case series.Name == busyMetric && strings.HasPrefix(series.Labels, "worker"):
			machine.WorkerPercent = max(machine.WorkerPercent, getRate(busyMetric, series.Labels, 100))
		}
	}
	for _, mode := range cpuModes {
		machine.CPUPercent[mode] = divide(100*n.total.Get(cpuMetric, mode), cpuSeconds)
	}
	for _, stage := range listStageNames() {
		machine.MeanMs[stage] = computeMeanMs(n.total, stage)
	}
	return machine
}

// String formats r as two tables.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\nstage, in ms\tp50\tp99\tmean\tin a typical second\tin the slowest, second %d\t\n", r.SlowestSecond)
	for _, s := range r.Stages {
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t\n", s.Name, s.P50Ms, s.P99Ms, s.MeanMs, s.TypicalSecondMs, s.SlowestSecondMs)
	}
	fmt.Fprintf(table, "\nnode\tsite\t%s\tcores\twaiting\tgateway\tworker\tsyncing\tsent MB/s\tpackets/s\tread MB/s\twritten MB/s\t%s ms\t\n",
		strings.Join(cpuModes, "\t"), strings.Join(machineStages, " ms\t"))
	for _, m := range r.Machines {
		fmt.Fprintf(table, "%d\t%s\t", m.Node, m.Site)
		for _, mode := range cpuModes {
			fmt.Fprintf(table, "%.0f%%\t", m.CPUPercent[mode])
		}
		fmt.Fprintf(table, "%.2f\t%.2f\t%.0f%%\t%.0f%%\t%.0f%%\t%.0f\t%.0f\t%.0f\t%.0f\t", m.NodeCores, m.WaitingThreads, m.GatewayPercent, m.WorkerPercent,
			m.LogSyncPercent, m.SentMBPerSecond, m.SentPacketsPerSecond, m.ReadMBPerSecond, m.WrittenMBPerSecond)
		for _, stage := range machineStages {
			fmt.Fprintf(table, "%.2f\t", m.MeanMs[stage])
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}
