// Changes many servers at once, and lists the certificates. The server words each plan, as it does for the command line.
import { runAction } from "./actions.js";
import { createButton, createElement, formatCount, formatPlural, renderTable, updateChildren } from "./format.js";
import { fetchJSON } from "./request.js";
import { createPanel, registerView } from "./views.js";

const maxCertificateRows = 25;
// A list of certificates takes a handshake with each server, and a plan takes a poll.
const slowRequest = { timeoutMs: 25000 };

const [domainTable, cellTable, certificateTable] = Array.from({ length: 3 }, () => createElement("table", ""));
const [outcome, transferNote, certificateNote] = Array.from({ length: 3 }, () => createElement("p", "muted"));
const cellPanel = createPanel("cell-operations", "Cells", cellTable);
let certificates;

// applyChange shows the plan of change, and applies exactly that one.
async function applyChange(change) {
  try {
    const { body: plan } = await fetchJSON(`api/v1/cluster/plan?${new URLSearchParams({ change: JSON.stringify(change) })}`, slowRequest);
    const result = await runAction({ title: `${plan.summary}?`, lines: plan.consequences, path: "api/v1/cluster/changes", body: { ...change, if_plan: plan.id } });
    showOutcome("notice", result ? `Applied: ${plan.summary}.` : "");
  } catch (error) {
    showOutcome("critical", `Nothing was changed: ${error.message}`);
  }
}

function showOutcome(severity, text) {
  outcome.className = `outcome ${severity}`;
  updateChildren(outcome, text);
}

// createForm calls onSubmit with the text of each input. Each of placeholders describes one.
function createForm(id, button, placeholders, onSubmit) {
  const inputs = placeholders.map((placeholder) => Object.assign(createElement("input", ""), { placeholder, ariaLabel: placeholder, spellcheck: false }));
  const form = Object.assign(createElement("form", "", ...inputs, createElement("button", "", button)), { id, autocomplete: "off" });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit(...inputs.map((input) => input.value.trim()));
  });
  return form;
}

const splitSelectors = (text) => text.split(/\s+/).filter(Boolean);

function createDrainButtons(subject, change, canDrain, canCancel) {
  return createElement("span", "buttons",
    ...(canDrain ? [createButton("Drain", `Drain ${subject}`, () => applyChange(change))] : []),
    ...(canCancel ? [createButton("End drain", `End the drain of ${subject}`, () => applyChange({ ...change, cancel: true }))] : []));
}

function renderStatus(status) {
  renderTable(domainTable, ["Domain", "Servers", "Sites", "Draining", ""], status.failure_domains.map((domain) => {
    const servers = status.servers.filter((server) => server.failure_domain === domain);
    const draining = servers.filter((server) => server.draining);
    const shardsLeft = formatPlural(draining.reduce((sum, server) => sum + server.shard_count, 0), "shard");
    return [
      domain, formatCount(servers.length), [...new Set(servers.map((server) => server.site))].join(", "),
      draining.length > 0 ? `${draining.length}, with ${shardsLeft} left` : "none",
      createDrainButtons(`domain ${domain}`, { action: "drain_domain", domain }, true, draining.length > 0),
    ];
  }));
  cellPanel.hidden = !status.cells;
  renderTable(cellTable, ["Cell", "Queries/s", "State", ""], (status.cells ?? []).map((cell) => [
    cell.name, formatCount(cell.queries_per_second), cell.draining ? (cell.healthy ? "drained" : "draining") : `${Math.floor(100 * cell.filled_share)}% filled`,
    createDrainButtons(`cell ${cell.name}`, { action: "drain_cells", cells: [cell.name] }, !cell.draining, cell.draining),
  ]));
  const senders = status.servers.filter((server) => status.transfer_servers?.includes(server.id));
  updateChildren(transferNote, `NOTIFY and transfers come from ${senders.map((server) => `${server.name} (${server.dns ?? server.peer})`).join(", ") || "any server"}.`);
}

const certificateFilter = Object.assign(createElement("input", ""), { id: "certificate-filter", placeholder: "Filter", ariaLabel: "Filter the certificates" });
certificateFilter.addEventListener("input", renderCertificates);

// Processes that have not answered come first, and then the certificates by their expiry.
function renderCertificates() {
  if (!certificates) return;
  const getOrder = (entry) => ({ unknown: "0", revoked: "9" })[entry.state] ?? entry.expires_at ?? "0";
  const rows = certificates.certificates.toSorted((a, b) => getOrder(a).localeCompare(getOrder(b)))
    .map((entry) => [entry.name ?? "–", entry.site ?? "–", entry.state.replace("_", " "), entry.expires_at?.slice(0, 10) ?? "–", entry.serial ?? "–"])
    .filter((row) => row.join(" ").includes(certificateFilter.value.trim()));
  renderTable(certificateTable, ["Process", "Site", "State", "Expires", "Serial"], rows.slice(0, maxCertificateRows));
  updateChildren(certificateNote, `${Math.min(rows.length, maxCertificateRows)} of ${formatCount(rows.length)}, as of ${new Date(certificates.time).toLocaleTimeString("en-GB")}.` +
    (certificates.admin_expires_at ? ` The administrator's certificate expires on ${certificates.admin_expires_at.slice(0, 10)}.` : ""));
}

[outcome.id, outcome.role, outcome.className] = ["operation-outcome", "status", "outcome"];
registerView({
  id: "fleet", title: "Fleet", renderStatus, intervalMs: 30000,
  async refresh() {
    certificates = (await fetchJSON("api/v1/cluster/certificates", slowRequest)).body;
    renderCertificates();
  },
  children: [
    outcome,
    createElement("div", "columns",
      createElement("div", "view",
        createPanel("domain-operations", "Failure domains of the core", domainTable,
          createForm("rename-form", "Rename", ["Domain", "New name", "Cell, if any"], (domain, name, cell) => applyChange({ action: "rename_domain", domain, name, cell }))),
        createPanel("server-operations", "Servers",
          createElement("p", "muted", "Select them by ID, range, name or filter, such as: 3 6-10 ns1 site=paris cell=tokyo,domain=rack1"),
          createForm("drain-form", "Drain", ["Servers"], (servers) => applyChange({ action: "drain_servers", servers: splitSelectors(servers) })),
          createForm("undrain-form", "End drain", ["Servers"], (servers) => applyChange({ action: "drain_servers", servers: splitSelectors(servers), cancel: true })),
          createForm("label-form", "Label", ["Servers", "Name, as ns{id}", "Site"], (servers, name, site) =>
            applyChange({ action: "label_servers", servers: splitSelectors(servers), name: name || undefined, site: site || undefined }))),
        createPanel("transfer-operations", "Transfer servers", transferNote,
          createForm("transfer-form", "Choose", ["Servers, or none for any"], (servers) => applyChange({ action: "set_transfer_servers", servers: splitSelectors(servers) })))),
      cellPanel),
    createPanel("certificates", "Certificates", certificateNote, createElement("p", "filter", certificateFilter), certificateTable),
  ],
});
