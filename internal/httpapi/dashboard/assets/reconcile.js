// Compares a zone with a master file, and applies the difference after a confirmation.
import { fetchWithToken, runAction } from "./actions.js";
import { createDifference, createField, formatZonePath } from "./differences.js";
import { createButton, createElement, formatCount, formatPlural, getElement, updateChildren } from "./format.js";
import { createPanel, registerView } from "./views.js";

// The server ends a request after two minutes.
const timeoutMs = 130000;
const maxShownCount = 200;

const summary = createElement("p", "muted", "The comparison changes nothing. A file may have up to 16 MiB, and may be compressed.");
const [warnings, actions, list] = [createElement("ul", "warning"), createElement("p", ""), createElement("ol", "differences")];
[summary.id, summary.role, warnings.id, actions.id, list.id] = ["reconcile-summary", "status", "reconcile-warnings", "reconcile-actions", "reconcile-list"];
const compareButton = createElement("button", "", "Compare");
const form = createElement("form", "fields",
  createField("reconcile-zone", "Zone", { placeholder: "example.", required: true }),
  createField("reconcile-file", "Master file", { type: "file", required: true }),
  createField("reconcile-since", "Keep changes after serial", { placeholder: "the present one", inputMode: "numeric" }),
  compareButton);

const describeCounts = (result, verbs) => `${verbs[0]} ${formatPlural(result.removed, "record")} and ${verbs[1]} ${formatCount(result.added)}.`;

function renderResult(text, result = { warnings: [], changes: [] }) {
  // The changes that need attention come first.
  const changes = result.changes.toSorted((a, b) => Boolean(b.reason) - Boolean(a.reason)).slice(0, maxShownCount);
  const isPartial = result.truncated || changes.length < result.changes.length;
  updateChildren(summary, text, result.kept || result.refused ? ` ${formatCount(result.kept)} kept, ${formatCount(result.refused)} refused.` : "",
    isPartial ? ` The list shows ${formatCount(changes.length)} of the changes.` : "");
  updateChildren(warnings, ...result.warnings.map((warning) => createElement("li", "", `Warning: ${warning}`)));
  updateChildren(list, ...changes.map((change) => createDifference(change, createElement("span", change.reason ? "warning" : "muted", change.outcome),
    createElement("span", "muted", change.reason ?? ""))));
  actions.replaceChildren();
}

// applyDifference keeps whatever has changed since the comparison, so it applies nothing that preview does not count.
async function applyDifference(zone, file, preview) {
  const response = await runAction({
    title: `Apply ${file.name} to ${zone}?`, button: "Apply", lines: [describeCounts(preview, ["This removes", "adds"]), ...preview.warnings],
    path: `${formatZonePath(zone)}/diff?${new URLSearchParams({ since: preview.since, force: preview.warnings.length > 0 })}`, body: file, timeoutMs,
    tokenKind: "writer", tokenLabel: "A token that may change the whole zone",
    onFailure: ({ details }) => details?.changes && renderResult(describeCounts(details, ["Incomplete: removed", "added"]), details),
  });
  if (response) renderResult(describeCounts(response.body, ["Removed", "added"]), response.body);
}

async function compareFile() {
  const [zone, since] = ["zone", "since"].map((field) => getElement(`reconcile-${field}`).value.trim());
  // A copy, so that the file that is applied is the one that was compared.
  const [chosen] = getElement("reconcile-file").files;
  const file = new File([await chosen.arrayBuffer()], chosen.name);
  const { body: preview } = await fetchWithToken(`${formatZonePath(zone)}/diff?${new URLSearchParams({ dry_run: true, ...(since && { since }) })}`,
    { method: "POST", body: file, timeoutMs, isUserAction: true });
  renderResult(describeCounts(preview, ["The file would remove", "add"]), preview);
  if (preview.removed + preview.added > 0) actions.append(createButton("Apply the difference", "Apply the difference", () => applyDifference(zone, file, preview)));
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  compareButton.disabled = true;
  renderResult("Comparing.");
  await compareFile().catch((error) => renderResult(`The comparison has failed: ${error.message}`));
  compareButton.disabled = false;
});

registerView({ id: "reconcile", title: "Reconcile", children: [createPanel("reconcile-panel", "Make a zone equal to a file", form, summary, warnings, actions, list)] });
