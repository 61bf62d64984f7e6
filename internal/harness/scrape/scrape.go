// Package scrape reads the Prometheus metrics of a running process.
package scrape

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Series names one value. The bucket of a histogram has the suffix _bucket and its upper bound, as in the text format.
type Series struct {
	// Name has no prefix "plimsoll_", and Labels has the label values, separated by commas.
	Name, Labels string
	UpperBound   float64
}

// Values has the counters, gauges and histograms of one scrape.
type Values map[Series]float64

// Fetch reads /metrics below baseURL. bearerToken may be empty.
func Fetch(ctx context.Context, httpClient *http.Client, baseURL, bearerToken string) (Values, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	if bearerToken != "" {
		request.Header.Set("Authorization", "Bearer "+bearerToken)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s has the status %s", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", request.URL, err)
	}
	values := Values{}
	for name, family := range families {
		name = strings.TrimPrefix(name, "plimsoll_")
		for _, metric := range family.Metric {
			var labelValues []string
			for _, label := range metric.Label {
				labelValues = append(labelValues, label.GetValue())
			}
			labels, histogram := strings.Join(labelValues, ","), metric.GetHistogram()
			if histogram == nil {
				values[Series{Name: name, Labels: labels}] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
				continue
			}
			values[Series{Name: name + "_sum", Labels: labels}] = histogram.GetSampleSum()
			values[Series{Name: name + "_count", Labels: labels}] = float64(histogram.GetSampleCount())
			for _, bucket := range histogram.Bucket {
				values[Series{name + "_bucket", labels, bucket.GetUpperBound()}] = float64(bucket.GetCumulativeCount())
			}
		}
	}
	return values, nil
}

// Get returns the value of a counter or gauge, or zero if it is absent.
func (v Values) Get(name, labels string) float64 { return v[Series{Name: name, Labels: labels}] }

// AddScaled adds factor times each of other's values.
func (v Values) AddScaled(other Values, factor float64) {
	for series, value := range other {
		v[series] += factor * value
	}
}
