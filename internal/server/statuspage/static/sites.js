// Draws the card of one site.

import { createElement, drawText, formatBytes, formatCount } from "./dom.js";

const formatTimestamp = (value) => `${BigInt(value) >> 16n}.${BigInt(value) & 0xffffn}`;
const formatNodes = (ids) => ids.join(", ") || "none";
const drawBadge = (level, text) => createElement("span", { class: `badge ${level}` }, text);

function drawFacts(attributes, facts) {
  return createElement("dl", attributes, ...facts.flatMap(([term, value]) => [createElement("dt", {}, term), createElement("dd", {}, ...drawText(String(value)))]));
}

function listSiteFacts({ status, pin, loss_window, unpromotable, witness, auto_failover, last_auto_failover, lag, awaits_lost_commits }) {
  const facts = [
    ["Timeline", BigInt(status.timeline).toString(16).padStart(16, "0")],
    ["Control leader", status.control_leader ? `node ${status.control_leader}` : "none"],
    ["Shards", `${status.shards.length}, replica count ${status.replica_count}`],
    ["In doubt", formatCount(status.shards.reduce((sum, shard) => sum + shard.in_doubt_count, 0))],
  ];
  if (lag) facts.push(["Lag", lag]);
  if (Number(status.standby?.cut)) facts.push(["Cut", `${formatTimestamp(status.standby.cut)}, visible ${formatTimestamp(status.standby.visible_cut)}`]);
  facts.push(["Cut pinned", pin || "no"]);
  if (witness) facts.push(["Witness", witness]);
  if (unpromotable) facts.push(["Promotion", unpromotable]);
  if (status.redundancy_wait && status.role === "STANDBY") facts.push(["Failover", status.redundancy_wait]);
  if (auto_failover) facts.push(["Auto failover", auto_failover]);
  if (last_auto_failover) facts.push(["Last failover", last_auto_failover]);
  if (loss_window) facts.push(["Loss window", loss_window]);
  if (Number(status.pending_lost_transaction_count)) facts.push(["Pending entries", formatCount(status.pending_lost_transaction_count) + (awaits_lost_commits ? " so far" : "")]);
  for (const procedure of [status.site_procedure, status.membership_procedure]) {
    if (procedure) facts.push(["Procedure", `${`${procedure.kind} ${procedure.state}`.toLowerCase()}: ${procedure.message}`]);
  }
  return facts;
}

function drawShard(shard, status, isSelected) {
  const [level, state] = shard.leader === 0 ? ["down", "no leader"]
    : shard.synchronized.length < status.replica_count ? ["degraded", "replica behind or missing"] : ["healthy", "all replicas current"];
  // The pinning node can belong to the other site.
  const isPinning = status.nodes.some((node) => node.id === status.standby?.pinning_node) && status.standby.pinning_shard === shard.shard;
  return createElement("button", {
    class: `shard ${level}${isPinning ? " pinning" : ""}`, "data-site": status.site, "data-shard": shard.shard,
    "aria-label": `Shard ${shard.shard}: ${state}`, "aria-pressed": isSelected,
  }, shard.leader || "!");
}

function drawShardDetails(shard) {
  if (!shard) return createElement("dl", { hidden: "" });
  // A shard that has reported has a term.
  if (!Number(shard.term)) return drawFacts({ class: "details" }, [[`Shard ${shard.shard}`, "no leader has reported, so its state is unknown"]]);
  return drawFacts({ class: "details" }, [
    [`Shard ${shard.shard}`, `${shard.leader ? `led by node ${shard.leader}` : "no leader"}, term ${shard.term}`],
    ["Voters", formatNodes(shard.voters)],
    ["Current", formatNodes(shard.synchronized)],
    ["Learners", formatNodes(shard.learners)],
    ["Complete up to", formatTimestamp(shard.complete_timestamp)],
    ["In doubt", shard.in_doubt_count],
    ["Per second", `${formatCount(shard.commits_per_second)} commits, ${formatCount(shard.reads_per_second)} reads`],
    ["Tables", formatBytes(shard.table_bytes)],
  ]);
}

const heatLevelCount = 5;

// The shade of a cell is relative to the highest value of its map. A map of zeros is hidden.
function drawHeatMap(status, title, getValue, formatValue) {
  const highest = status.shards.reduce((best, shard) => (getValue(shard) > getValue(best) ? shard : best), status.shards[0]);
  if (!highest || !getValue(highest)) return createElement("div", { hidden: "" });
  return createElement("div", { class: "heat-map", "data-measure": title },
    createElement("p", { class: "label" }, `${title}: at most ${formatValue(getValue(highest))}, on shard ${highest.shard}`),
    createElement("div", { class: "shards" }, ...status.shards.map((shard) => createElement("span", {
      class: `heat heat-${Math.ceil(heatLevelCount * getValue(shard) / getValue(highest))}`, title: `Shard ${shard.shard}: ${formatValue(getValue(shard))}`,
    }))));
}

function drawNodes({ status, node_states }) {
  const drawRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("div", { class: "nodes" }, createElement("table", {},
    drawRow("th", ["Node", "State", "Shards led", "Commits", "Throttled", "Elections"]),
    ...status.nodes.map((node, index) => drawRow("td", [
      node.id,
      drawBadge(!node.alive ? "down" : node_states[index].length > 1 ? "degraded" : "healthy", node_states[index].join(", ")),
      status.shards.filter((shard) => shard.leader === node.id).length,
      formatCount(node.commit_count),
      node.admission ? formatCount(node.admission.throttled_count) : "–",
      formatCount(node.election_count),
    ]))));
}

// selectedShard is the shard whose details are shown, or undefined.
export function drawSite(site, selectedShard) {
  const { name, status, serving, availability } = site;
  const drawTitle = (...badges) => createElement("div", { class: "title" }, createElement("h2", {}, `Site ${name}`), ...badges);
  if (!status) {
    return createElement("article", { class: "card" }, drawTitle(drawBadge("down", "unreachable")),
      createElement("p", { class: "label" }, "No node of this site answers, so its state is unknown."));
  }
  if (site.from_non_member) {
    return createElement("article", { class: "card" }, drawTitle(drawBadge("", "unknown")),
      createElement("p", { class: "label" }, `Node ${status.node_id} is not a member of this site. Open the page of a member.`));
  }
  return createElement("article", { class: "card" },
    drawTitle(drawBadge("", status.role.replace("SITE_ROLE_UNSPECIFIED", "unknown").toLowerCase()),
      drawBadge(availability.complete ? "healthy" : "down", availability.label)),
    createElement("p", site.partial ? { class: "label" } : { hidden: "" },
      `This is only the view of node ${status.node_id}, which has lost contact with other nodes. The site may be working without it.`),
    drawFacts({}, listSiteFacts(site)),
    createElement("div", { class: `shards${serving ? "" : " not-serving"}` },
      ...status.shards.map((shard) => drawShard(shard, status, shard.shard === selectedShard))),
    drawShardDetails(status.shards[selectedShard]),
    drawHeatMap(status, "Requests per second", (shard) => shard.commits_per_second + shard.reads_per_second, formatCount),
    drawHeatMap(status, "Size", (shard) => Number(shard.table_bytes), formatBytes),
    drawNodes(site));
}
