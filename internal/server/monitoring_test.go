package server_test

import (
	"context"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/jinhai-freight/plimsoll/internal/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/security"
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
	return listMetricNames(string(text))
}

func TestMonitoring(t *testing.T) {
	t.Parallel()
	cluster := localclustertest.Start(t, localcluster.Options{UseTLS: true, StandbyNodeCount: 1})
	node := connect(t, cluster, createToken(t, cluster, security.RoleWrite))
	waitUntil(t, "a write succeeds", func() bool {
		statusCode, _ := node.sendHTTP(t, "PUT /v1/keys/key", "value")
		return statusCode == http.StatusNoContent
	})
	t.Run("metrics", func(t *testing.T) { testMetrics(t, node) })
	t.Run("status page", func(t *testing.T) { testStatusPage(t, cluster, node) })
}

func testMetrics(t *testing.T, node *endpoint) {
	_, text := node.sendHTTP(t, "GET /metrics", "")
	if problems, err := promlint.New(strings.NewReader(text)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("promlint found %v, error %v", problems, err)
	}
	for _, line := range []string{`plimsoll_commits_total{shards="one"} 1`, `plimsoll_site_info{role="primary",site="east"} 1`, "plimsoll_replicas 8"} {
		if !strings.Contains(text, "\n"+line+"\n") {
			t.Errorf("the metrics lack the line %s", line)
		}
	}
	exported := listMetricNames(text)
	documented := readMetricNames(t, "../../docs/monitoring.md")
	if names := subtractNames(exported, documented); len(names) > 0 {
		t.Errorf("metrics %v are exported but not documented", names)
	}
	if names := subtractNames(slices.Concat(documented, readMetricNames(t, "../../deploy/alerts.yml")), exported); len(names) > 0 {
		t.Errorf("metrics %v are documented or used in an alert rule, but not exported", names)
	}
}

func subtractNames(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

func startBrowser(t *testing.T) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WSURLReadTimeout(testTimeout),
		chromedp.IgnoreCertErrors, chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	allocator, cancelAllocator := chromedp.NewExecAllocator(newContext(t), options...)
	t.Cleanup(cancelAllocator)
	browser, cancelBrowser := chromedp.NewContext(allocator)
	t.Cleanup(cancelBrowser)
	return browser
}

func testStatusPage(t *testing.T, cluster *localcluster.Cluster, node *endpoint) {
	browser := startBrowser(t)
	waitForPage := func(condition string) {
		t.Helper()
		waitUntil(t, condition, func() bool {
			isTrue, err := chromedp.Run(browser, chromedp.Evaluate[bool](condition))
			requireSuccess(t, err)
			return isTrue
		})
	}
	requireSuccess(t, chromedp.Do(browser, chromedp.Navigate(node.baseURL), chromedp.WaitVisible("#token"),
		chromedp.SendKeys("#token", node.token), chromedp.Click("#sign-in button")))
	waitForPage(`document.querySelectorAll("#sites .shard.healthy").length == 16`)
	waitForPage(`/Site east\s+primary[^]*Site west\s+standby/.test(document.body.innerText)`)
	waitForPage(`[...document.querySelectorAll("#charts path")].some((path) => /^M[\d.,]+h0L/.test(path.getAttribute("d")))`)

	requireSuccess(t, cluster.Kill(3, 4))
	waitForPage(`document.querySelectorAll("#sites article:first-child .shard.degraded").length == 8`)
	waitForPage(`document.body.innerText.includes("no heartbeat from node 3")`)
	waitForPage(`document.body.innerText.includes('site "west" does not answer')`)

	// Text from the server stays text.
	const markup = `<img id=injected>`
	requireSuccess(t, chromedp.Do(browser, chromedp.Evaluate[chromedp.Void](`{
		const fetchOriginal = fetch;
		fetch = async (...parameters) => {
			const response = await fetchOriginal(...parameters);
			return new Response((await response.text()).replaceAll("east", "`+markup+`"), response);
		};
	}`)))
	waitForPage(`document.body.innerText.includes("Site ` + markup + `") && !document.getElementById("injected")`)
}
