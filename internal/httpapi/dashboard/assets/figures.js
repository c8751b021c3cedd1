// Shows the traffic of all servers and gateways, with its history since the page was opened.
import { listCellServers } from "./cells.js";
import { createElement, formatCount, formatLatency, formatPlural, formatShare, getElement, updateChildren } from "./format.js";

const historyLength = 60;
const svgNamespace = "http://www.w3.org/2000/svg";

const findMaximum = (traffic, field) => Math.max(0, ...traffic.map((each) => each[field]));

function findMedian(traffic, field) {
  const values = traffic.map((each) => each[field]).filter((value) => value > 0).sort((a, b) => a - b);
  return values[Math.floor(values.length / 2)] ?? 0;
}

function describeFailures(traffic, { totals }) {
  return [
    totals.silent_count > 0 && `without ${formatPlural(totals.silent_count, "front end")} that cannot report`,
    totals.flood_queries_per_second > 0 &&
      `without ${formatCount(totals.flood_queries_per_second)} a second dropped as a flood, with which ${formatShare(totals.unanswered_share)} are unanswered`,
    totals.blocked_queries_per_second > 0 && `${formatCount(totals.blocked_queries_per_second)} a second blocked by rules`,
    totals.refused_share > 0 && `${formatShare(totals.refused_share)} more refused`,
    totals.truncated_share > 0 && `${formatShare(totals.truncated_share)} of all truncated`,
  ].filter(Boolean).join(" · ") || "of ordinary clients: dropped, truncated or SERVFAIL";
}

const figures = [
  {
    id: "lookup-rate", title: "Queries per second", format: formatCount,
    getValue: (traffic, { totals }) => totals.queries_per_second,
    getNote: (traffic) => `${formatCount(traffic.filter((each) => each.queries_per_second > 0).length)} of ${formatCount(traffic.length)} front ends have traffic`,
  },
  {
    id: "lookup-latency", title: "Lookup p99, median front end", format: formatLatency,
    getValue: (traffic) => findMedian(traffic, "lookup_p99_ns"),
    getNote: (traffic) => `p50 ${formatLatency(findMedian(traffic, "lookup_p50_ns"))} · slowest p99 ${formatLatency(findMaximum(traffic, "lookup_p99_ns"))}`,
  },
  {
    id: "failed-share", title: "Failed queries", format: formatShare,
    getValue: (traffic, { totals }) => totals.failed_share, getNote: describeFailures,
  },
  {
    id: "update-rate", title: "Acknowledged updates per second", format: formatCount,
    getValue: (traffic, { totals }) => totals.updates_per_second,
    getNote: (traffic, { totals }) =>
      `${formatCount(totals.failed_updates_per_second)} more fail · median p99 ${formatLatency(findMedian(traffic, "update_p99_ns"))}`,
  },
].map(createFigure);

function createFigure(figure) {
  const [svg, area, line] = ["svg", "polygon", "polyline"].map((tag) => document.createElementNS(svgNamespace, tag));
  svg.setAttribute("viewBox", "0 0 100 100");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.setAttribute("aria-hidden", "true");
  svg.append(area, line);
  const value = createElement("strong", "", "–");
  const note = createElement("p", "muted");
  value.id = figure.id;
  getElement("figures").append(createElement("div", "panel figure", createElement("h2", "", figure.title), value, note, svg));
  return { ...figure, value, note, area, line, history: [] };
}

function drawHistory({ history, area, line }) {
  const maximum = Math.max(...history) * 1.15 || 1;
  const points = history.map((value, index) => `${(100 * index) / Math.max(history.length - 1, 1)},${97 - (97 * value) / maximum}`).join(" ");
  line.setAttribute("points", points);
  area.setAttribute("points", `0,100 ${points} ${history.length > 1 ? 100 : 0},100`);
}

export function renderFigures(status) {
  const traffic = [...status.servers, ...status.gateways, ...listCellServers(status)]
    .filter((each) => each.state !== "unreachable").map((each) => each.traffic);
  for (const figure of figures) {
    const value = figure.getValue(traffic, status);
    figure.history = [...figure.history, value].slice(-historyLength);
    updateChildren(figure.value, figure.format(value));
    updateChildren(figure.note, figure.getNote(traffic, status));
    drawHistory(figure);
  }
}
