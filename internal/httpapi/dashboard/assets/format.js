// Formats values, and creates elements. Data enters the page only as text nodes.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// updateChildren makes the children of parent equal to children, but keeps each node that is already equal.
// Replacing a node would clear a selection in it, and make a screen reader announce it again.
export function updateChildren(parent, ...children) {
  const nodes = children.map((child) => (typeof child === "string" ? document.createTextNode(child) : child));
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
  nodes.forEach((node, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(node);
    else if (!existing.cloneNode().isEqualNode(node.cloneNode())) existing.replaceWith(node);
    else updateChildren(existing, ...node.childNodes);
  });
}

// renderTable fills a table element. A row has a string or a node for each of headings. On a phone each row becomes a card.
export function renderTable(table, headings, rows, emptyText = "None.") {
  const createRow = (row) => createElement("tr", "", ...row.map((value, index) => {
    const cell = createElement("td", "", value);
    cell.dataset.heading = headings[index];
    return cell;
  }));
  table.classList.add("data");
  if (rows.length === 0) return updateChildren(table, createElement("caption", "muted", emptyText));
  updateChildren(table, createElement("thead", "", createElement("tr", "", ...headings.map((heading) => createElement("th", "", heading)))),
    createElement("tbody", "", ...rows.map(createRow)));
}

// createButton returns a button for a table row. updateChildren keeps an equal button and its handler, so label must identify the action.
export function createButton(text, label, onClick) {
  const button = createElement("button", "action", text);
  button.ariaLabel = label;
  button.addEventListener("click", onClick);
  return button;
}

export const getElement = (id) => document.getElementById(id);

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

export const formatPlural = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

// formatShare gives the same text as the status command.
export const formatShare = (share) => `${Number((100 * share).toPrecision(share < 0.995 ? 2 : 4))}%`;

export function formatLatency(nanoseconds) {
  const milliseconds = nanoseconds / 1e6;
  return milliseconds > 0 ? `${milliseconds.toFixed(milliseconds < 1 ? 2 : milliseconds < 100 ? 1 : 0)} ms` : "–";
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function formatRebuild(rebuild) {
  const timeLeft = rebuild.seconds_left === undefined ? "time left unknown" : `${formatDuration(rebuild.seconds_left)} left`;
  const recordCount = Math.max(rebuild.expected_count - rebuild.rebuilt_count, 0);
  return `${timeLeft}: ${formatPlural(recordCount, "record")} in ${formatPlural(rebuild.shard_count, "shard")}`;
}

// The states of a server, from the most severe.
export const stateLabels = {
  unreachable: "unreachable", flooded: "flooded", rebuilding: "rebuilding", filling: "filling", catching_up: "catching up",
  waiting: "waiting for peers", draining: "draining", drained: "drained", up: "up",
};

// getState also counts a flood of the DNS port alone, which does not affect the server's shards.
export const getState = (server) => (server.flooded ? "flooded" : server.state);

export const createStateLabel = (state) => createElement("span", `label ${state}`, stateLabels[state] ?? state);
