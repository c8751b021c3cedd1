// Polls the cluster's status, and marks it when it is stale. The server words the headline and the problems,
// so that they are those of the status command.
import { listCellServers } from "./cells.js";
import { renderFigures } from "./figures.js";
import { renderFleet } from "./fleet.js";
import { createElement, formatCount, formatPlural, getElement, updateChildren } from "./format.js";
import { renderPlacement } from "./locate.js";
import { fetchJSON } from "./request.js";
import { renderView, startViews } from "./views.js";
// Each of these modules registers a view. Their order is that of the tabs.
import "./overview.js";
import "./attack.js";
import "./changes.js";
import "./reconcile.js";
import "./sites.js";
import "./operations.js";

const pollIntervalMs = 1000;
// The status is stale once its successor is this late. A timer decides, because a request to a hung server does not fail.
const maxDelayMs = 1500;
const staleCheckIntervalMs = 200;

let status;
// receivedAt is the time of the last response, and producedAt that of the status in it, on the page's clock.
let receivedAt = performance.now();
let producedAt = receivedAt;
// failure is the error of the last request, if it failed.
let failure;

const capitalize = (text) => text[0].toUpperCase() + text.slice(1);

function renderHeader() {
  const stripes = formatPlural(status.stripe_count, "stripe");
  const cells = status.cells ? [`${formatPlural(status.cells.length, "cell")} with ${formatPlural(listCellServers(status).length, "server")}`] : [];
  updateChildren(getElement("inventory"), [
    formatPlural(status.servers.length, "server") + (status.cells ? " in the core" : ""), ...cells, formatPlural(status.gateways.length, "gateway"),
    formatPlural(status.shard_count, "shard"), formatPlural(status.zone_count, "zone"),
    status.uncounted_shard_count > 0 ? `at least ${stripes} (${formatPlural(status.uncounted_shard_count, "shard")} not counted)` : stripes,
  ].join(" · "));
  updateChildren(getElement("source"), `seen from ${status.process} at ${new Date(status.time).toLocaleTimeString("en-GB")}`);
  updateChildren(getElement("alerts"), ...status.problems.map(({ severity, title, detail }) =>
    createElement("li", severity, createElement("b", "", capitalize(title)), " ", createElement("span", "muted", detail))));
}

// The counts include the metadata group.
function renderShards() {
  const completeCount = status.shard_count + 1 - status.degraded_count - status.at_risk_count - status.unavailable_count;
  const rows = [
    ["up", "5 of 5", "survive 2 failures", completeCount],
    ["catching_up", "4 of 5", "survive 1 more", status.degraded_count],
    ["flooded", "3 of 5", "at risk", status.at_risk_count],
    ["unreachable", "fewer", "unavailable", status.unavailable_count],
  ];
  getElement("shard-bar").replaceChildren(...rows.filter((row) => row[3] > 0).map(([state, , , count]) => {
    const segment = createElement("span", state);
    segment.style.flexGrow = count;
    return segment;
  }));
  updateChildren(getElement("shard-rows"), ...rows.map(([state, members, meaning, count]) => createElement("tr", "",
    createElement("td", "", createElement("span", `label ${state}`, members)),
    createElement("td", "muted", meaning), createElement("td", "count", formatCount(count)))));
  updateChildren(getElement("metadata"), `The counts include the metadata group, which has ${status.metadata_serving_count} of 5.` +
    ` Its servers are ${status.metadata_group.join(", ")}. The signers are ${status.signers?.join(", ") || "none"}.`);
  const { signatures } = status;
  updateChildren(getElement("signatures"), signatures ? `Earliest signature expiry: ${signatures.earliest_expiry} (${signatures.earliest_zone})` : "");
}

function renderHeadline() {
  const now = performance.now();
  const isSilent = now - receivedAt > pollIntervalMs + maxDelayMs;
  const isStale = failure !== undefined || status !== undefined && (isSilent || now - producedAt > 1000 * (status.interval_seconds + 1) + maxDelayMs);
  const cause = failure?.message ?? (isSilent ? `${location.host} does not respond` : "the poll of the servers is slow");
  const age = status ? `The status below is out of date (${Math.round((now - producedAt) / 1000)} s old)` : "No status";
  getElement("error").hidden = !isStale;
  updateChildren(getElement("error"), isStale ? `${age}: ${cause}.` : "");
  document.body.classList.toggle("stale", isStale);
  if (!status) return;
  const [problem] = status.problems;
  getElement("health").className = `label ${isStale ? "unknown" : problem?.severity ?? "up"}`;
  updateChildren(getElement("health"), isStale ? "Unknown" : capitalize(problem?.title ?? "healthy"));
}

async function updateStatus() {
  const { body, headers } = await fetchJSON("api/v1/cluster/status");
  receivedAt = performance.now();
  producedAt = receivedAt - Number(headers.get("Status-Age-Milliseconds"));
  if (body.time === status?.time) return;
  status = body;
  renderHeader();
  renderFigures(status);
  renderFleet(status);
  renderShards();
  renderPlacement(status);
  renderView(status);
}

// pollStatus sends no request while the page is hidden.
async function pollStatus() {
  if (document.hidden) {
    document.addEventListener("visibilitychange", pollStatus, { once: true });
    return;
  }
  const startedAt = performance.now();
  failure = await updateStatus().catch((error) => error);
  renderHeadline();
  setTimeout(pollStatus, startedAt + pollIntervalMs - performance.now());
}

startViews();
setInterval(renderHeadline, staleCheckIntervalMs);
pollStatus();
