// Polls the node and redraws the page. Values enter the document only as text nodes.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
const CHART_SPANS_MS = [60_000, 120_000, 300_000];

// Each has the last document that arrived and the error of the last request.
const ownSite = { path: "status/site.json" };
const otherSite = { path: "status/other-site.json" };

const findElement = (id) => document.getElementById(id);
const formatCount = (value) => Math.round(Number(value)).toLocaleString("en-US");
const formatTimestamp = (value) => `${BigInt(value) >> 16n}.${BigInt(value) & 0xffffn}`;
const formatQuantity = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

function formatDuration(milliseconds) {
  if (milliseconds >= 1000) return `${Number((milliseconds / 1000).toFixed(1))} s`;
  return `${Number(milliseconds.toFixed(milliseconds < 10 ? 1 : 0))} ms`;
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Returns the lowest of 1, 2, 4, 6 and 8 times a power of ten that is at least value.
function roundAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

function drawPlot(title, samples, series, format) {
  const [left, right, top, bottom] = [44, 276, 8, 96];
  const endTime = samples.at(-1)?.time_ms ?? 0;
  const recordedSpan = endTime - (samples[0]?.time_ms ?? 0);
  const span = CHART_SPANS_MS.find((candidate) => candidate >= recordedSpan) ?? CHART_SPANS_MS.at(-1);
  const visible = samples.filter((sample) => endTime - sample.time_ms <= span);
  const maximum = roundAxisMaximum(Math.max(2, ...series.flatMap(({ field }) => visible.map((sample) => sample[field] ?? 0))));
  const scaleY = (value) => bottom - ((bottom - top) * value) / maximum;
  const plot = createShape("svg", { viewBox: "0 0 280 112", role: "img", "aria-label": `${title} over time` },
    createShape("text", { x: left, y: 110 }, `${span / 60_000} min ago`),
    createShape("text", { x: right, y: 110, "text-anchor": "end" }, "now"));
  for (const value of [0, maximum / 2, maximum]) {
    plot.append(
      createShape("line", { x1: left, x2: right, y1: scaleY(value), y2: scaleY(value) }),
      createShape("text", { x: left - 4, y: scaleY(value) + 3, "text-anchor": "end" }, format(value)));
  }
  series.forEach(({ field }, seriesIndex) => {
    const segments = visible.map((sample, index) => {
      if (sample[field] === null) return "";
      const point = `${right - ((right - left) * (endTime - sample.time_ms)) / span},${scaleY(sample[field])}`;
      return index > 0 && visible[index - 1][field] !== null ? `L${point}` : `M${point}h0`;
    });
    plot.append(createShape("path", { class: `series-${seriesIndex}`, d: segments.join("") }));
  });
  return plot;
}

function drawChart(title, samples, format, ...series) {
  const values = series.map(({ field, label = "" }, index) => {
    const latest = samples.at(-1)?.[field] ?? null;
    return createElement("span", { class: `series-${index}` }, latest === null ? "–" : format(latest), " ", createElement("small", {}, label));
  });
  return createElement("div", { class: "card" },
    createElement("div", { class: "label" }, title),
    createElement("div", { class: "values" }, ...values),
    drawPlot(title, samples, series, format));
}

function drawCharts({ status, samples }) {
  samples ??= [];
  return [
    drawChart(`Commits per second, site ${status.site}`, samples, formatCount, { field: "commit_rate" }),
    drawChart(`Commit latency, node ${status.node_id}`, samples, formatDuration,
      { field: "latency_p50_ms", label: "p50" }, { field: "latency_p99_ms", label: "p99" }),
    drawChart("Standby lag", samples, formatDuration, { field: "lag_ms" }),
    drawChart(`Throttled per second, node ${status.node_id}`, samples, formatCount, { field: "throttled_rate" }),
  ];
}

function classifyShard(shard, status) {
  if (shard.leader === 0) return "down";
  return shard.synchronized.length < status.replica_count ? "degraded" : "healthy";
}

function drawShard(shard, status) {
  const isPinning = status.standby?.pinning_node && status.standby.pinning_shard === shard.shard;
  const title = [
    `Shard ${shard.shard}, term ${shard.term}`,
    `Voters: ${shard.voters.join(", ") || "none"}`,
    `Current: ${shard.synchronized.join(", ") || "none"}`,
    `Learners: ${shard.learners.join(", ") || "none"}`,
    `Complete up to ${formatTimestamp(shard.complete_timestamp)}`,
    `In doubt: ${shard.in_doubt_count}`,
  ].join("\n");
  return createElement("div", { class: `shard ${classifyShard(shard, status)}${isPinning ? " pinning" : ""}`, title }, shard.leader || "!");
}

function drawNodes(status) {
  const drawRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {},
    drawRow("th", ["Node", "State", "Shards led", "Commits", "Elections"]),
    ...status.nodes.map((node) => drawRow("td", [
      node.id,
      createElement("span", { class: `badge ${node.alive ? "healthy" : "down"}` }, node.alive ? "alive" : "dead"),
      status.shards.filter((shard) => shard.leader === node.id).length,
      formatCount(node.commit_count),
      formatCount(node.election_count),
    ])));
}

function describePin({ pinning_node, pinning_cause }) {
  return pinning_node ? `${pinning_cause} (node ${pinning_node})` : pinning_cause;
}

function drawSite({ document: { status }, error }) {
  const facts = [
    ["Timeline", BigInt(status.timeline).toString(16).padStart(16, "0")],
    ["Control leader", status.control_leader ? `node ${status.control_leader}` : "none"],
    ["Shards", `${status.shards.length}, each with ${formatQuantity(status.replica_count, "replica")}`],
    ["In doubt", formatCount(status.shards.reduce((sum, shard) => sum + shard.in_doubt_count, 0))],
  ];
  if (status.standby) {
    facts.push(["Cut", `${formatTimestamp(status.standby.cut)}, visible ${formatTimestamp(status.standby.visible_cut)}`]);
    facts.push(["Cut pinned", describePin(status.standby) || "no"]);
  }
  const [level, availability] = error ? ["down", "unreachable"] : status.available ? ["healthy", "available"] : ["down", "unavailable"];
  return createElement("article", { class: `card${error ? " stale" : ""}` },
    createElement("div", { class: "title" },
      createElement("h2", {}, `Site ${status.site}`),
      createElement("span", { class: "badge" }, status.role.toLowerCase()),
      createElement("span", { class: `badge ${level}` }, availability)),
    createElement("dl", {}, ...facts.flatMap(([term, value]) => [createElement("dt", {}, term), createElement("dd", {}, value)])),
    createElement("div", { class: "shards" }, ...status.shards.map((shard) => drawShard(shard, status))),
    drawNodes(status));
}

// Returns pairs of a level and a text.
function listSiteAlerts({ status, samples }) {
  const alerts = [];
  const addAlert = (level, text) => alerts.push([level, `Site ${status.site}: ${text}.`]);
  const countShards = (level) => status.shards.filter((shard) => classifyShard(shard, status) === level).length;
  const deadNodes = status.nodes.filter((node) => !node.alive).map((node) => node.id);
  if (countShards("down") > 0) addAlert("down", `${formatQuantity(countShards("down"), "shard")} without a leader`);
  else if (status.role === "FENCED") addAlert("down", "fenced, serves no requests");
  else if (!status.available) addAlert("down", `not available through node ${status.node_id}`);
  if (deadNodes.length > 0) addAlert("degraded", `no heartbeat from node ${deadNodes.join(", ")}`);
  if (countShards("degraded") > 0) addAlert("degraded", `${formatQuantity(countShards("degraded"), "shard")} with a replica behind or missing`);
  if (status.lagging_control_nodes?.length > 0) addAlert("degraded", `no current control replica on node ${status.lagging_control_nodes.join(", ")}`);
  if (status.role !== "PRIMARY" || !status.standby) return alerts;
  const { lag_ms, lag_limit_ms, limit_lifted_reason, writes_refused } = status.standby;
  const cause = describePin(status.standby);
  const lag = `standby lag is ${formatDuration(Number(lag_ms))} of ${formatDuration(Number(lag_limit_ms))} allowed${cause && `; ${cause}`}`;
  if (writes_refused) addAlert("down", `writes are refused: ${lag}`);
  else if (limit_lifted_reason) addAlert("degraded", `the lag limit is lifted: ${limit_lifted_reason}`);
  else if (Number(lag_ms) > 1000) addAlert("degraded", lag);
  if (!writes_refused && samples?.at(-1)?.throttled_rate > 0) addAlert("degraded", "requests are being throttled");
  return alerts;
}

function drawAlerts(sites) {
  const reachable = sites.filter((site) => !site.error);
  const alerts = reachable.flatMap((site) => listSiteAlerts(site.document));
  alerts.sort(([a], [b]) => (b === "down") - (a === "down"));
  const error = ownSite.error ?? otherSite.error;
  if (error) alerts.unshift(["down", error]);
  if (reachable.filter((site) => site.document.status.role === "PRIMARY").length > 1) alerts.unshift(["down", "Both sites report the primary role."]);
  if (alerts.length === 0 && sites.length > 0) alerts.push(["healthy", "All nodes and shards are healthy."]);
  const drawn = alerts.map(([level, text]) => createElement("p", { class: `alert ${level}` }, text));
  // Screen readers announce every replacement.
  const container = findElement("alerts");
  if (container.textContent !== alerts.map(([, text]) => text).join("")) container.replaceChildren(...drawn);
}

function drawPage() {
  const rankSite = (site) => (site.document.status.role !== "PRIMARY" ? 2 : site.error ? 1 : 0);
  const sites = [ownSite, otherSite].filter((site) => site.document).sort((a, b) => rankSite(a) - rankSite(b));
  drawAlerts(sites);
  findElement("sign-in").hidden = !ownSite.needsToken;
  findElement("dashboard").hidden = sites.length === 0;
  if (sites.length === 0) return;
  if (ownSite.document) {
    findElement("source").textContent = `served by node ${ownSite.document.status.node_id}, updated ${ownSite.updateTime.toLocaleTimeString()}`;
  }
  findElement("charts").classList.toggle("stale", Boolean(sites[0].error));
  findElement("charts").replaceChildren(...drawCharts(sites[0].document));
  findElement("sites").replaceChildren(...sites.map(drawSite));
}

async function pollSite(site) {
  const token = sessionStorage.getItem("token");
  try {
    const response = await fetch(site.path, {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    site.needsToken = response.status === 401;
    if (response.ok) Object.assign(site, { document: await response.json(), error: null, updateTime: new Date() });
    else site.error = await response.text();
  } catch (error) {
    site.error = `This node does not answer (${error.message}).`;
  }
  setTimeout(pollSite, POLL_INTERVAL_MS, site);
  drawPage();
}

findElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", findElement("token").value.trim());
  findElement("token").value = "";
});
pollSite(ownSite);
pollSite(otherSite);
