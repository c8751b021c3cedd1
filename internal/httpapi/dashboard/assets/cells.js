// Shows one card per cell: its figures, and a column of tiles for each failure domain.
import { createElement, formatCount, formatLatency, formatShare, getElement, updateChildren } from "./format.js";

const groupSize = 5;
const quorum = 3;

// cards maps the name of a cell to the elements that change with each status.
const cards = new Map();

export const listCellServers = (status) => (status.cells ?? []).flatMap((cell) => cell.servers.map((server) => ({ ...server, cell: cell.name })));

// buildCells lays out the cards. createTile returns the tile of a server ID.
export function buildCells(status, createTile) {
  cards.clear();
  getElement("cells").hidden = !status.cells;
  getElement("cell-cards").replaceChildren(...(status.cells ?? []).map((cell) => {
    const card = { health: createElement("span", ""), figures: createElement("p", "muted") };
    const domains = cell.failure_domains.map((name) => cell.servers.filter((server) => server.failure_domain === name));
    const rows = Array.from({ length: Math.max(...domains.map((servers) => servers.length)) }, (_, row) => [
      createElement("span", "muted", `${row + 1}`),
      ...domains.map((servers) => (row < servers.length ? createTile(servers[row].id) : createElement("span", ""))),
    ]).flat();
    cards.set(cell.name, card);
    const element = createElement("div", "cell", createElement("h3", "", createElement("span", "", cell.name), card.health),
      card.figures, createElement("div", "groups", ...rows));
    element.dataset.cell = cell.name;
    return element;
  }));
}

function createHealthLabel({ groups, draining, moving_shard_count: movingCount }) {
  if (draining) return createElement("span", "label warning", groups.length + movingCount > 0 ? "draining" : "drained");
  const servingCount = Math.min(...groups.map((group) => group.serving_count));
  if (groups.some((group) => group.running_count < quorum)) return createElement("span", "label critical", "no quorum");
  if (servingCount < quorum) return createElement("span", "label warning", "not filled");
  if (servingCount < groupSize) return createElement("span", "label warning", servingCount === quorum ? "at risk" : "degraded");
  return createElement("span", "label up", movingCount > 0 ? "changing" : "healthy");
}

export function renderCells(status) {
  for (const cell of status.cells ?? []) {
    const card = cards.get(cell.name);
    const lag = cell.lag_seconds > 0 ? `lag ${formatLatency(cell.lag_seconds * 1e9)}` : "no lag";
    updateChildren(card.health, createHealthLabel(cell));
    updateChildren(card.figures, `${formatCount(cell.queries_per_second)} queries/s · ${lag} · ${formatShare(cell.pending_share)} pending · p99\u00a0${formatLatency(cell.lookup_p99_ns).replace(" ", "\u00a0")}`);
  }
}
