// Package breakdown reports where a deployment's time goes, from the metrics of its nodes.
package breakdown

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jinhai-freight/plimsoll/client"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/harness/scrape"
)

const (
	samplePeriod = time.Second
	// scrapeTimeout keeps a dead node from delaying the next sample.
	scrapeTimeout = samplePeriod * 9 / 10
)

// elapsedSeries is the time in seconds over which the other increases were measured.
var elapsedSeries = scrape.Series{Name: "elapsed_seconds"}

// nodeRecord has the increases of one node's metrics, over the periods in which one process has answered at both ends.
type nodeRecord struct {
	config.Node
	total scrape.Values
	// last is nil if the node has not answered the last scrape.
	last scrape.Values
}

// recording has the metrics of one window.
type recording struct {
	nodes []*nodeRecord
	// periods has, for each samplePeriod, the increases of the sums and counts of all nodes' histograms.
	periods []scrape.Values
}

// Measure samples all nodes of deployment for duration, or until ctx ends. It fails only if no node answers at the start.
func Measure(ctx context.Context, deployment *config.Config, credentials client.Config, duration time.Duration) (*Report, error) {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: credentials.TLS}, Timeout: scrapeTimeout}
	defer httpClient.CloseIdleConnections()
	var r recording
	for _, node := range deployment.Nodes {
		r.nodes = append(r.nodes, &nodeRecord{Node: node, total: scrape.Values{}})
	}
	start, ticker := time.Now(), time.NewTicker(samplePeriod)
	defer ticker.Stop()
	for index := 0; index <= int(duration/samplePeriod) && ctx.Err() == nil; index++ {
		if index > 0 {
			<-ticker.C
		}
		samples := make([]scrape.Values, len(r.nodes))
		var scrapes errgroup.Group
		for position, node := range deployment.Nodes {
			scrapes.Go(func() (err error) {
				if samples[position], err = scrape.Fetch(ctx, httpClient, deployment.FormatHTTPURL(node), credentials.Token); err == nil {
					samples[position][elapsedSeries] = time.Since(start).Seconds()
				}
				return err
			})
		}
		err := scrapes.Wait()
		if answerCount := r.addSamples(samples); answerCount == 0 && index == 0 {
			return nil, fmt.Errorf("no node serves its metrics: %w", err)
		}
	}
	return r.summarize(), nil
}

// addSamples takes one scrape per node, which is nil if it has failed, and returns the number of the others.
func (r *recording) addSamples(samples []scrape.Values) (answerCount int) {
	period := scrape.Values{}
	for index, node := range r.nodes {
		previous, sample := node.last, samples[index]
		if node.last = sample; sample == nil {
			continue
		}
		answerCount++
		const startTime = "process_start_time_seconds"
		if previous == nil || previous.Get(startTime, "") != sample.Get(startTime, "") {
			continue
		}
		increase := maps.Clone(sample)
		increase.AddScaled(previous, -1)
		node.total.AddScaled(increase, 1)
		maps.DeleteFunc(increase, func(series scrape.Series, _ float64) bool {
			return !strings.HasSuffix(series.Name, "_sum") && !strings.HasSuffix(series.Name, "_count")
		})
		period.AddScaled(increase, 1)
	}
	r.periods = append(r.periods, period)
	return answerCount
}
