// Polls the node and redraws the page.

import { drawCharts } from "./charts.js";
import { createElement, drawText, findElement, updateChildren } from "./dom.js";
import { drawSite } from "./sites.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
const LEVELS = { problem: "down", warning: "degraded" };

// The result of the last request: an overview, or an error and whether a token would end it.
let latest = {};
// Maps a site's name to the shard whose details are shown.
const selectedShards = new Map();

// Draws findings that share their severity and next step.
function drawFindings(findings) {
  const [{ severity, next_step }] = findings;
  const drawMessage = ({ message }) => createElement("div", {}, createElement("strong", {}, severity === "problem" ? "Problem: " : "Warning: "), ...drawText(message));
  return createElement("div", { class: `alert ${LEVELS[severity]}` }, ...findings.map(drawMessage), createElement("small", {}, "Next: ", ...drawText(next_step)));
}

function drawAlerts({ overview, error, level = "down" }) {
  if (error) return [createElement("p", { class: `alert ${level}` }, error)];
  if (overview.findings.length === 0) return [createElement("p", { class: "alert healthy" }, "No problems.")];
  return [...Map.groupBy(overview.findings, (finding) => finding.severity + finding.next_step).values()].map(drawFindings);
}

function drawPage() {
  const { overview, needsToken, updateTime } = latest;
  updateChildren(findElement("alerts"), drawAlerts(latest));
  findElement("sign-in").hidden = !needsToken;
  findElement("sign-out").hidden = !sessionStorage.getItem("token");
  // Outdated data would look healthy.
  findElement("dashboard").hidden = findElement("source").hidden = !overview;
  if (!overview) return;
  const isPrimary = (site) => site.status?.role === "PRIMARY" && !site.from_non_member;
  const countTimelines = (site) => site.status?.timelines.length ?? 0;
  const sites = overview.sites.toSorted((a, b) => isPrimary(b) - isPrimary(a) || countTimelines(b) - countTimelines(a));
  findElement("source").textContent = `served by node ${overview.sites[0].status.node_id}, updated ${updateTime.toLocaleTimeString()}`;
  updateChildren(findElement("charts"), drawCharts(sites.find(isPrimary)));
  updateChildren(findElement("sites"), sites.map((site) => drawSite(site, selectedShards.get(site.name))));
}

async function fetchOverview() {
  const token = sessionStorage.getItem("token");
  try {
    const response = await fetch("status/overview.json", {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.ok) return { overview: await response.json(), updateTime: new Date() };
    if (response.status === 403) return { needsToken: true, error: "The role of this token may not read the status." };
    if (response.status !== 401) return { error: `This node cannot report its status (HTTP ${response.status}). Open the page of another node.` };
    if (token) return { needsToken: true, error: "This token is not valid. It may be mistyped or revoked." };
    return { needsToken: true, level: "card", error: "Sign in to see the status. To issue a token, run plimsoll token create NAME --role monitor --dir DIRECTORY." };
  } catch {
    return { error: "This node does not answer. Open the page of another node, or run plimsoll status." };
  }
}

async function pollOverview() {
  latest = await fetchOverview();
  setTimeout(pollOverview, POLL_INTERVAL_MS);
  drawPage();
}

findElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", findElement("token").value.trim());
  findElement("token").value = "";
});
// The next poll shows the form.
findElement("sign-out").addEventListener("click", () => sessionStorage.removeItem("token"));
findElement("sites").addEventListener("click", ({ target: { dataset } }) => {
  if (dataset.shard === undefined) return;
  const shard = Number(dataset.shard);
  selectedShards.set(dataset.site, selectedShards.get(dataset.site) === shard ? undefined : shard);
  drawPage();
});
pollOverview();
