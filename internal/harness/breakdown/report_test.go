package breakdown

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/harness/scrape"
)

// fakeNode produces the scrapes of a process.
type fakeNode struct{ values scrape.Values }

// advance adds a second with 100 commits that take latency, in which a quarter of the CPU is stolen, and returns the scrape.
func (n fakeNode) advance(latency time.Duration) scrape.Values {
	n.values[elapsedSeries]++
	n.values[getSeries(commitStage, "_count")] += 100
	n.values[getSeries(commitStage, "_sum")] += 100 * latency.Seconds()
	for _, bound := range stagetime.Bounds {
		if bucket := getSeries(commitStage, "_bucket"); latency <= bound {
			bucket.UpperBound = bound.Seconds()
			n.values[bucket] += 100
		}
	}
	n.values.AddScaled(scrape.Values{{Name: "machine_cpu_seconds_total", Labels: "steal"}: 1, {Name: "machine_cpu_seconds_total", Labels: "idle"}: 3}, 1)
	n.values[scrape.Series{Name: "process_cpu_seconds_total"}] += 2
	sample := scrape.Values{}
	sample.AddScaled(n.values, 1)
	return sample
}

func TestReportFindsTheSlowestSecondAndSkipsARestart(t *testing.T) {
	r := recording{nodes: []*nodeRecord{{total: scrape.Values{}}}}
	first, restarted := fakeNode{scrape.Values{}}, fakeNode{scrape.Values{{Name: "process_start_time_seconds"}: 1}}
	const typical, slow = 4 * time.Millisecond, 90 * time.Millisecond
	for _, sample := range []scrape.Values{
		first.advance(time.Second), first.advance(typical), first.advance(slow), first.advance(typical),
		restarted.advance(time.Second), restarted.advance(typical), nil, restarted.advance(time.Second),
	} {
		r.addSamples([]scrape.Values{sample})
	}
	report := r.summarize()
	require.Equal(t, 2, report.SlowestSecond)
	// The buckets of the two latencies are 3.5 to 5 ms and 75 to 100 ms.
	require.Equal(t, Stage{Name: commitStage, P50Ms: 4.5, P99Ms: 99, MeanMs: 25.5, TypicalSecondMs: 4, SlowestSecondMs: 90}, report.Stages[0])
	require.InDelta(t, 25, report.Machines[0].CPUPercent["steal"], 0)
	require.InDelta(t, 2, report.Machines[0].NodeCores, 0)
}
