// Shows one tile per server and gateway, the selected one, and those that are not up.
import { buildCells, listCellServers, renderCells } from "./cells.js";
import {
  createElement, createStateLabel, formatCount, formatLatency, formatPlural, formatRebuild, formatShare,
  getElement, getState, stateLabels, updateChildren,
} from "./format.js";

const maxProblemRows = 50;
// Above this number of servers, tiles are small and have no text.
const maxLabeledTiles = 250;

// Tiles are kept between updates, so that focus stays and a large fleet costs no layout. The key is a title.
const tiles = new Map();
let domainCounts = [];
let layoutKey;
let selectedTitle;
// Each process has a title such as "Server 3" or "Gateway 1". Only a server has a failure domain, and only one outside the core a cell.
let processes = [];

const isServer = (process) => process.failure_domain !== undefined;
const listDomain = (name) => processes.filter((process) => process.failure_domain === name && !process.cell);
const formatUpCount = (listed) => `${listed.filter((process) => getState(process) === "up").length}/${listed.length} up`;

function createTile(process) {
  const tile = createElement("button", "", String(process.id));
  tile.dataset[isServer(process) ? "server" : "gateway"] = process.id;
  tile.addEventListener("click", () => {
    selectedTitle = process.title;
    renderSelection();
  });
  tiles.set(process.title, tile);
  return tile;
}

function buildTiles(status) {
  tiles.clear();
  domainCounts = status.failure_domains.map(() => createElement("span", "muted"));
  getElement("domains").classList.toggle("dense", status.servers.length > maxLabeledTiles);
  getElement("domains").replaceChildren(...status.failure_domains.map((name, index) => createElement("div", "domain",
    createElement("h3", "", createElement("span", "", name), domainCounts[index]),
    createElement("div", "tiles", ...listDomain(name).map(createTile)))));
  getElement("gateways").hidden = status.gateways.length === 0;
  getElement("gateway-tiles").replaceChildren(...listDomain(undefined).map(createTile));
  updateChildren(getElement("fleet-title"), status.cells ? "The core by failure domain" : "Servers by failure domain");
  buildCells(status, (id) => createTile(processes.find((process) => process.cell && process.id === id)));
}

function renderSelection() {
  const process = processes.find((each) => each.title === selectedTitle) ?? processes[0];
  for (const [title, tile] of tiles) tile.toggleAttribute("data-selected", title === process.title);
  const whenReachable = (text) => (process.state === "unreachable" ? "–" : text);
  const storage = isServer(process) ? [
    ["Shards serving", `${process.serving_count} of ${process.shard_count}`],
    ["Records", whenReachable(formatCount(process.record_count))],
    ...(process.cell ? [["Lag", whenReachable(formatLatency(process.lag_seconds * 1e9))]] : []),
  ] : [];
  const details = [
    [process.title, createStateLabel(getState(process))],
    ["DNS address", process.dns ?? "–"],
    ["Name and site", [process.name, process.site].filter(Boolean).join(", ") || "–"],
    ...storage,
    ["Queries per second", whenReachable(formatCount(process.traffic.queries_per_second))],
    ["Failed", whenReachable(formatShare(process.failed_share))],
    ["Lookup p99", formatLatency(process.traffic.lookup_p99_ns)],
  ];
  updateChildren(getElement("server-details"), ...details.map(([term, value]) =>
    createElement("div", "", createElement("dt", "", term), createElement("dd", "", value))));
}

function describeProblem(process) {
  switch (getState(process)) {
    case "unreachable":
      return isServer(process) ? `peer port ${process.peer}: ${process.error.split(": ").at(-1)}` : "has stopped reporting";
    case "flooded": {
      const delay = process.lookup_delay_seconds > 0 ? `; reads wait ${formatLatency(process.lookup_delay_seconds * 1e9)}` : "";
      return `sheds ${formatShare(process.traffic.shed_share)} of queries${delay}`;
    }
    case "waiting":
      if (process.cell) return `waits for the core in ${formatPlural(process.shard_count - process.serving_count, "shard")}`;
      return `waits after a reboot for servers ${process.awaited_servers.join(", ")}`;
    case "rebuilding":
      return formatRebuild(process.rebuild);
    default:
      return `serves ${process.serving_count} of ${formatPlural(process.shard_count, "shard")}`;
  }
}

// Rebuilds come first, because hundreds of unreachable servers would hide them.
function renderProblems() {
  const order = ["rebuilding", "filling", "waiting", "flooded", ...Object.keys(stateLabels)];
  const problems = processes.filter((process) => getState(process) !== "up");
  problems.sort((a, b) => order.indexOf(getState(a)) - order.indexOf(getState(b)));
  updateChildren(getElement("problem-rows"), ...problems.slice(0, maxProblemRows).map((process) => createElement("li", "",
    createElement("span", "", process.title), createElement("span", "", process.failure_domain ?? ""),
    createStateLabel(getState(process)), createElement("span", "cause", describeProblem(process)))));
  const hiddenCount = problems.length - maxProblemRows;
  const note = hiddenCount > 0 ? `and ${formatCount(hiddenCount)} more` : "";
  updateChildren(getElement("problem-note"), problems.length === 0 ? "Every process is up." : note);
}

function renderLegend() {
  const items = Object.keys(stateLabels).map((state) => [state, processes.filter((process) => getState(process) === state).length]);
  updateChildren(getElement("legend"), ...items.filter(([, count]) => count > 0).reverse().map(([state, count]) =>
    createElement("li", "", createElement("span", `tile ${state}`), `${formatCount(count)} ${stateLabels[state]}`)));
}

export function renderFleet(status) {
  processes = [
    ...status.servers.map((server) => ({ ...server, title: `Server ${server.id}` })),
    ...status.gateways.map((gateway) => ({ ...gateway, title: `Gateway ${gateway.id}` })),
    ...listCellServers(status).map((server) => ({ ...server, title: `Server ${server.id} of ${server.cell}` })),
  ];
  const key = JSON.stringify([status.failure_domains, processes.map((process) => process.title)]);
  if (key !== layoutKey) buildTiles(status);
  layoutKey = key;
  for (const process of processes) {
    const [tile, state] = [tiles.get(process.title), getState(process)];
    tile.className = `tile ${state}`;
    tile.title = tile.ariaLabel = `${process.title}: ${stateLabels[state]}`;
  }
  status.failure_domains.forEach((name, index) => updateChildren(domainCounts[index], formatUpCount(listDomain(name))));
  updateChildren(getElement("gateway-count"), formatUpCount(listDomain(undefined)));
  renderCells(status);
  renderLegend();
  renderSelection();
  renderProblems();
}

// markMembers outlines the tiles of the servers in ids.
export function markMembers(ids) {
  for (const tile of tiles.values()) tile.toggleAttribute("data-member", ids.includes(Number(tile.dataset.server)));
}
