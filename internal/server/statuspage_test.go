package server_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/jinhai-freight/plimsoll/internal/base/kv"
	"github.com/jinhai-freight/plimsoll/internal/config"
	"github.com/jinhai-freight/plimsoll/internal/config/security"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster"
	"github.com/jinhai-freight/plimsoll/internal/harness/localcluster/localclustertest"
	"github.com/jinhai-freight/plimsoll/internal/server/faults"
)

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

// pageTest is a browser and the cluster whose status page it shows.
type pageTest struct {
	*localcluster.Cluster
	t       *testing.T
	browser context.Context
}

func startPageTest(t *testing.T, options localcluster.Options) pageTest {
	t.Parallel()
	options.Debug = config.Debug{FaultControls: true}
	return pageTest{localclustertest.Start(t, options), t, startBrowser(t)}
}

func (p pageTest) openPage(node kv.NodeID) {
	requireSuccess(p.t, chromedp.Do(p.browser, chromedp.EmulateViewport(1280, 800), chromedp.Navigate(p.Config().FormatHTTPURL(p.Config().Nodes[node-1]))))
}

func (p pageTest) runCommand(arguments ...string) (string, error) {
	return localclustertest.RunCommand(p.t, append(arguments, "--dir", p.Directory())...)
}

func (p pageTest) mustRunCommand(arguments ...string) {
	p.t.Helper()
	_, err := p.runCommand(arguments...)
	requireSuccess(p.t, err)
}

// waitForCondition waits until a JavaScript expression is true.
func (p pageTest) waitForCondition(expression string) {
	p.t.Helper()
	var text string
	for ; ; time.Sleep(100 * time.Millisecond) {
		result, err := chromedp.Run(p.browser, chromedp.Evaluate[string]("("+expression+`) ? "" : "text: " + document.body?.innerText`))
		if err != nil {
			p.t.Fatalf("waiting for %s: %v; the page had the %s", expression, err, text)
		}
		if text = result; text == "" {
			return
		}
	}
}

// waitForText waits until the visible text matches all of the regular expressions at once.
func (p pageTest) waitForText(patterns ...string) {
	p.t.Helper()
	p.waitForCondition("[/" + strings.Join(patterns, "/, /") + "/].every((pattern) => pattern.test(document.body?.innerText ?? \"\"))")
}

func (p pageTest) requireNoText(pattern string) {
	p.t.Helper()
	text, err := chromedp.Run(p.browser, chromedp.Evaluate[string]("document.body.innerText"))
	if requireSuccess(p.t, err); regexp.MustCompile(pattern).MatchString(text) {
		p.t.Errorf("the page matches %q:\n%s", pattern, text)
	}
}

func (p pageTest) waitForElementCount(selector string, expected int) {
	p.t.Helper()
	p.waitForCondition(fmt.Sprintf("document.querySelectorAll(%q).length == %d", selector, expected))
}

// saveScreenshot keeps a picture for `go test -artifacts`.
func (p pageTest) saveScreenshot(name string) {
	picture, err := chromedp.Run(p.browser, chromedp.FullScreenshot(100))
	requireSuccess(p.t, err)
	requireSuccess(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), picture, 0o600))
}

func TestStatusPageSignIn(t *testing.T) {
	p := startPageTest(t, localcluster.Options{UseTLS: true, PrimaryNodeCount: 1, StandbyNodeCount: 1})
	signIn := func(token string) {
		requireSuccess(t, chromedp.Do(p.browser, chromedp.WaitVisible("#token"), chromedp.SendKeys("#token", token), chromedp.Click("#sign-in button")))
	}
	p.openPage(1)
	p.waitForText("Sign in to see the status")
	p.requireNoText(`[{}]`)
	signIn("mistyped")
	p.waitForText("This token is not valid")
	p.requireNoText(`[{}]`)
	p.saveScreenshot("sign-in")
	signIn(createToken(t, p.Cluster, security.RoleMonitor))
	p.waitForText("No problems", `Site east\s+primary\s+available[^]*Site west\s+standby\s+available`)
	p.waitForElementCount("#sites .shard.healthy", 16)
	p.waitForCondition(`[...document.querySelectorAll("#charts path")].some((path) => /h0L/.test(path.getAttribute("d")))`)

	// Text from the server stays text.
	const markup = `<img id=injected>`
	requireSuccess(t, chromedp.Do(p.browser, chromedp.Evaluate[chromedp.Void](`{
		const fetchOriginal = fetch;
		fetch = async (...parameters) => {
			const response = await fetchOriginal(...parameters);
			return new Response((await response.text()).replaceAll("east", "`+markup+`"), response);
		};
	}`)))
	p.waitForText("Site " + markup)
	p.waitForElementCount("#injected", 0)

	requireSuccess(t, chromedp.Do(p.browser, chromedp.Click("#sign-out")))
	p.waitForText("Sign in to see the status")
}

func TestStatusPageShowsNodeFaults(t *testing.T) {
	p := startPageTest(t, localcluster.Options{StandbyNodeCount: 1})
	p.openPage(1)
	p.waitForText("No problems")

	// The details and the focus outlast the updates below.
	requireSuccess(t, chromedp.Do(p.browser, chromedp.Click(`[data-site=east][data-shard="5"]`)))
	p.waitForText(`Shard 5\s+led by node \d, term \d+\s+Voters\s+\d, \d, \d`)

	// The page, the command, the log and the metrics have the same finding.
	const lowSpaceMessage = "site east has too little disk space on node 2"
	requireSuccess(t, p.SetFaults(t.Context(), faults.Set{LowDiskSpace: true}, 2))
	p.waitForText("Problem: "+lowSpaceMessage, "Next: .*plimsoll node add", `2\s+up, .*low disk space`)
	p.requireNoText("No problems")
	waitUntil(t, "status --check, the log and the metrics report the disk", func() bool {
		_, checkErr := p.runCommand("status", "--check")
		log, _ := os.ReadFile(p.LogPath(1))
		value, _ := p.FetchMetric(1, "finding", "low_disk_space")
		return strings.Contains(fmt.Sprint(checkErr), lowSpaceMessage) && strings.Contains(string(log), lowSpaceMessage) && value == 1
	})
	requireSuccess(t, p.SetFaults(t.Context(), faults.Set{LogDelayMilliseconds: 2000}, 2))
	p.waitForText("Warning: site east has a slow disk on node 2", `2\s+up, slow disk`)
	p.saveScreenshot("slow-disk")

	requireSuccess(t, p.Kill(2))
	p.waitForText("has lost contact with node 2", "plimsoll start --node 2", `2\s+down`)
	p.waitForElementCount("[data-site=east].degraded", 8)
	requireSuccess(t, p.Kill(3))
	p.waitForText("has no leader for", `Site east\s+primary\s+unavailable`, `Shard 5\s+no leader`)
	p.waitForElementCount("[data-site=east].down", 8)
	p.waitForCondition(`document.activeElement.dataset.shard == "5"`)
	p.saveScreenshot("majority-dead")

	requireSuccess(t, p.Kill(1))
	p.waitForText("This node does not answer")
	p.requireNoText("available|Standby lag")
}

func TestStatusPageFollowsAFailover(t *testing.T) {
	p := startPageTest(t, localcluster.Options{PrimaryNodeCount: 2, PrimaryReplicaCount: 1, StandbyNodeCount: 1, ShardCount: 2, LagLimit: 8 * time.Second})
	p.mustRunCommand("put", "kept", "1")
	p.mustRunCommand("verify")
	p.openPage(1)
	p.mustRunCommand("local", "link", "--cut")
	p.mustRunCommand("put", "lost", "1")
	p.waitForText("site east has lost contact with site west", "refuses writes because of standby lag", "plimsoll standby suspend")
	other := connect(t, p.Cluster, "")
	other.baseURL = p.Config().FormatHTTPURL(p.Config().Nodes[1])
	p.waitForText(`2\s+up, .*throttling`)
	other.expectHTTP(t, "PUT /v1/keys/refused", "1", 429, "THROTTLED")
	p.waitForText(`2\s+up, .*throttling\s+\d+\s+\d+\s+1\s`)

	requireSuccess(t, p.Kill(1, 2))
	p.openPage(3)
	p.waitForText("site east does not answer", "plimsoll promote --dry-run --site west", "standby lag are unknown", `Site east\s+unreachable`)
	p.requireNoText(`Standby lag|0 ms`)
	p.saveScreenshot("primary-dead")

	p.mustRunCommand("promote", "--force")
	p.waitForText(`Site west\s+primary`, `Loss window\s+from \S+ to \S+`, "its lag limit is lifted", `Standby lag\s+–`)
	p.mustRunCommand("local", "link", "--heal")
	requireSuccess(t, p.StartNodes(t.Context(), 1, 2))
	p.waitForText(`Site east\s+fenced\s+unavailable\s+Timeline\s+\w+\s+Control leader\s+node`, "Next: make it the standby with plimsoll rejoin --site east")
	p.waitForElementCount("#sites .not-serving .healthy", 2)
	p.saveScreenshot("fenced")

	// The rejoin cannot finish while east applies nothing.
	requireSuccess(t, p.SetFaults(t.Context(), faults.Set{ApplyStalled: true}, 1, 2))
	rejoinResult := make(chan error, 1)
	go func() {
		_, err := p.runCommand("rejoin", "--site", "east")
		rejoinResult <- err
	}()
	p.waitForText(`site east is running the procedure rejoin: \w`, `Procedure\s+rejoin running`)
	requireSuccess(t, p.SetFaults(t.Context(), faults.Set{}, 1, 2))
	requireSuccess(t, <-rejoinResult)
	p.waitForText("Warning: site west has 1 pending entry", "plimsoll reconcile list", `Pending entries\s+1`, `Standby lag\s+\d`, `Lag\s+\S+ \(limit 8s\)`)
	p.saveScreenshot("rejoined")
	p.mustRunCommand("reconcile", "apply", "--all", "--include-inserts")
	p.waitForText("No problems")
}

// A paused site answers no request, so the page's own requests to it time out as in a partition.
func TestStatusPageExplainsLostArbiters(t *testing.T) {
	p := startPageTest(t, localcluster.Options{PrimaryNodeCount: 1, ShardCount: 2, HasWitness: true, LagLimit: 10 * time.Minute})
	p.openPage(1)
	p.waitForText("No problems")
	p.mustRunCommand("local", "kill", "witness")
	p.waitForText("site east gets no answer from the witness.*still serves, but without the witness it stops if it loses site west or the link")

	requireSuccess(t, p.Pause(p.NodeIDsOf(localcluster.West)...))
	p.waitForText("site west does not answer this node", `Site west\s+unreachable`, "refuses writes and new reads.*\\s+Next: repair the link or the witness; if the standby has not been promoted")
	p.requireNoText("still serves")
	p.saveScreenshot("partition")

	// Each swatch stays beside its label at the width of a phone.
	for _, width := range []int64{320, 360, 390} {
		requireSuccess(t, chromedp.Do(p.browser, chromedp.EmulateViewport(width, 800)))
		p.waitForCondition(`[...document.querySelectorAll(".legend .shard")].every((swatch) => {
			const label = document.createRange();
			label.selectNode(swatch.nextSibling);
			const box = swatch.getBoundingClientRect();
			return [...label.getClientRects()].every((line) => line.top < box.bottom && box.top < line.bottom);
		})`)
	}
	p.saveScreenshot("phone")
}

func TestStatusPageOfIsolatedNodeHasNoSiteFigures(t *testing.T) {
	p := startPageTest(t, localcluster.Options{StandbyNodeCount: 1, ShardCount: 2})
	p.openPage(1)
	p.waitForText("No problems", `Commits per second, site east\s+\d`, `Standby lag\s+\d`)
	requireSuccess(t, p.SetFaults(t.Context(), faults.Set{DropTo: []kv.NodeID{2, 3, 4}, DropFrom: []kv.NodeID{2, 3, 4}}, 1))
	p.waitForText("This is only the view of node 1", `Commits per second, site east\s+–`, `Standby lag\s+–`, `Throttled per second, site east\s+–`)
	p.saveScreenshot("isolated")
	requireSuccess(t, p.SetFaults(t.Context(), faults.Set{}, 1))
	p.waitForText(`Commits per second, site east\s+\d`, `Standby lag\s+\d`)

	requireSuccess(t, p.Kill(1, 2))
	p.openPage(4)
	p.waitForText("as seen by node 3, site east has lost contact with node 1,2[^]*site west has lost contact with site east, where node 3 knows no control leader")
	p.saveScreenshot("majority-dead")

	// Commands in a site's facts are formatted as those in the findings are.
	requireSuccess(t, chromedp.Do(p.browser, chromedp.Evaluate[chromedp.Void](`{
		const fetchOriginal = fetch;
		fetch = async (...parameters) => {
			const overview = await (await fetchOriginal(...parameters)).json();
			overview.sites[0].status.site_procedure = { kind: "PROMOTE", state: "RUNNING", message: "run \x60plimsoll rejoin\x60" };
			return Response.json(overview);
		};
	}`)))
	p.waitForText(`Procedure\s+promote running: run plimsoll rejoin`)
	p.waitForCondition(`[...document.querySelectorAll("dd code")].some((code) => code.textContent == "plimsoll rejoin")`)
}
