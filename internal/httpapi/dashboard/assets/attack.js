// Shows the busiest suffixes, networks and types, and the rules that block them.
import { runAction } from "./actions.js";
import { createButton, createElement, formatCount, formatPlural, formatShare, renderTable, updateChildren } from "./format.js";
import { fetchJSON } from "./request.js";
import { createPanel, refreshView, registerView } from "./views.js";

const rulesPath = "api/v1/cluster/rules";
// A poll waits for silent servers.
const timeoutMs = 15000;
const maxListedMissingCount = 3;
const rateFormat = new Intl.NumberFormat("en-US", { notation: "compact" });
const conditions = [
  { field: "suffixes", title: "Name suffixes", noun: "suffix", example: "victim.example" },
  { field: "networks", title: "Source networks", noun: "network", example: "192.0.2.0/24" },
  { field: "types", title: "Types", noun: "type", example: "ANY" },
].map((condition) => ({
  ...condition, table: createElement("table", ""),
  input: createControl("input", `rule-${condition.field}`, { placeholder: condition.example, spellcheck: false, autocomplete: "off" }),
}));

const cell = createSelect("attack-cell", [["", "The whole fleet"]]);
const action = createSelect("rule-action", [["drop", "Drop"], ["truncate", "Truncate"]]);
const duration = createSelect("rule-duration", [[3600, "1 hour"], [600, "10 minutes"], [86400, "1 day"], [604800, "1 week"]]);
const [trial, confirmation] = ["rule-trial", "rule-confirm"].map((id) => createControl("input", id, { type: "checkbox" }));
const comment = createControl("input", "rule-comment", { maxLength: 200, autocomplete: "off" });
const setting = createSelect("rule-setting", ["limits.responses_per_second", "limits.response_bytes_per_second", "limits.lookups_per_second",
  "limits.tcp_connections_per_client", "dnstap.sample_interval"].map((key) => [key, key]));
const value = createControl("input", "rule-value", { type: "number", min: 0, required: true });
const [summary, outcome] = ["attack-summary", "rule-outcome"].map((id) => createControl("p", id, { className: "muted" }));
const [ruleTable, ruleNote] = [createElement("table", ""), createElement("p", "muted")];

function createControl(tag, id, properties) {
  return Object.assign(document.createElement(tag), { id }, properties);
}

function createSelect(id, options) {
  const select = createControl("select", id);
  select.append(...options.map(([key, text]) => new Option(text, key)));
  return select;
}

const createField = (text, control) => createElement("label", control.type === "checkbox" ? "checkbox" : "", createElement("span", "muted", text), control);

function createForm(id, button, getRule, ...fields) {
  const form = createControl("form", id, { className: "rule-form" });
  form.append(...fields, createElement("button", "", button));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    addRule(getRule());
  });
  return form;
}

function describeMissing({ missing, front_end_count: count }) {
  const names = missing.slice(0, maxListedMissingCount).map(({ name }) => name).join(", ");
  return missing.length > 0 ? ` Missing: ${formatCount(missing.length)} of ${formatCount(count)} (${names}${missing.length > maxListedMissingCount ? " and others" : ""}).` : "";
}

const countReplies = (result) => formatPlural(result.front_end_count - result.missing.length, "front end");

async function changeRule(request) {
  const { body } = await runAction(request) ?? {};
  if (!body) return;
  const share = body.ordinary_share === undefined ? "" : ` It matches ${formatShare(body.ordinary_share)} of the ordinary queries.`;
  updateChildren(outcome, `Rule ${body.rule.id}: ${body.rule.description}, at ${countReplies(body)}.${share}${describeMissing(body)}`);
  confirmation.checked = false;
  refreshView();
}

function addRule({ lines, ...rule }) {
  changeRule({
    title: "Add a rule", button: "Add", path: rulesPath,
    lines: [...lines, `It applies to ${cell.value || "the whole fleet"}, for ${duration.selectedOptions[0].text}.`,
      ...(confirmation.checked ? ["It may affect most ordinary queries."] : [])],
    body: { ...rule, cell: cell.value, duration_seconds: Number(duration.value), comment: comment.value, confirm: confirmation.checked },
  });
}

function getBlockingRule() {
  const lists = conditions.map(({ field, noun, input }) => ({ field, noun, values: input.value.split(/[\s,]+/).filter(Boolean) }));
  return {
    ...Object.fromEntries(lists.map(({ field, values }) => [field, values])), action: action.value, trial: trial.checked,
    lines: [`${trial.checked ? "Only count" : action.selectedOptions[0].text} the queries with:`,
      ...lists.filter(({ values }) => values.length > 0).map(({ noun, values }) => `the ${noun} ${values.join(" or ")}`)],
  };
}

const getOverride = () => ({ action: "set", setting: setting.value, value: Number(value.value), lines: [`Set ${setting.value} to ${value.value}.`] });

function selectKey(selected, key) {
  for (const { input } of conditions) input.value = input === selected ? key : "";
  selected.focus();
}

async function refreshTop() {
  const scope = cell.value;
  const { body } = await fetchJSON(`api/v1/cluster/top?${new URLSearchParams({ cell: scope })}`, { timeoutMs });
  if (scope !== cell.value) return;
  updateChildren(summary, `${formatCount(body.queries_per_second)} queries a second over the last minute, at ${countReplies(body)}.${describeMissing(body)}`);
  for (const { field, noun, table, input } of conditions) {
    updateChildren(table, body[field].length === 0 ? createElement("caption", "muted", "No queries.") : createElement("tbody", "", ...body[field].map((row) =>
      createElement("tr", "", createElement("td", "key", row.key), createElement("td", "count", formatShare(row.share)),
        createElement("td", "muted", `${rateFormat.format(row.queries_per_second)}/s`),
        createElement("td", "", createButton("Block", `Block the ${noun} ${row.key}`, () => selectKey(input, row.key)))))));
  }
}

async function refreshRules() {
  const { body } = await fetchJSON(rulesPath, { timeoutMs });
  const createRemoval = ({ id, description }) => createButton("Remove", `Remove rule ${id}: ${description}`, () =>
    changeRule({ title: `Remove rule ${id}`, lines: [description], button: "Remove", method: "DELETE", path: `${rulesPath}/${id}` }));
  renderTable(ruleTable, ["Rule", "Scope", "Expires", "Applied", "Matches", "Author", "Comment", ""], body.rules.map((rule) => [
    rule.description, rule.cell ?? "fleet", rule.action ? new Date(rule.expires_at).toLocaleString("en-GB") : "–", `${rule.applied_count}/${rule.front_end_count}`,
    rule.action === "set" ? "–" : formatCount(rule.match_count), rule.author, rule.comment ?? "", createRemoval(rule),
  ]), "No rule is in force.");
  updateChildren(ruleNote, describeMissing(body));
}

function renderStatus(status) {
  const known = [...cell.options].map((option) => option.value);
  cell.append(...(status.cells ?? []).filter(({ name }) => !known.includes(name)).map(({ name }) => new Option(name, name)));
}

cell.addEventListener("change", refreshView);
outcome.role = "status";
registerView({
  id: "attack", title: "Traffic and rules", renderStatus, refresh: () => Promise.all([refreshTop(), refreshRules()]),
  children: [
    createElement("div", "attack-scope", createField("Scope", cell), summary),
    createElement("div", "attack-lists", ...conditions.map(({ field, title, table }) => createPanel(`top-${field}`, title, table))),
    createPanel("rules", "Rules", ruleTable, ruleNote),
    createPanel("new-rule", "New rule in this scope",
      createElement("div", "rule-form", createField("Duration", duration), createField("Comment", comment), createField("Allow it to affect most ordinary queries", confirmation)),
      createForm("rule-form", "Add rule", getBlockingRule, ...conditions.map(({ title, input }) => createField(title, input)),
        createField("Action", action), createField("Trial: only count", trial)),
      createForm("setting-form", "Override", getOverride, createField("Setting", setting), createField("Value", value)), outcome),
  ],
});
