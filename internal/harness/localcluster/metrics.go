package localcluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/harness/scrape"
)

// FetchMetric returns the sum of the series of node's metric plimsoll_NAME. If
// labelValues is not empty, it counts only the series that have one of them.
func (c *Cluster) FetchMetric(node kv.NodeID, name string, labelValues ...string) (sum float64, err error) {
	httpClient, baseURL, err := c.NewHTTPClient(node)
	if err != nil {
		return 0, err
	}
	values, err := scrape.Fetch(context.Background(), httpClient, baseURL, "")
	if err != nil {
		return 0, err
	}
	isPresent := false
	for series, value := range values {
		if series.Name != name {
			continue
		}
		isPresent = true
		if len(labelValues) == 0 || slices.ContainsFunc(strings.Split(series.Labels, ","), func(label string) bool { return slices.Contains(labelValues, label) }) {
			sum += value
		}
	}
	if !isPresent {
		return 0, fmt.Errorf("metric plimsoll_%s is missing", name)
	}
	return sum, nil
}
