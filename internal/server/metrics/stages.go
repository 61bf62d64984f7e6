package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jinhai-freight/plimsoll/internal/base/stagetime"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

func (s scrape) collectStages(sources Sources) {
	for stage := range stagetime.StageCount {
		histogram := &sources.Runtime.Stages[stage]
		if stage == stagetime.PeerQueue {
			histogram = &sources.Transport.QueueTimes
		}
		s.addHistogram("stage_duration_seconds", "Time that requests and their messages spent in each stage.", histogram, "stage", stage.String())
	}
}

func (s scrape) collectBackground(stats background.Stats) {
	s.addGauge("background_core_limit", "Cores that checkpoints, compactions and large scans may use together, or 0 for no limit.", stats.CoreLimit)
	s.addCounter("background_busy_seconds_total", "Time that background jobs computed.", stats.BusyTime.Seconds())
	s.addCounter("background_wait_seconds_total", "Time that background jobs slept to stay within their limit.", stats.WaitTime.Seconds())
}

func (s scrape) addHistogram(name, help string, histogram *stagetime.Histogram, labels ...string) {
	buckets, count := make(map[float64]uint64, len(stagetime.Bounds)), uint64(0)
	for index, bound := range stagetime.Bounds {
		count += histogram.Counts[index].Load()
		buckets[bound.Seconds()] = count
	}
	count += histogram.Counts[len(stagetime.Bounds)].Load()
	sum := float64(histogram.SumMicroseconds.Load()) * time.Microsecond.Seconds()
	s <- prometheus.MustNewConstHistogram(describeMetric(name, help, labels), count, sum, buckets)
}
