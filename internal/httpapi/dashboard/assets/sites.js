// Explains a slow site: the latency of each cell and site, and the round trip and the loss between sites.
import { createElement, formatCount, formatLatency, formatShare, renderTable } from "./format.js";
import { createPanel, registerView } from "./views.js";

// These are the limits of the status command's warnings.
const maxP99Nanoseconds = 200e6;
const maxLossShare = 0.02;

const [siteTable, cellTable] = [createElement("table", "figures"), createElement("table", "figures")];
const cellPanel = createPanel("cell-latency", "Cells", cellTable);
const highlightIf = (isProblem, text) => createElement("span", isProblem ? "problem" : "", text);

const loadHeadings = ["Queries/s", "Failed", "p50", "p99"];
const listLoadColumns = (load) => [
  formatCount(load.queries_per_second), formatShare(load.failed_share), formatLatency(load.lookup_p50_ns),
  highlightIf(load.lookup_p99_ns > maxP99Nanoseconds, formatLatency(load.lookup_p99_ns)),
];

function describeLink(site, target) {
  const link = site.links.find(({ to }) => to === target);
  if (!link) return "–";
  const loss = link.loss_share > 0 ? [" ", highlightIf(link.loss_share > maxLossShare, `${formatShare(link.loss_share)} lost`)] : [];
  return createElement("span", "", formatLatency(link.round_trip_seconds * 1e9), ...loss);
}

const hasProblem = (entry) => entry.lookup_p99_ns > maxP99Nanoseconds || entry.reachable_count < entry.process_count || entry.links?.some((link) => link.lossy);
const sortProblemsFirst = (entries) => [...entries.filter(hasProblem), ...entries.filter((entry) => !hasProblem(entry))];

function renderStatus({ sites, cells = [] }) {
  const targets = sites.filter((site) => site.has_core).map((site) => site.name);
  renderTable(siteTable, ["Site", "Reachable", ...loadHeadings, "Inside", ...targets.map((name) => `To ${name}`)], sortProblemsFirst(sites).map((site) => [
    site.name, highlightIf(site.reachable_count < site.process_count, `${site.reachable_count}/${site.process_count}`),
    ...listLoadColumns(site), ...[site.name, ...targets].map((target) => describeLink(site, target)),
  ]));
  cellPanel.hidden = cells.length === 0;
  renderTable(cellTable, ["Cell", ...loadHeadings, "Lag", "Pending reads", "Core reads/s", "Slowest server"], sortProblemsFirst(cells).map((cell) => {
    const slowest = cell.servers.reduce((a, b) => (b.traffic.lookup_p99_ns > a.traffic.lookup_p99_ns ? b : a));
    return [
      cell.name, ...listLoadColumns(cell), formatLatency(cell.lag_seconds * 1e9), formatShare(cell.pending_share), formatCount(cell.core_reads_per_second),
      slowest.traffic.lookup_p99_ns > 0 ? `${slowest.name}: ${formatLatency(slowest.traffic.lookup_p99_ns)}` : "–",
    ];
  }));
}

registerView({
  id: "sites", title: "Sites", renderStatus,
  children: [
    createPanel("site-links", "Sites, with the round trip and the loss to each site of the core",
      createElement("p", "muted", "The lookups are those of the last second, and the pings those of the last minute."), siteTable),
    cellPanel,
  ],
});
