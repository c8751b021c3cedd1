// Shows who has changed a zone, or one name in it, and follows the further changes.
import { fetchWithToken } from "./actions.js";
import { createDifference, createField, formatZonePath } from "./differences.js";
import { createElement, formatCount, formatPlural, getElement, updateChildren } from "./format.js";
import { createPanel, refreshView, registerView } from "./views.js";

const maxShownCount = 200;
const pageLength = 5000;

// search is the submitted form with what it has found so far: the newest changes, and the cursor after them.
let search;

const [summary, list] = [createElement("p", "muted", "Enter a zone to see its changes, each with its key or token."), createElement("ol", "differences")];
[summary.id, summary.role, list.id] = ["changes-summary", "status", "changes-list"];
const form = createElement("form", "fields",
  createField("changes-zone", "Zone", { placeholder: "example.", required: true }),
  createField("changes-name", "Only at or below", { placeholder: "any name" }),
  createField("changes-from", "After serial, or “now”", { placeholder: "the oldest" }),
  createElement("button", "", "Show changes"));

function renderChanges({ changes, count, hasMore }) {
  const shown = count > changes.length ? ` The newest ${formatCount(changes.length)} are shown.` : "";
  updateChildren(summary, `${formatPlural(count, "change")}${hasMore ? " so far. Reading further ones." : ". New ones appear at the top."}${shown}`);
  updateChildren(list, ...changes.toReversed().map((change) => createDifference(change,
    createElement("span", "", change.credential ? `${change.credential.kind} ${change.credential.name}` : "no credential"),
    createElement("span", "muted", `serial ${change.serial}`),
    createElement("span", "muted", `${change.time.slice(0, 19).replace("T", " ")} UTC`))));
}

async function readChanges(current) {
  do {
    const { body } = await fetchWithToken(`${formatZonePath(current.zone)}/changes?${current.parameters}`, { isUserAction: current.isUserAction });
    if (current !== search) return;
    // Unlike a request without wait, this one involves only the shards of the history.
    current.parameters.set("wait", 1);
    current.parameters.set("cursor", body.cursor);
    current.changes = [...current.changes, ...body.changes].slice(-maxShownCount);
    [current.count, current.hasMore, current.isUserAction] = [current.count + body.changes.length, body.more, false];
    renderChanges(current);
  } while (current.hasMore && !form.closest("[hidden]"));
}

// refresh joins the read in progress, because two reads from one cursor would show their changes twice.
async function refresh() {
  const current = search;
  if (!current) return;
  if (current.failure?.isFinal && current.failure.status !== 429) throw current.failure;
  current.read ??= readChanges(current).catch((error) => {
    current.failure = error;
    throw error;
  }).finally(() => Object.assign(current, { read: undefined, isUserAction: false }));
  await current.read;
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const [zone, name, from] = ["zone", "name", "from"].map((field) => getElement(`changes-${field}`).value.trim());
  const parameters = new URLSearchParams({ limit: pageLength, ...(name && { name }), ...(from && { from }) });
  search = { zone, parameters, changes: [], count: 0, isUserAction: true };
  updateChildren(summary);
  updateChildren(list);
  refreshView();
});

registerView({ id: "changes", title: "Changes", children: [createPanel("changes-panel", "Who has changed a zone?", form, summary, list)], refresh, intervalMs: 1000 });
