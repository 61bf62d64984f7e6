// Draws the charts of the last five minutes.

import { createElement, createShape, formatCount } from "./dom.js";

const CHART_SPANS_MS = [60_000, 120_000, 300_000];
// Samples that are further apart have a gap between them.
const MAX_SAMPLE_DISTANCE_MS = 2500;

function formatDuration(milliseconds) {
  if (milliseconds >= 1000) return `${Number((milliseconds / 1000).toFixed(1))} s`;
  return `${Number(milliseconds.toFixed(milliseconds < 10 ? 1 : 0))} ms`;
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
      const previous = visible[index - 1];
      return previous && previous[field] !== null && sample.time_ms - previous.time_ms <= MAX_SAMPLE_DISTANCE_MS ? `L${point}` : `M${point}h0`;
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

// primary is undefined if no site answers as the primary. Only a primary measures any of this.
export function drawCharts(primary) {
  if (!primary) return [createElement("p", { class: "card label notice" }, "This node hears from no primary site, so the commit rate, latency and standby lag are unknown.")];
  const { status } = primary;
  const samples = (primary.samples ?? []).map((sample) => (sample.partial ? { ...sample, commit_rate: null, throttled_rate: null } : sample));
  return [
    drawChart(`Commits per second, site ${status.site}`, samples, formatCount, { field: "commit_rate" }),
    drawChart(`Commit latency, node ${status.node_id}`, samples, formatDuration,
      { field: "latency_p50_ms", label: "p50" }, { field: "latency_p99_ms", label: "p99" }),
    drawChart("Standby lag", samples, formatDuration, { field: "lag_ms" }),
    drawChart(`Throttled per second, site ${status.site}`, samples, formatCount, { field: "throttled_rate" }),
  ];
}
