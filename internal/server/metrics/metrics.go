// Package metrics exports a node's counters in the Prometheus format.
//
// The parts of a node keep plain atomic counters and do not depend on Prometheus.
// This package reads them during a scrape, so a metric costs nothing in between.
// No label has a value that a client chooses.
package metrics

import (
	"context"
	"net/http"
	"regexp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
	"github.com/jinhai-freight/plimsoll/internal/gateway/feed"
	"github.com/jinhai-freight/plimsoll/internal/server/eventloop"
	"github.com/jinhai-freight/plimsoll/internal/server/transport"
	"github.com/jinhai-freight/plimsoll/internal/shard"
	"github.com/jinhai-freight/plimsoll/internal/site/tasks"
	"github.com/jinhai-freight/plimsoll/internal/storage/diskbase"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
	"github.com/jinhai-freight/plimsoll/internal/sys/background"
)

const maxConcurrentScrapes = 8

// Sources are the parts of a node that have counters.
type Sources struct {
	Gateway   *gateway.Stats
	Callers   *gateway.CallerTable
	Feeds     *feed.Stats
	Tasks     *tasks.Stats
	Shards    *shard.Stats
	Log       wal.Log
	Engine    *diskbase.Engine
	Transport *transport.Transport
	Runtime   *eventloop.Runtime
	GetStatus func(context.Context) (*pb.SiteStatus, error)
	// GetCertificateExpiry is nil without TLS.
	GetCertificateExpiry func() time.Time
	GetHeldCommitCount   func() uint64
}

// NewHandler returns the handler of /metrics.
func NewHandler(sources Sources) http.Handler { return newProcessHandler(nodeCollector{sources}) }

// newProcessHandler adds the metrics of the process and the Go runtime to those of collector.
func newProcessHandler(collector prometheus.Collector) http.Handler {
	schedulerLatency := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^/sched/latencies:")})
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector,
		collectors.NewGoCollector(schedulerLatency), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}

type nodeCollector struct{ sources Sources }

// Describe sends nothing, because the set of metrics depends on the site's role.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(output chan<- prometheus.Metric) {
	s := scrape(output)
	s.collectGateway(c.sources.Gateway)
	s.collectCallers(c.sources.Callers)
	s.collectTasks(c.sources.Tasks)
	s.collectShards(c.sources.Shards)
	s.collectLog(c.sources.Log.GetStats())
	engine := c.sources.Engine.GetStats()
	s.collectEngine(engine)
	s.collectResidentMemory(c.sources.Shards, engine.IndexBytes+engine.FilterBytes+engine.BlockCacheBytes, c.sources.Feeds.BufferedBytes.Load())
	s.addGauge("feeds", "Change feeds that this node serves.", float64(c.sources.Feeds.FeedCount.Load()))
	s.collectTransport(c.sources.Transport)
	s.collectLoops(c.sources.Runtime)
	s.collectStages(c.sources)
	s.collectMachine()
	s.collectBackground(background.GetStats())
	s.addCounter("held_commits_total", "Prepared commits that fault injection has left undecided.", float64(c.sources.GetHeldCommitCount()))
	s.collectCertificateExpiry(c.sources.GetCertificateExpiry)
	ctx, cancel := context.WithTimeout(context.Background(), timing.MetricsStatusTimeout)
	defer cancel()
	// If the agent does not answer, status is nil and the site counts as unavailable.
	status, _ := c.sources.GetStatus(ctx)
	s.collectSite(status)
}

func (s scrape) collectCertificateExpiry(getExpiry func() time.Time) {
	if getExpiry != nil {
		s.addGauge("certificate_expiry_timestamp_seconds", "When the process's certificate, or one that it depends on, expires.", float64(getExpiry().Unix()))
	}
}

// scrape receives the metrics of one collection. Labels are given as name, value, name, value.
type scrape chan<- prometheus.Metric

func (s scrape) addCounter(name, help string, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describeMetric(name, help, labels), prometheus.CounterValue, value)
}

func (s scrape) addGauge(name, help string, value float64, labels ...string) {
	s <- prometheus.MustNewConstMetric(describeMetric(name, help, labels), prometheus.GaugeValue, value)
}

func (s scrape) addFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.addGauge(name, help, value, labels...)
}

func describeMetric(name, help string, labels []string) *prometheus.Desc {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	return prometheus.NewDesc("plimsoll_"+name, help, nil, constantLabels)
}
