package metrics

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/jinhai-freight/plimsoll/internal/site/witness"
)

// WitnessSources are the parts of the witness process that have counters.
type WitnessSources struct {
	// GetStats must return within a bounded time.
	GetStats func(context.Context) (witness.Stats, error)
	// GetCertificateExpiry is nil without TLS.
	GetCertificateExpiry func() time.Time
}

// NewWitnessHandler returns the handler of the witness's /metrics.
func NewWitnessHandler(sources WitnessSources) http.Handler {
	return newProcessHandler(witnessCollector{sources})
}

type witnessCollector struct{ sources WitnessSources }

// Describe sends nothing, because the set of metrics depends on the configuration.
func (witnessCollector) Describe(chan<- *prometheus.Desc) {}

func (c witnessCollector) Collect(output chan<- prometheus.Metric) {
	s := scrape(output)
	s.collectCertificateExpiry(c.sources.GetCertificateExpiry)
	stats, err := c.sources.GetStats(context.Background())
	if err != nil {
		// The scrape fails, so the witness counts as down.
		output <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	s.addCounter("witness_writes_total", "Synced writes of the witness's state.", float64(stats.WriteCount))
	s.addGauge("witness_write_stall_seconds", "Age of the running write of the witness's state.", stats.WriteStall.Seconds())
	for site, silence := range stats.SiteSilence {
		s.addGauge("witness_site_silence_seconds", "Time since the witness has heard from any node of a site.", silence.Seconds(), "site", site)
	}
}
