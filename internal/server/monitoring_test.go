package server_test

import (
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
)

var metricNamePattern = regexp.MustCompile(`\b(plimsoll_[a-z_]+?)(_bucket|_sum|_count)?\b`)

func listMetricNames(text string) []string {
	names := map[string]bool{}
	for _, match := range metricNamePattern.FindAllStringSubmatch(text, -1) {
		names[match[1]] = true
	}
	return slices.Sorted(maps.Keys(names))
}

func readMetricNames(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	requireSuccess(t, err)
	// The continuous backup is another process, and has a test for its own metrics.
	return slices.DeleteFunc(listMetricNames(string(text)), func(name string) bool { return strings.HasPrefix(name, "plimsoll_backup_") })
}

func TestMonitoring(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, StandbyNodeCount: 1, HasWitness: true})
	node := connect(t, cluster, createToken(t, cluster, security.RoleWrite))
	waitUntil(t, "a write succeeds", func() bool {
		statusCode, _ := node.sendHTTP(t, "PUT /v1/keys/key", "value")
		return statusCode == http.StatusNoContent
	})
	_, text := node.sendHTTP(t, "GET /metrics", "")
	witnessText := fetchWitnessMetrics(t, cluster)
	for _, page := range []string{text, witnessText} {
		if problems, err := promlint.New(strings.NewReader(page)).Lint(); err != nil || len(problems) > 0 {
			t.Errorf("promlint found %v, error %v", problems, err)
		}
	}
	for _, line := range []string{`plimsoll_commits_total{shards="one"} 1`, `plimsoll_site_info{role="primary",site="east"} 1`, "plimsoll_replicas 8"} {
		if !strings.Contains(text, "\n"+line+"\n") {
			t.Errorf("the metrics lack the line %s", line)
		}
	}
	exported := listMetricNames(text + witnessText)
	documented := readMetricNames(t, "../../docs/reference/metrics.md")
	if names := subtractNames(exported, documented); len(names) > 0 {
		t.Errorf("metrics %v are exported but not documented", names)
	}
	if names := subtractNames(slices.Concat(documented, readMetricNames(t, "../../deploy/alerts.yml")), exported); len(names) > 0 {
		t.Errorf("metrics %v are documented or used in an alert rule, but not exported", names)
	}
}

func fetchWitnessMetrics(t *testing.T, cluster *localcluster.Cluster) string {
	httpClient, baseURL, err := cluster.NewHTTPClient(kv.WitnessNode)
	requireSuccess(t, err)
	response, err := httpClient.Get(baseURL + "/metrics")
	requireSuccess(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return string(text)
}

func subtractNames(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}
