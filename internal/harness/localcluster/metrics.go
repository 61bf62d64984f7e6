package localcluster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
)

// FetchMetric returns the sum of the series of node's metric plimsoll_NAME. If
// labelValues is not empty, it counts only the series that have one of them.
func (c *Cluster) FetchMetric(node kv.NodeID, name string, labelValues ...string) (sum float64, err error) {
	name = "plimsoll_" + name
	httpClient, baseURL, err := c.NewHTTPClient(node)
	if err != nil {
		return 0, err
	}
	response, err := httpClient.Get(baseURL + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil || families[name] == nil {
		return 0, errors.Join(fmt.Errorf("metric %s is missing", name), err)
	}
	for _, series := range families[name].Metric {
		isSelected := len(labelValues) == 0
		for _, label := range series.Label {
			isSelected = isSelected || slices.Contains(labelValues, label.GetValue())
		}
		if isSelected {
			sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
		}
	}
	return sum, nil
}
